#include "frontend/vhost_user/peer_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <mutex>

#include "base/units.h"
#include "runtime/uring/memory_jobs.h"

namespace firn::vhost_user {
namespace {

// Bounds the address space that one peer can take from the others.
constexpr uint64_t kMappingBytesMax = 4096 * kGiB;

// A signal handler may take it, because no thread accesses a mapping while it holds the lock.
class SpinLock {
 public:
  void lock() {
    while (is_locked_.test_and_set(std::memory_order_acquire)) {
    }
  }
  void unlock() { is_locked_.clear(std::memory_order_release); }

 private:
  std::atomic_flag is_locked_;
};

struct MappingRegistry {
  SpinLock lock;
  IntrusiveList<PeerMapping> mappings;
  struct sigaction previous_action{};
};

MappingRegistry& get_registry() {
  static MappingRegistry registry;
  return registry;
}

void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  MappingRegistry& registry = get_registry();
  // A signal from another process has no address, and may interrupt a holder of the lock.
  if (information->si_code > 0) {
    const std::lock_guard guard(registry.lock);
    for (PeerMapping& mapping : registry.mappings) {
      if (mapping.recover_from_fault(information->si_addr)) {
        return;
      }
    }
  }
  ::sigaction(signal_number, &registry.previous_action, nullptr);
  static_cast<void>(::raise(signal_number));
}

void install_signal_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  FIRN_CHECK(::sigaction(SIGBUS, &action, &get_registry().previous_action) == 0);
}

}  // namespace

Result<std::shared_ptr<PeerMapping>> PeerMapping::create(const FileDescriptor& file,
                                                         uint64_t offset, uint64_t size) {
  static std::once_flag handler_installed;
  std::call_once(handler_installed, install_signal_handler);

  FileDescriptor shrinkable_file;
  if (const int seals = ::fcntl(file.get(), F_GET_SEALS);
      seals < 0 || (seals & F_SEAL_SHRINK) == 0) {
    shrinkable_file = FileDescriptor(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
    if (!shrinkable_file.is_open()) {
      return make_system_error(errno, "duplicate", "the peer's memory file");
    }
  }
  struct stat status{};
  if (::fstat(file.get(), &status) != 0) {
    return make_system_error(errno, "get the size of", "the peer's memory file");
  }
  const auto file_size = static_cast<uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size == 0 || size > kMappingBytesMax || offset > file_size ||
      size > file_size - offset) {
    return make_error(ErrorCode::Corrupt,
                      "invalid range of a memory file: offset={} size={} file_size={}", offset,
                      size, file_size);
  }
  // On hugetlbfs, the block size is the size of a page.
  const auto page_bytes = std::max<uint64_t>(status.st_blksize, ::getpagesize());
  const uint64_t skipped_bytes = offset % page_bytes;
  const uint64_t mapped_bytes = divide_rounding_up(skipped_bytes + size, page_bytes) * page_bytes;
  void* address = ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                         file.get(), static_cast<off_t>(offset - skipped_bytes));
  if (address == MAP_FAILED) {
    return make_system_error(errno, "map", "the peer's memory file");
  }
  ::madvise(address, mapped_bytes, MADV_DONTDUMP);

  std::shared_ptr<PeerMapping> mapping(new PeerMapping());
  mapping->pages_ = {static_cast<uint8_t*>(address), mapped_bytes};
  mapping->bytes_ = mapping->pages_.subspan(skipped_bytes, size);
  mapping->shrinkable_file_ = std::move(shrinkable_file);
  mapping->end_offset_ = offset + size;
  mapping->device_ = status.st_dev;
  mapping->inode_ = status.st_ino;
  const std::lock_guard guard(get_registry().lock);
  get_registry().mappings.push_back(*mapping);
  return mapping;
}

PeerMapping::~PeerMapping() {
  {
    const std::lock_guard guard(get_registry().lock);
    unlink();
  }
  // After the peer's exit, the last reference to the file frees all of the guest's memory.
  shrinkable_file_ = FileDescriptor();
  unmap_in_background(pages_);
}

void PeerMapping::check_file_size() {
  struct stat status{};
  if (shrinkable_file_.is_open() && (::fstat(shrinkable_file_.get(), &status) != 0 ||
                                     std::cmp_less(status.st_size, end_offset_))) {
    has_faulted_.store(true, std::memory_order_relaxed);
  }
}

bool PeerMapping::is_mapping_of(const FileDescriptor& file) const {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_dev == device_ && status.st_ino == inode_;
}

bool PeerMapping::is_file_log_tagged() const {
  const std::lock_guard guard(get_registry().lock);
  return std::ranges::any_of(get_registry().mappings, [this](const PeerMapping& other) {
    return other.is_log_tagged_ && other.device_ == device_ && other.inode_ == inode_;
  });
}

bool PeerMapping::recover_from_fault(const void* address) {
  if (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_.data()) >=
      pages_.size()) {
    return false;
  }
  has_faulted_.store(true, std::memory_order_relaxed);
  return ::mmap(pages_.data(), pages_.size(), PROT_READ | PROT_WRITE,
                MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

}  // namespace firn::vhost_user
