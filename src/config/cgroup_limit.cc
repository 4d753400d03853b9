#include "config/cgroup_limit.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

namespace firn {
namespace {

// A container may see its own group as the root, and then has none of the other directories.
uint64_t read_lowest_limit(const Path& root, const Path& group, const char* file_name) {
  uint64_t limit_bytes = 0;
  if (!absl::SimpleAtoi(read_file(root / group / file_name).value_or(""), &limit_bytes)) {
    limit_bytes = UINT64_MAX;
  }
  return group.empty()
             ? limit_bytes
             : std::min(limit_bytes, read_lowest_limit(root, group.parent_path(), file_name));
}

}  // namespace

uint64_t read_cgroup_memory_limit(std::string_view membership, const Path& mount_directory) {
  uint64_t limit_bytes = UINT64_MAX;
  for (const absl::string_view line : absl::StrSplit(std::string(membership), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) {
      continue;
    }
    const Path group = Path(fields[2]).relative_path();
    if (fields[1].empty()) {
      limit_bytes = std::min({limit_bytes, read_lowest_limit(mount_directory, group, "memory.max"),
                              read_lowest_limit(mount_directory, group, "memory.high")});
    } else if (fields[1] == "memory") {
      limit_bytes = std::min(limit_bytes, read_lowest_limit(mount_directory / "memory", group,
                                                            "memory.limit_in_bytes"));
    }
  }
  return limit_bytes;
}

}  // namespace firn
