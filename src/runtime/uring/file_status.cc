#include "runtime/uring/file_status.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/units.h"

namespace firn {
namespace {

constexpr Duration kStatusTimeout = 20ms;
// These answer fstat and fstatvfs from memory. TMPFS_MAGIC includes /dev.
constexpr auto kLocalFileSystemTypes = std::to_array<uint32_t>(
    {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC});

bool is_on_local_file_system(const FileDescriptor& file) {
  struct statfs file_system{};
  return ::fstatfs(file.get(), &file_system) == 0 &&
         std::ranges::count(kLocalFileSystemTypes, static_cast<uint32_t>(file_system.f_type)) != 0;
}

FileStatus read_status_blocking(const FileDescriptor& descriptor) {
  FileStatus status;
  if (struct stat file{}; ::fstat(descriptor.get(), &file) == 0) {
    status.file = file;
    if (struct statvfs file_system{};
        S_ISREG(file.st_mode) && ::fstatvfs(descriptor.get(), &file_system) == 0) {
      status.file_system = file_system;
    }
  }
  return status;
}

// Returns an invalid future if no thread can be started.
std::future<FileStatus> start_status_read(std::shared_ptr<FileDescriptor> file) {
  std::promise<FileStatus> promise;
  std::future<FileStatus> future = promise.get_future();
  try {
    std::thread([file = std::move(file), promise = std::move(promise)]() mutable {
      const FileStatus status = read_status_blocking(*file);
      file.reset();
      promise.set_value(status);
    }).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return future;
}

}  // namespace

FileStatusReader::FileStatusReader(std::shared_ptr<FileDescriptor> file)
    : file_(std::move(file)),
      may_block_(!is_on_local_file_system(*file_)),
      status_(read_status_blocking(*file_)) {}

const FileStatus& FileStatusReader::read_status() {
  if (!may_block_) {
    status_ = read_status_blocking(*file_);
    return status_;
  }
  if (!pending_status_.valid()) {
    pending_status_ = start_status_read(file_);
  }
  if (pending_status_.valid()) {
    // Each read blocks the caller for at most one timeout.
    has_timed_out_ = pending_status_.wait_for(has_timed_out_ ? 0ns : kStatusTimeout) !=
                     std::future_status::ready;
    if (!has_timed_out_) {
      status_ = pending_status_.get();
    }
  }
  return status_;
}

}  // namespace firn
