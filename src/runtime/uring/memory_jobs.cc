#include "runtime/uring/memory_jobs.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"

namespace firn {
namespace {

// On a virtual machine, one thread gets new memory more slowly than a burst of writes fills it.
constexpr size_t kMemoryThreadCount = 4;
// Unmapping this much takes a few milliseconds.
constexpr size_t kUnmapStepBytes = 16 * kMiB;
constexpr uint64_t kBackgroundFileBytesMin = 512 * kKiB;

}  // namespace

JobPool& get_memory_job_pool() {
  static auto* const pool = new JobPool("firn-memory", kMemoryThreadCount);
  return *pool;
}

// munmap() blocks every change of the address space while it runs, so the pages go first.
void unmap_in_background(std::span<uint8_t> pages) {
  if (pages.size() <= kUnmapStepBytes) {
    ::munmap(pages.data(), pages.size());
    return;
  }
  get_memory_job_pool().submit_job(JobLength::Long, [pages] {
    for (size_t offset = 0; offset < pages.size(); offset += kUnmapStepBytes) {
      ::madvise(&pages[offset], std::min(kUnmapStepBytes, pages.size() - offset), MADV_DONTNEED);
    }
    ::munmap(pages.data(), pages.size());
  });
}

void close_in_background(FileDescriptor file) {
  if (struct stat status{};
      ::fstat(file.get(), &status) == 0 &&
      std::cmp_greater_equal(status.st_blocks * S_BLKSIZE, kBackgroundFileBytesMin)) {
    get_memory_job_pool().submit_job(JobLength::Long, [file = std::move(file)] {});
  }
}

}  // namespace firn
