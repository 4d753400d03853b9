#include "daemon/heap_purger.h"

#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <mutex>

#include "base/units.h"

// Of jemalloc. Null in executables without it, such as those with sanitizers.
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace firn {
namespace {

constexpr Duration kResidentSizePollInterval = 100ms;
// Covers the program and its connections, which the limit does not count.
constexpr uint64_t kUncountedBytes = 64 * kMiB;

uint64_t read_resident_bytes() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

void run_heap_purger(const std::stop_token& stop_token, uint64_t memory_limit_bytes) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop_token, kResidentSizePollInterval,
                           [&] { return stop_token.stop_requested(); })) {
    if (read_resident_bytes() > memory_limit_bytes + kUncountedBytes) {
      mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // 4096 is MALLCTL_ARENAS_ALL.
    }
  }
}

}  // namespace

std::jthread start_heap_purger(uint64_t memory_limit_bytes) {
  return mallctl != nullptr ? std::jthread(run_heap_purger, memory_limit_bytes) : std::jthread();
}

}  // namespace firn
