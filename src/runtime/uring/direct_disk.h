// Files and block devices, accessed with O_DIRECT on a Ring.
#pragma once

#include "runtime/runtime.h"
#include "runtime/uring/ring.h"

namespace firn {

// Implements Runtime::open_disk. A created file and its directory entry are durable on return. The
// disk stays locked until its last operation has completed, also after the process was killed.
// `waits_for_lock` blocks the thread for up to half a second while the disk is in use.
//
// The disk's get_size() follows a device or file that shrinks, and is 0 for a deleted file.
Result<std::unique_ptr<DiskFile>> open_direct_disk(Ring& ring, const std::string& path,
                                                   uint64_t create_size, bool waits_for_lock);
// Implements Runtime::open_disk_async with a thread, which always waits for the lock.
Task<Result<std::unique_ptr<DiskFile>>> open_direct_disk_async(Ring& ring, std::string path,
                                                               uint64_t create_size);

}  // namespace firn
