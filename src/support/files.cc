#include "support/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "base/units.h"

namespace firn {
namespace {

constexpr std::string_view kTemporaryExtension = ".partial";

Path get_temporary_path(const Path& path) {
  return Path(path).concat(kTemporaryExtension);
}

Result<FileDescriptor> write_temporary_file(const Path& path, std::string_view content,
                                            mode_t mode) {
  FIRN_RETURN_IF_ERROR(remove_path(get_temporary_path(path)));
  auto file = open_file(get_temporary_path(path), O_WRONLY | O_CREAT | O_EXCL, mode);
  FIRN_RETURN_IF_ERROR(file);
  // The daemons must be able to read what root writes with a restrictive umask.
  if (::fchmod(file->get(), mode) != 0) {
    return make_file_error("write", path, errno);
  }
  while (!content.empty()) {
    const ssize_t size = ::write(file->get(), content.data(), content.size());
    if (size < 0) {
      return make_file_error("write", path, errno);
    }
    content.remove_prefix(size);
  }
  return file;
}

Result<void> copy_sparse_file(const Path& source_path, const Path& destination_path) {
  const auto source = open_file(source_path, O_RDONLY);
  FIRN_RETURN_IF_ERROR(source);
  const auto destination =
      open_file(get_temporary_path(destination_path), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  FIRN_RETURN_IF_ERROR(destination);
  if (::ftruncate(destination->get(), ::lseek(source->get(), 0, SEEK_END)) != 0) {
    return make_file_error("resize", destination_path, errno);
  }
  for (off_t offset = 0; (offset = ::lseek(source->get(), offset, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(source->get(), offset, SEEK_HOLE);
    if (::lseek(destination->get(), offset, SEEK_SET) < 0 ||
        ::sendfile(destination->get(), source->get(), &offset, end - offset) <= 0) {
      return make_file_error("write", destination_path, errno);
    }
  }
  if (errno != ENXIO) {
    return make_file_error("read", source_path, errno);
  }
  return commit_file(*destination, get_temporary_path(destination_path), destination_path);
}

}  // namespace

std::unexpected<Error> make_file_error(std::string_view action, const Path& path,
                                       int error_number) {
  return make_error(error_number == ENOENT ? ErrorCode::NotFound : ErrorCode::Io,
                    "cannot {} '{}': {}", action, path.string(),
                    std::generic_category().message(error_number));
}

Result<FileDescriptor> open_file(const Path& path, int flags, mode_t mode) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (number < 0) {
    return make_file_error("open", path, errno);
  }
  return FileDescriptor(number);
}

Result<std::string> read_file(const Path& path, size_t bytes_max) {
  const auto file = open_file(path, O_RDONLY);
  FIRN_RETURN_IF_ERROR(file);
  std::string content;
  if (struct stat status{}; ::fstat(file->get(), &status) == 0 && S_ISREG(status.st_mode)) {
    if (std::cmp_greater(status.st_size, bytes_max)) {
      return make_file_error("read", path, EFBIG);
    }
    content.reserve(status.st_size);
  }
  std::array<char, 16 * kKiB> chunk{};
  while (content.size() <= bytes_max) {
    const ssize_t size = ::read(file->get(), chunk.data(), chunk.size());
    if (size < 0) {
      return make_file_error("read", path, errno);
    }
    if (size == 0) {
      return content;
    }
    content.append(chunk.data(), size);
  }
  return make_file_error("read", path, EFBIG);
}

Result<void> write_file(const Path& path, std::string_view content, mode_t mode,
                        SyncMode sync_mode) {
  const auto file = write_temporary_file(path, content, mode);
  FIRN_RETURN_IF_ERROR(file);
  return commit_file(*file, get_temporary_path(path), path, sync_mode);
}

Result<void> commit_file(const FileDescriptor& file, const Path& temporary_path, const Path& path,
                         SyncMode sync_mode) {
  if ((sync_mode == SyncMode::Synced && ::fsync(file.get()) != 0) ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path, errno);
  }
  if (sync_mode == SyncMode::Unsynced) {
    return {};
  }
  return sync_directory(make_absolute(path).parent_path());
}

Result<void> sync_directory(const Path& path) {
  const Result<FileDescriptor> directory = open_file(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(directory);
  if (::fsync(directory->get()) != 0) {
    return make_file_error("sync", path, errno);
  }
  return {};
}

Result<void> write_private_file(const Path& path, std::string_view content) {
  const auto file = write_temporary_file(path, content, 0600);
  FIRN_RETURN_IF_ERROR(file);
  const Path reference = path_exists(path) ? path : make_absolute(path).parent_path();
  struct stat status{};
  if (::geteuid() == 0 && (::stat(reference.c_str(), &status) != 0 ||
                           ::fchown(file->get(), status.st_uid, status.st_gid) != 0)) {
    return make_file_error("set the owner of", path, errno);
  }
  return commit_file(*file, get_temporary_path(path), path);
}

bool path_exists(const Path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

Path make_absolute(const Path& path) {
  std::error_code error;
  return std::filesystem::absolute(path, error);
}

Result<void> ensure_directory(const Path& path, mode_t mode) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(mode), error);
  }
  if (error) {
    return make_file_error("create the directory", path, error.value());
  }
  return {};
}

Result<void> remove_path(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) {
    return make_file_error("remove", path, error.value());
  }
  return {};
}

Result<void> move_sparse_files(const Path& source, const Path& destination) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(source, error)) {
    if (entry.is_regular_file(error) && entry.path().extension() != kTemporaryExtension) {
      FIRN_RETURN_IF_ERROR(ensure_directory(destination, 0700));
      FIRN_RETURN_IF_ERROR(copy_sparse_file(entry.path(), destination / entry.path().filename()));
      FIRN_RETURN_IF_ERROR(remove_path(entry.path()));
    }
  }
  if (error && error.value() != ENOENT) {
    return make_file_error("list", source, error.value());
  }
  return {};
}

Result<FileDescriptor> lock_directory(const Path& path, LockMode mode) {
  auto directory = open_file(path, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(directory);
  if (::flock(directory->get(), mode == LockMode::Wait ? LOCK_EX : LOCK_EX | LOCK_NB) == 0) {
    return directory;
  }
  if (errno == EWOULDBLOCK) {
    return make_error(ErrorCode::Conflict, "another process uses the directory '{}'",
                      path.string());
  }
  return make_file_error("lock", path, errno);
}

}  // namespace firn
