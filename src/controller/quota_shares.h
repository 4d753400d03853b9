// Divides what is left of a project's quota among its attached volumes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace firn {

struct QuotaDemand {
  bool has_grown = false;      // Since the previous round.
  uint64_t waiting_bytes = 0;  // What a waiting write needs.
};

// Returns by how much each volume may grow; the sum is at most `free_bytes`. The waiting writes
// come first. Half of the rest is for all volumes, and half for those that grow or wait.
std::vector<uint64_t> compute_quota_shares(uint64_t free_bytes,
                                           std::span<const QuotaDemand> demands);

}  // namespace firn
