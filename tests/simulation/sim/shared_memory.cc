#include "simulation/sim/shared_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "simulation/sim/process.h"

namespace firn::sim {
namespace {

constexpr uint64_t kPageBytes = 4096;

}  // namespace

struct SharedMemoryFileSystem::File {
  File(SharedMemoryFileSystem& owner, uint64_t size)
      : file_system(owner), allocated_pages(divide_rounding_up(size, kPageBytes)) {
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    FIRN_CHECK(address != MAP_FAILED);
    bytes = {static_cast<uint8_t*>(address), size};
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    file_system.allocated_bytes_ -= std::ranges::count(allocated_pages, 1) * kPageBytes;
    munmap(bytes.data(), bytes.size());
  }

  std::span<uint8_t> get_page_flags(uint64_t offset, uint64_t size) {
    FIRN_CHECK(offset % kPageBytes == 0 && size % kPageBytes == 0);
    FIRN_CHECK((offset + size) / kPageBytes <= allocated_pages.size());
    return std::span(allocated_pages).subspan(offset / kPageBytes, size / kPageBytes);
  }

  SharedMemoryFileSystem& file_system;
  std::span<uint8_t> bytes;
  std::vector<uint8_t> allocated_pages;
  bool is_locked = false;
};

class SharedMemoryFileSystem::Mapping : public SharedMemory {
 public:
  Mapping(Process& process, std::shared_ptr<File> file)
      : process_(process), file_(std::move(file)) {
    file_->is_locked = true;
  }
  ~Mapping() override { file_->is_locked = false; }

  std::span<uint8_t> get_bytes() override { return file_->bytes; }

  Result<void> allocate(uint64_t offset, uint64_t size) override {
    SharedMemoryFileSystem& file_system = file_->file_system;
    const std::span<uint8_t> flags = file_->get_page_flags(offset, size);
    const uint64_t added_bytes = std::ranges::count(flags, 0) * kPageBytes;
    if (added_bytes != 0 &&
        file_system.allocated_bytes_ + added_bytes > file_system.capacity_bytes_) {
      return make_error(ErrorCode::NoSpace, "shared memory is full: size={} capacity_bytes={}",
                        size, file_system.capacity_bytes_);
    }
    file_system.allocated_bytes_ += added_bytes;
    std::ranges::fill(flags, 1);
    return {};
  }

  // Suspends, so that writes can take the range meanwhile.
  Task<> prefault(uint64_t /*offset*/, uint64_t /*size*/) override {
    co_await process_.sleep_for(200us);
  }

  void deallocate(uint64_t offset, uint64_t size) override {
    if (process_.is_being_killed()) {
      return;
    }
    for (uint8_t& flag : file_->get_page_flags(offset, size)) {
      if (std::exchange(flag, 0) == 1) {
        file_->file_system.allocated_bytes_ -= kPageBytes;
        std::memset(file_->bytes.data() + offset, 0, kPageBytes);
      }
      offset += kPageBytes;
    }
  }

  uint64_t get_available_bytes() const override {
    const SharedMemoryFileSystem& file_system = file_->file_system;
    return file_system.capacity_bytes_ -
           std::min(file_system.capacity_bytes_, file_system.allocated_bytes_);
  }

 private:
  Process& process_;
  std::shared_ptr<File> file_;
};

Result<std::unique_ptr<SharedMemory>> SharedMemoryFileSystem::open_file(Process& process,
                                                                        const std::string& path,
                                                                        uint64_t create_size) {
  const auto existing = files_.find(path);
  if (existing != files_.end() && existing->second->is_locked) {
    return make_error(ErrorCode::Conflict, "shared memory is locked: path={}", path);
  }
  if (create_size != 0) {
    files_[path] = std::make_shared<File>(*this, create_size);
  } else if (existing == files_.end()) {
    return make_error(ErrorCode::NotFound, "shared memory does not exist: path={}", path);
  }
  return std::make_unique<Mapping>(process, files_[path]);
}

Result<std::unique_ptr<SharedMemory>> SharedMemoryFileSystem::open_unlocked_file(
    Process& process, const std::string& path, uint64_t size) {
  std::shared_ptr<File>& file = files_[path];
  if (!file) {
    file = std::make_shared<File>(*this, size);
  }
  if (file->bytes.size() != size) {
    return make_error(ErrorCode::Corrupt, "shared memory has another size: path={}", path);
  }
  return std::make_unique<Mapping>(process, file);
}

std::vector<std::string> SharedMemoryFileSystem::list_directories(
    const std::string& directory) const {
  std::set<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (const size_t end = path.find('/', directory.size() + 1);
        path.starts_with(directory + "/") && end != std::string::npos) {
      paths.insert(path.substr(0, end));
    }
  }
  return {paths.begin(), paths.end()};
}

std::vector<std::string> SharedMemoryFileSystem::list_files(const std::string& directory) const {
  const std::string prefix = directory.ends_with('/') ? directory : directory + "/";
  std::vector<std::string> paths;
  for (const auto& [path, file] : files_) {
    if (path.starts_with(prefix) && path.find('/', prefix.size()) == std::string::npos) {
      paths.push_back(path);
    }
  }
  return paths;
}

std::span<uint8_t> SharedMemoryFileSystem::get_file_bytes(const std::string& path) {
  return files_.at(path)->bytes;
}

}  // namespace firn::sim
