#include "daemon/guest_partition.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "support/files.h"

namespace firn {
namespace {

// As in packaging/90-firn.rules.
constexpr std::array kVirtualDevicePrefixes{"nbd", "zd", "rbd", "drbd", "loop"};

}  // namespace

Result<void> check_not_guest_partition(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode)) {
    return {};
  }
  std::error_code error;
  const Path directory = std::filesystem::canonical(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev)), error);
  const std::string name = directory.filename();
  const auto is_prefix = [&name](const char* prefix) { return name.starts_with(prefix); };
  if (std::ranges::any_of(kVirtualDevicePrefixes, is_prefix) &&
      path_exists(directory / "partition")) {
    return make_error(ErrorCode::InvalidArgument,
                      "/dev/{} is a partition of a virtual device, which may be a guest's disk, "
                      "and was not formatted; check the path, or name a whole device",
                      name);
  }
  return {};
}

}  // namespace firn
