#include "runtime/uring/mapped_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <set>

#include "runtime/uring/memory_jobs.h"
#include "runtime/uring/posix.h"

namespace firn {
namespace {

constexpr size_t kPageBytes = 4096;

// ThreadSanitizer forgets the accesses to a mapping only if it is unmapped in whole pages, and does
// not see liburing map the same address afterwards.
void unmap_pages(size_t size, void* address) {
  unmap_in_background({static_cast<uint8_t*>(address), round_up(size, kPageBytes)});
}

class MappedFile final : public SharedMemory {
 public:
  MappedFile(UringRuntime& runtime, std::string path, FileDescriptor file, std::span<uint8_t> bytes)
      : runtime_(runtime),
        path_(std::move(path)),
        file_(std::move(file)),
        bytes_(bytes),
        mapping_(bytes.data(), std::bind_front(unmap_pages, bytes.size())) {}
  // The mapping lasts longer, and would keep the lock. Being last, it frees a removed file's pages.
  ~MappedFile() override {
    ::flock(file_.get(), LOCK_UN);
    file_ = FileDescriptor();
  }

  std::span<uint8_t> get_bytes() override { return bytes_; }

  Result<void> allocate(uint64_t offset, uint64_t size) override {
    if (prefaulted_ranges_.erase({offset, size}) != 0) {
      return {};
    }
    if (const int error_number = change_allocation(0, offset, size); error_number != 0) {
      return make_error(ErrorCode::NoSpace,
                        "cannot allocate {} bytes in {}: {}; enlarge that tmpfs with `mount -o "
                        "remount,size=SIZE`",
                        size, path_, describe_errno(error_number));
    }
    // One call replaces a page fault per 4 KiB. If it fails, the faults map the pages.
    ::madvise(bytes_.data() + offset, size, MADV_POPULATE_WRITE);
    return {};
  }

  // Unlike fallocate, page faults do not take the inode's lock, on which allocate() would block.
  Task<> prefault(uint64_t offset, uint64_t size) override {
    const uint64_t previous_deallocation_count = deallocation_count_;
    const auto has_succeeded = std::make_shared<bool>(false);
    auto job = [mapping = mapping_, pages = bytes_.subspan(offset, size), has_succeeded] {
      *has_succeeded = ::madvise(pages.data(), pages.size(), MADV_POPULATE_WRITE) == 0;
    };
    Task<> running = runtime_.run_pool_job(get_memory_job_pool(), JobLength::Long, std::move(job));
    co_await running;
    if (*has_succeeded && deallocation_count_ == previous_deallocation_count) {
      prefaulted_ranges_.emplace(offset, size);
    }
  }

  void deallocate(uint64_t offset, uint64_t size) override {
    ++deallocation_count_;
    prefaulted_ranges_.clear();
    change_allocation(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  }

  // A tmpfs without a size limit reports no blocks.
  uint64_t get_available_bytes() const override {
    struct statvfs status{};
    return ::fstatvfs(file_.get(), &status) == 0 && status.f_blocks != 0
               ? status.f_bavail * status.f_frsize
               : UINT64_MAX;
  }

 private:
  // Returns 0 or an errno value.
  int change_allocation(int mode, uint64_t offset, uint64_t size) {
    FIRN_CHECK(offset <= bytes_.size() && size <= bytes_.size() - offset);
    while (size != 0 && ::fallocate(file_.get(), mode, static_cast<off_t>(offset),
                                    static_cast<off_t>(size)) != 0) {
      if (errno != EINTR) {
        return errno;
      }
    }
    return 0;
  }

  UringRuntime& runtime_;
  std::string path_;
  FileDescriptor file_;
  std::span<uint8_t> bytes_;
  std::shared_ptr<void> mapping_;
  std::set<std::pair<uint64_t, uint64_t>> prefaulted_ranges_;  // By offset and size.
  uint64_t deallocation_count_ = 0;
};

Result<FileDescriptor> open_file(const std::string& path, bool create) {
  if (create) {
    FIRN_RETURN_IF_ERROR(create_parent_directories(path));
  }
  const int flags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | (create ? O_CREAT : 0);
  FileDescriptor file(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
  if (!file.is_open()) {
    return make_system_error(errno, "open shared memory file", path);
  }
  return file;
}

Result<FileDescriptor> open_locked_file(const std::string& path, bool create) {
  Result<FileDescriptor> file = open_file(path, create);
  FIRN_RETURN_IF_ERROR(file);
  if (::flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_system_error(errno, "lock shared memory file", path);
    }
    return make_error(ErrorCode::Conflict,
                      "shared memory file {} is in use; stop the process that has it open", path);
  }
  return file;
}

Result<std::unique_ptr<SharedMemory>> map_file(UringRuntime& runtime, const std::string& path,
                                               FileDescriptor file, size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "map shared memory file", path);
  }
  return std::make_unique<MappedFile>(runtime, path, std::move(file),
                                      std::span(static_cast<uint8_t*>(address), size));
}

}  // namespace

Result<std::unique_ptr<SharedMemory>> open_mapped_file(UringRuntime& runtime,
                                                       const std::string& path,
                                                       uint64_t create_size) {
  Result<FileDescriptor> file = open_locked_file(path, create_size != 0);
  FIRN_RETURN_IF_ERROR(file);
  const int descriptor = file->get();
  // fchmod() also refuses a file that another user has put into a shared directory.
  if (create_size != 0 &&
      (::fchmod(descriptor, S_IRUSR | S_IWUSR) != 0 || ::ftruncate(descriptor, 0) != 0 ||
       ::ftruncate(descriptor, static_cast<off_t>(create_size)) != 0)) {
    return make_system_error(errno, "create shared memory file", path);
  }
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) {
    return make_system_error(errno, "get the size of shared memory file", path);
  }
  if (status.st_nlink == 0) {
    return make_error(ErrorCode::NotFound, "shared memory file {} was removed", path);
  }
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) {
    return make_error(ErrorCode::Corrupt, "shared memory file {} is empty", path);
  }
  return map_file(runtime, path, std::move(*file), size);
}

Result<std::unique_ptr<SharedMemory>> open_unlocked_mapped_file(UringRuntime& runtime,
                                                                const std::string& path,
                                                                uint64_t size) {
  Result<FileDescriptor> file = open_file(path, /*create=*/true);
  FIRN_RETURN_IF_ERROR(file);
  struct stat status{};
  // Concurrent creators set the same size, which changes no content.
  if (::fstat(file->get(), &status) != 0 ||
      (status.st_size == 0 && ::ftruncate(file->get(), static_cast<off_t>(size)) != 0)) {
    return make_system_error(errno, "create shared memory file", path);
  }
  if (status.st_size != 0 && static_cast<uint64_t>(status.st_size) != size) {
    return make_error(ErrorCode::Corrupt, "shared memory file {} has size={}, expected {}", path,
                      status.st_size, size);
  }
  return map_file(runtime, path, std::move(*file), size);
}

Result<std::vector<std::string>> list_directory_entries(const std::string& directory,
                                                        std::filesystem::file_type type) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (std::error_code removal; entry->status(removal).type() == type) {
      paths.push_back(entry->path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_system_error(error.value(), "list", directory);
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace firn
