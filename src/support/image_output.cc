#include "support/image_output.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "support/interruption.h"

namespace firn {
namespace {

constexpr uint64_t kWritebackBytes = 64 * kMiB;

Result<FileDescriptor> open_locked_file(const Path& path, int flags) {
  Result<FileDescriptor> file = open_file(path, flags | O_NOFOLLOW, 0600);
  FIRN_RETURN_IF_ERROR(file);
  // Another export may have renamed or removed the file before it released the lock.
  struct stat opened{};
  struct stat named{};
  if (::flock(file->get(), LOCK_EX | LOCK_NB) != 0 || ::fstat(file->get(), &opened) != 0 ||
      ::stat(path.c_str(), &named) != 0 || opened.st_ino != named.st_ino) {
    return make_error(ErrorCode::Conflict, "cannot lock '{}'; another export may be writing it",
                      path.string());
  }
  return file;
}

}  // namespace

bool is_standard_output(const Path& path) {
  struct stat named{};
  struct stat output{};
  return path == "-" || (::stat(path.c_str(), &named) == 0 &&
                         ::fstat(STDOUT_FILENO, &output) == 0 && !S_ISCHR(output.st_mode) &&
                         named.st_dev == output.st_dev && named.st_ino == output.st_ino);
}

ImageOutput::~ImageOutput() {
  if (!partial_path_.empty()) {
    ::unlink(partial_path_.c_str());
  }
}

Result<void> ImageOutput::open(uint64_t device_bytes_min) {
  struct stat status{};
  if (path_ != "-" && (::stat(path_.c_str(), &status) != 0 || S_ISREG(status.st_mode))) {
    return open_partial_file();
  }
  // O_EXCL refuses a block device that is mounted.
  Result<FileDescriptor> file =
      path_ == "-" ? FileDescriptor(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0))
                   : open_file(path_, O_WRONLY | (S_ISBLK(status.st_mode) ? O_EXCL : 0));
  FIRN_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  if (::isatty(file_.get()) == 1) {
    return make_error(ErrorCode::InvalidArgument, "'{}' is a terminal; name or redirect a file",
                      path_.string());
  }
  if (S_ISBLK(status.st_mode)) {
    const off_t size = ::lseek(file_.get(), 0, SEEK_END);
    if (std::cmp_less(size, device_bytes_min) || ::lseek(file_.get(), 0, SEEK_SET) != 0) {
      return make_error(ErrorCode::NoSpace, "device '{}' has {} bytes, but the image has {}",
                        path_.string(), size, device_bytes_min);
    }
  }
  return {};
}

Result<void> ImageOutput::open_partial_file() {
  std::error_code error;
  if (const Path target = std::filesystem::canonical(path_, error); !error) {
    path_ = target;
  }
  const Path partial_path = Path(path_).concat(".partial");
  // Others may have an old file open, or own it, so it is not reused.
  if (const auto old_file = open_locked_file(partial_path, O_WRONLY | O_NONBLOCK)) {
    if (::unlink(partial_path.c_str()) != 0) {
      return make_file_error("remove", partial_path, errno);
    }
  } else if (old_file.error().code != ErrorCode::NotFound) {
    return forward_error(old_file);
  }
  Result<FileDescriptor> file = open_locked_file(partial_path, O_WRONLY | O_CREAT | O_EXCL);
  FIRN_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  partial_path_ = partial_path;
  return {};
}

Result<void> ImageOutput::write(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(file_.get(), bytes.data(), bytes.size());
    const int error_number = errno;
    FIRN_RETURN_IF_ERROR(check_not_interrupted());
    if (size < 0) {
      return make_file_error("write", path_, error_number);
    }
    bytes = bytes.subspan(size);
    offset_ += size;
    dirty_bytes_ += size;
  }
  return dirty_bytes_ >= kWritebackBytes ? start_writeback() : Result<void>();
}

// Overlaps the disk's work with the export, and keeps the image out of the host's page cache.
Result<void> ImageOutput::start_writeback() {
  dirty_bytes_ = 0;
  if (::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) !=
          0 &&
      errno != ESPIPE) {
    return make_file_error("write", path_, errno);
  }
  ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

Result<void> ImageOutput::write_zeros(uint64_t end_offset) {
  if (!partial_path_.empty() && offset_ < end_offset) {
    offset_ = end_offset;
    if (::lseek(file_.get(), static_cast<off_t>(offset_), SEEK_SET) < 0) {
      return make_file_error("extend", path_, errno);
    }
  }
  const Buffer zeros = Buffer::allocate_zeroed(std::min(kMiB, end_offset - offset_));
  while (offset_ < end_offset) {
    FIRN_RETURN_IF_ERROR(write(zeros.get_span().first(std::min(kMiB, end_offset - offset_))));
  }
  return {};
}

Result<void> ImageOutput::write_raw_chunk(const Chunk& chunk) {
  ByteSpan data = chunk.data.get_span();
  for (const ChangedRange& range : chunk.ranges) {
    if (range.allocated) {
      FIRN_RETURN_IF_ERROR(write_zeros(range.offset));
      FIRN_RETURN_IF_ERROR(write(data.first(range.size)));
      data = data.subspan(range.size);
    }
  }
  return write_zeros(chunk.end_offset);
}

Result<void> ImageOutput::commit() {
  if (partial_path_.empty()) {
    // A pipe or a character device cannot be synced.
    if (::fsync(file_.get()) != 0 && errno != EINVAL) {
      return make_file_error("write", path_, errno);
    }
    return {};
  }
  if (::ftruncate(file_.get(), static_cast<off_t>(offset_)) != 0) {
    return make_file_error("extend", path_, errno);
  }
  FIRN_RETURN_IF_ERROR(commit_file(file_, partial_path_, path_));
  partial_path_.clear();
  return {};
}

}  // namespace firn
