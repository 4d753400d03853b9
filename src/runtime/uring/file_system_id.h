// Identifies the free space under a file, which several mounts, subvolumes and hosts can share.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>

#include "runtime/uring/posix.h"

namespace firn {

// A line of /proc/self/mountinfo.
struct MountEntry {
  uint64_t device_number = 0;  // Unlike st_dev, equal for all subvolumes of Btrfs.
  std::string type;
  std::string source;
  std::string server_address;  // The option `addr` of NFS and SMB. Otherwise empty.
};

struct FileSystemId {
  uint64_t value = 0;
  bool is_remote = false;  // Otherwise `value` is unique only on this host.
};

std::optional<MountEntry> find_mount_entry(std::istream& mount_info, uint64_t mount_id);
// Returns nothing if the mount of `file` is outside this process's root, as in a chroot.
std::optional<MountEntry> find_mount_entry(const FileDescriptor& file);

// The exports of one file server, and the overlays of one host, do not name the file system that
// stores their files. They get the same id if their `capacity_bytes` are equal.
FileSystemId compute_file_system_id(const MountEntry& mount, uint64_t capacity_bytes);

}  // namespace firn
