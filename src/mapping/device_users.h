// Finds what uses a block device of this host, through sysfs and procfs.
#pragma once

#include <vector>

#include "support/files.h"

namespace firn {

// Returns no paths for a directory that cannot be read.
std::vector<Path> list_directory(const Path& directory);

// Opens /dev/`disk_name` exclusively. Fails with ErrorCode::Conflict if it or a partition is
// mounted, held, or open in a visible process.
Result<FileDescriptor> open_unused_disk(const std::string& disk_name);

// The following functions cover the disk, its partitions, and the devices that hold them, such as
// logical volumes.

// Returns the mount points in this mount namespace, the latest first.
std::vector<Path> list_mount_points(const std::string& disk_name);
// Whether a process has one open, or any mount namespace has one mounted.
bool has_disk_users(const std::string& disk_name);
// Writes back their file systems and page caches.
Result<void> sync_disk(const std::string& disk_name);

}  // namespace firn
