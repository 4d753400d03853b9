// Looks up the path of a disk without waiting for a file system that hangs.
#pragma once

#include "support/files.h"

namespace firn {

struct DiskPathStatus {
  Path canonical_path;
  bool may_exist = true;
  bool is_access_denied = false;
};

// Blocks for at most 1 s, and not at all while an earlier lookup of `path` is overdue. It then
// returns `path` and the defaults, so the server's opening reports the disk as stalled.
// Thread-safe.
DiskPathStatus inspect_disk_path(const Path& path);

}  // namespace firn
