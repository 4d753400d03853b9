// Keeps freed memory from raising the agent far above `agent.memory_limit`.
#pragma once

#include <cstdint>
#include <thread>

namespace firn {

// The allocator keeps freed pages for 10 s, which saves page faults. The returned thread releases
// them at once while the resident size of the process is well above `memory_limit_bytes`.
std::jthread start_heap_purger(uint64_t memory_limit_bytes);

}  // namespace firn
