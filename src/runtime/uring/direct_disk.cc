#include "runtime/uring/direct_disk.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <filesystem>
#include <future>
#include <thread>

#include "runtime/uring/file_status.h"
#include "runtime/uring/file_system_id.h"
#include "runtime/uring/posix.h"

namespace firn {
namespace {

constexpr uint64_t kAlignmentBytes = 4096;
constexpr size_t kTransferBytesMax = kGiB;
// The operations of a killed process hold its lock for a moment after it has exited.
constexpr int kLockAttemptCount = 50;
constexpr Duration kLockRetryInterval = 10ms;

// Closing alone would keep the lock until the ring has freed its completed requests.
struct LockedFile : FileDescriptor {
  explicit LockedFile(FileDescriptor file) : FileDescriptor(std::move(file)) {}
  ~LockedFile() { ::flock(get(), LOCK_UN); }
};

// Runs `function` on a new thread, which outlives a cancellation and destroys `function` before the
// task ends. Returns the result, 0 or an errno value, or the errno value of a failed start.
Task<int> run_on_thread(Ring& ring, std::move_only_function<int()> function) {
  const auto finished = std::make_shared<FileDescriptor>(::eventfd(0, EFD_CLOEXEC));
  if (!finished->is_open()) {
    co_return errno;
  }
  try {
    std::thread([function = std::move(function), finished]() mutable {
      const int error_number = function();
      function = nullptr;
      ::eventfd_write(finished->get(), error_number + 1);
    }).detach();
  } catch (const std::system_error& error) {
    co_return error.code().value();
  }
  // The wait also ends at an error, and the task must not end before the thread's event.
  for (pollfd event{finished->get(), POLLIN, 0}; ::poll(&event, 1, 0) != 1;) {
    co_await ring.wait_for_poll_events(finished, finished->get(), POLLIN);
  }
  eventfd_t value = 0;
  co_return ::eventfd_read(finished->get(), &value) == 0 ? static_cast<int>(value - 1) : errno;
}

// Punching a hole in a block device sends write-zeroes, which SATA lacks. A discard needs a
// blocking ioctl before Linux 6.12. Its thread keeps the device locked, so that no later user of
// the range can overtake it. Returns 0 or an errno value.
Task<int> discard_device_range(Ring& ring, std::shared_ptr<LockedFile> device, uint64_t offset,
                               uint64_t size) {
  return run_on_thread(ring,
                       [device = std::move(device), range = std::array{offset, size}]() mutable {
                         return ::ioctl(device->get(), BLKDISCARD, range.data()) == 0 ? 0 : errno;
                       });
}

class DirectDisk final : public DiskFile {
 public:
  DirectDisk(Ring& ring, std::string path, FileDescriptor file, uint64_t size)
      : ring_(ring),
        path_(std::move(path)),
        file_(std::make_shared<LockedFile>(std::move(file))),
        size_(size) {}

  uint64_t get_size() const override {
    const auto& file = status_reader_.read_status().file;
    if (!file) {
      return 0;
    }
    uint64_t size = file->st_nlink == 0 ? 0 : file->st_size;
    if (S_ISBLK(file->st_mode) && ::ioctl(file_->get(), BLKGETSIZE64, &size) != 0) {
      return 0;
    }
    return std::min(size, size_);
  }

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    return transfer_bytes(IORING_OP_READ, offset, std::move(destination));
  }

  Task<Result<void>> write(uint64_t offset, Buffer source) override {
    return transfer_bytes(IORING_OP_WRITE, offset, std::move(source));
  }

  Task<Result<void>> write_durably(uint64_t offset, Buffer source) override {
    return transfer_bytes(IORING_OP_WRITE, offset, std::move(source), RWF_DSYNC);
  }

  Task<Result<void>> sync() override {
    int result = -EINTR;
    while (result == -EINTR) {
      Ring::Operation operation(ring_, CancelPolicy::Finish, file_);
      io_uring_prep_fsync(operation.get_entry(), file_->get(), IORING_FSYNC_DATASYNC);
      result = co_await operation;
    }
    if (result < 0) {
      co_return make_error(ErrorCode::Io, "cannot sync {}: {}", path_, describe_errno(-result));
    }
    co_return Result<void>{};
  }

  Task<Result<void>> discard(uint64_t offset, uint64_t size) override {
    if (const auto& file = status_reader_.read_status().file; file && S_ISBLK(file->st_mode)) {
      const int error_number = co_await discard_device_range(ring_, file_, offset, size);
      if (error_number != 0) {
        co_return make_system_error(error_number, "discard a range of", path_);
      }
      co_return Result<void>{};
    }
    Ring::Operation operation(ring_, CancelPolicy::Finish, file_);
    io_uring_prep_fallocate(operation.get_entry(), file_->get(),
                            FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                            static_cast<off_t>(size));
    const int result = co_await operation;
    if (result < 0) {
      co_return make_error(ErrorCode::Io, "cannot discard {}: offset={} size={}: {}", path_, offset,
                           size, describe_errno(-result));
    }
    co_return Result<void>{};
  }

  std::optional<BackingSpace> get_backing_space() const override {
    const auto& [file, file_system] = status_reader_.read_status();
    if (!file || !file_system || file_system->f_blocks == 0) {
      return std::nullopt;
    }
    const uint64_t capacity_bytes = file_system->f_blocks * file_system->f_frsize;
    const FileSystemId id =
        mount_ ? compute_file_system_id(*mount_, capacity_bytes) : FileSystemId{file->st_dev};
    return BackingSpace{.capacity_bytes = capacity_bytes,
                        .free_bytes = file_system->f_bavail * file_system->f_frsize,
                        .allocated_bytes = static_cast<uint64_t>(file->st_blocks) * S_BLKSIZE,
                        .file_system_id = id.value,
                        .is_remote = id.is_remote};
  }

 private:
  Task<Result<void>> transfer_bytes(int opcode, uint64_t offset, Buffer bytes, int flags = 0) {
    const std::string_view action = opcode == IORING_OP_READ ? "read" : "write";
    // Checked here because tmpfs accepts unaligned direct I/O.
    if ((offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % kAlignmentBytes !=
            0 ||
        offset > size_ || bytes.size() > size_ - offset) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "cannot {} {}: unaligned or out of range: offset={} size={} "
                           "disk_size={}",
                           action, path_, offset, bytes.size(), size_);
    }
    // A write that is not durable is followed by a sync, so nobody waits for it alone.
    DiskPollPolicy& policy = ring_.get_disk_poll_policy();
    DiskPollPolicy::History& history = opcode == IORING_OP_READ ? read_history_ : write_history_;
    const size_t size = opcode == IORING_OP_READ || flags != 0 ? bytes.size() : SIZE_MAX;
    const bool is_polled = policy.start_transfer(history, size);
    const auto start_time = std::chrono::steady_clock::now();
    const absl::Cleanup end_transfer = [&] { policy.end_transfer(is_polled); };
    while (!bytes.empty()) {
      Ring::Operation operation(ring_, CancelPolicy::Finish, file_, bytes);
      io_uring_prep_rw(opcode, operation.get_entry(), file_->get(), bytes.data(),
                       std::min(bytes.size(), kTransferBytesMax), offset);
      operation.get_entry()->rw_flags = flags;
      // Otherwise the kernel starts the transfer on this thread.
      operation.get_entry()->flags |= status_reader_.may_block() ? IOSQE_ASYNC : 0;
      const int result = co_await operation;
      if (result > 0) {
        offset += result;
        bytes = bytes.slice(result);
      } else if (result != -EINTR && result != -EAGAIN) {
        // A write beyond the end of a removed block device also fails with ENOSPC.
        const bool is_full = (result == -ENOSPC || result == -EDQUOT) && get_size() == size_;
        co_return make_error(is_full ? ErrorCode::NoSpace : ErrorCode::Io,
                             "cannot {} {}: offset={} size={}: {}", action, path_, offset,
                             bytes.size(), result == 0 ? "end of file" : describe_errno(-result));
      }
    }
    policy.record_latency(history, size, std::chrono::steady_clock::now() - start_time);
    co_return Result<void>{};
  }

  Ring& ring_;
  std::string path_;
  std::shared_ptr<LockedFile> file_;
  mutable FileStatusReader status_reader_{file_};
  std::optional<MountEntry> mount_ = find_mount_entry(*file_);
  uint64_t size_;
  DiskPollPolicy::History read_history_;
  DiskPollPolicy::History write_history_;
};

// Waits before the next attempt to lock a disk, or returns false if there is to be none.
using LockWait = std::function<bool()>;

Result<FileDescriptor> open_exclusively(const std::string& path, bool create,
                                        const LockWait& wait_for_lock) {
  std::error_code ignored_error;
  int flags = O_RDWR | O_DIRECT | O_CLOEXEC;
  if (std::filesystem::is_block_file(path, ignored_error)) {
    flags |= O_EXCL;  // Refuses a mounted device.
  } else if (create) {
    flags |= O_CREAT;
  }
  for (int attempt_index = 0; attempt_index < kLockAttemptCount; ++attempt_index) {
    FileDescriptor file(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
    if (file.is_open() && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
      return file;
    }
    if (errno == EINVAL) {
      return make_error(ErrorCode::InvalidArgument,
                        "cannot open disk {} with O_DIRECT; use a block device or a file system "
                        "that supports direct I/O, such as ext4 or XFS",
                        path);
    }
    if (errno != EBUSY && errno != EWOULDBLOCK) {
      return make_system_error(errno, "open disk", path);
    }
    if (!wait_for_lock()) {
      break;
    }
  }
  return make_error(ErrorCode::Conflict,
                    "disk {} is in use; stop the process that has it open, or unmount it", path);
}

// The request fails for a regular file, which has no sectors.
Result<void> check_sector_size(const FileDescriptor& file, const std::string& path) {
  unsigned sector_bytes = 0;
  if (::ioctl(file.get(), BLKSSZGET, &sector_bytes) == 0 && sector_bytes > kAlignmentBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "disk {} has sectors of {} bytes, but at most {} are supported; reformat the "
                      "device with smaller sectors",
                      path, sector_bytes, kAlignmentBytes);
  }
  return {};
}

Result<void> initialize_file(const FileDescriptor& file, const std::string& path, uint64_t size) {
  if (::ftruncate(file.get(), static_cast<off_t>(size)) != 0 || ::fsync(file.get()) != 0) {
    return make_system_error(errno, "set the size of disk", path);
  }
  const std::filesystem::path directory_path = std::filesystem::path(path).parent_path() / ".";
  const FileDescriptor directory(::open(directory_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.is_open() || ::fsync(directory.get()) != 0) {
    return make_system_error(errno, "sync the directory of disk", path);
  }
  return {};
}

// Does not access `ring`, so any thread may call it.
Result<std::unique_ptr<DiskFile>> open_disk_blocking(Ring& ring, const std::string& path,
                                                     uint64_t create_size,
                                                     const LockWait& wait_for_lock) {
  Result<FileDescriptor> file = open_exclusively(path, create_size != 0, wait_for_lock);
  FIRN_RETURN_IF_ERROR(file);
  FIRN_RETURN_IF_ERROR(check_sector_size(*file, path));
  const off_t end_offset = ::lseek(file->get(), 0, SEEK_END);
  if (end_offset < 0) {
    return make_system_error(errno, "get the size of disk", path);
  }
  auto size = static_cast<uint64_t>(end_offset);
  // An empty file is new, or its creation was interrupted.
  if (size == 0 && create_size != 0) {
    FIRN_RETURN_IF_ERROR(initialize_file(*file, path, create_size));
    size = create_size;
  }
  return std::make_unique<DirectDisk>(ring, path, std::move(*file), size - size % kAlignmentBytes);
}

}  // namespace

Result<std::unique_ptr<DiskFile>> open_direct_disk(Ring& ring, const std::string& path,
                                                   uint64_t create_size, bool waits_for_lock) {
  return open_disk_blocking(ring, path, create_size, [&] {
    if (waits_for_lock) {
      std::this_thread::sleep_for(kLockRetryInterval);
      // The holder may be a cancelled operation of this ring.
      ring.submit_and_wait(0ns);
    }
    return waits_for_lock;
  });
}

Task<Result<std::unique_ptr<DiskFile>>> open_direct_disk_async(Ring& ring, std::string path,
                                                               uint64_t create_size) {
  std::promise<Result<std::unique_ptr<DiskFile>>> promise;
  std::future<Result<std::unique_ptr<DiskFile>>> disk = promise.get_future();
  auto open_file = [&ring, path, create_size, promise = std::move(promise)]() mutable {
    promise.set_value(open_disk_blocking(ring, path, create_size, [] {
      std::this_thread::sleep_for(kLockRetryInterval);
      return true;
    }));
    return 0;
  };
  const int error_number = co_await run_on_thread(ring, std::move(open_file));
  if (error_number != 0) {
    co_return make_system_error(error_number, "start a thread to open disk", path);
  }
  co_return disk.get();
}

}  // namespace firn
