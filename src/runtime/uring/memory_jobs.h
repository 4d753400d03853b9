// Mapping and freeing pages takes about 0.3 ms per MiB, so other threads do it for an event loop.
#pragma once

#include <cstdint>
#include <span>

#include "runtime/uring/job_pool.h"
#include "runtime/uring/posix.h"

namespace firn {

// For jobs that may block in the kernel's memory management. Its threads start at the first call,
// and the process ends without waiting for them.
JobPool& get_memory_job_pool();

// Like munmap(), but a large mapping may remain for a while.
void unmap_in_background(std::span<uint8_t> pages);
// The last descriptor of a removed file frees its pages.
void close_in_background(FileDescriptor file);

}  // namespace firn
