// Shared memory as a locked, mapped file.
#pragma once

#include "runtime/runtime.h"
#include "runtime/uring/ring.h"

namespace firn {

// Implements Runtime::open_shared_memory. Creating replaces the content of an unlocked file.
Result<std::unique_ptr<SharedMemory>> open_mapped_file(Ring& ring, const std::string& path,
                                                       uint64_t create_size);

}  // namespace firn
