// The memory limit of a process's control group.
#pragma once

#include <cstdint>
#include <string_view>

#include "support/files.h"

namespace firn {

// Returns the lowest limit of the groups that `membership` names and of their ancestors, in both
// cgroup versions, or UINT64_MAX. `membership` has the format of /proc/PID/cgroup.
uint64_t read_cgroup_memory_limit(std::string_view membership,
                                  const Path& mount_directory = "/sys/fs/cgroup");

}  // namespace firn
