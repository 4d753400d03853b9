#include "mapping/device_users.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>
#include <optional>

namespace firn {
namespace {

struct StackedDevice {
  Path path;
  std::optional<dev_t> number;
  bool is_held = false;  // Another device has claimed it or one of its partitions.
};
// Each device precedes the one that it is built on.
using DeviceStack = std::vector<StackedDevice>;

// Uses cached attributes, because the file system of `path` may not answer.
std::optional<dev_t> find_block_device_number(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
      !S_ISBLK(status.stx_mode)) {
    return std::nullopt;
  }
  return makedev(status.stx_rdev_major, status.stx_rdev_minor);
}

// Returns whether the device `name` is held.
bool append_devices(const Path& name, DeviceStack& stack) {
  const Path directory = "/sys/class/block" / name;
  bool is_held = false;
  for (const Path& holder : list_directory(directory / "holders")) {
    append_devices(holder.filename(), stack);
    is_held = true;
  }
  for (const Path& child : list_directory(directory)) {
    if (path_exists(child / "partition")) {
      is_held |= append_devices(child.filename(), stack);
    }
  }
  const Path path = "/dev" / name;
  stack.push_back({path, find_block_device_number(path), is_held});
  return is_held;
}

DeviceStack list_stacked_devices(const std::string& disk_name) {
  DeviceStack stack;
  append_devices(disk_name, stack);
  return stack;
}

// Compares device numbers, because a container has device nodes of its own.
bool contains_device(const DeviceStack& stack, const Path& path) {
  const std::optional<dev_t> number = find_block_device_number(path);
  return number && std::ranges::count(stack, number, &StackedDevice::number) != 0;
}

// Returns the id of a process that has a device of `stack` open, or mapped into its memory.
std::optional<pid_t> find_user(const DeviceStack& stack) {
  for (const Path& process : list_directory("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(process.filename().native(), &pid) || pid == ::getpid()) {
      continue;
    }
    for (const char* directory_name : {"fd", "map_files"}) {
      for (const Path& link : list_directory(process / directory_name)) {
        if (contains_device(stack, link)) {
          return pid;
        }
      }
    }
  }
  return std::nullopt;
}

// A loop device neither claims its backing device nor appears among its holders.
std::optional<std::string> find_loop_device(const DeviceStack& stack) {
  for (const Path& directory : list_directory("/sys/block")) {
    std::ifstream file(directory / "loop/backing_file");
    if (std::string path; std::getline(file, path) && contains_device(stack, path)) {
      return directory.filename();
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

Result<FileDescriptor> open_unused_disk(const std::string& disk_name) {
  const std::string path = "/dev/" + disk_name;
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file.is_open() && errno == EBUSY) {
    return make_error(ErrorCode::Conflict, "{} is mounted, or held by another device", path);
  }
  if (!file.is_open()) {
    return make_file_error("open", path, errno);
  }
  const DeviceStack stack = list_stacked_devices(disk_name);
  if (const std::optional<pid_t> pid = find_user(stack)) {
    return make_error(ErrorCode::Conflict, "{} is open in process {}", path, *pid);
  }
  if (const std::optional<std::string> loop_name = find_loop_device(stack)) {
    return make_error(ErrorCode::Conflict, "{} is held by /dev/{}", path, *loop_name);
  }
  return file;
}

std::vector<Path> list_mount_points(const std::string& disk_name) {
  const DeviceStack stack = list_stacked_devices(disk_name);
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  std::vector<Path> paths;
  mntent entry{};
  std::array<char, size_t{4} * PATH_MAX> buffer{};
  while (table && ::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (contains_device(stack, entry.mnt_fsname)) {
      paths.emplace(paths.begin(), entry.mnt_dir);
    }
  }
  return paths;
}

bool has_disk_users(const std::string& disk_name) {
  const DeviceStack stack = list_stacked_devices(disk_name);
  const auto is_claimed = [](const StackedDevice& device) {
    return !device.is_held && !open_file(device.path, O_RDONLY | O_EXCL);
  };
  return find_user(stack) || std::ranges::any_of(stack, is_claimed);
}

Result<void> sync_disk(const std::string& disk_name) {
  Result<void> result;
  const auto sync_path = [&result](const Path& path, int (*sync_descriptor)(int)) {
    const Result<FileDescriptor> file = open_file(path, O_RDONLY);
    if (!file) {
      result = forward_error(file);
    } else if (sync_descriptor(file->get()) != 0) {
      result = make_file_error("sync", path, errno);
    }
  };
  for (const Path& mount_point : list_mount_points(disk_name)) {
    sync_path(mount_point, ::syncfs);
  }
  for (const StackedDevice& device : list_stacked_devices(disk_name)) {
    sync_path(device.path, ::fsync);
  }
  return result;
}

}  // namespace firn
