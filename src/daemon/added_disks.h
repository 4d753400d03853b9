// The disks that `firn disk add` gave to a server. Each is a symbolic link, named like the disk, in
// the directory "disks" of the server's state directory.
#pragma once

#include <vector>

#include "config/config.h"

namespace firn {

// Leaves out, with a warning, a disk that is also configured.
Result<std::vector<StorageDiskOptions>> list_added_disks(const Config& config);

// Warns about each disk that it removes.
void remove_missing_added_disks(const Config& config, std::vector<StorageDiskOptions>& disks);

// On success, the server opens `disk` at every later start, also after a power loss.
Result<void> record_added_disk(const Config& config, const StorageDiskOptions& disk);

}  // namespace firn
