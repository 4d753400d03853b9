// Divides what is left of a project's quota among its attached volumes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace firn {

enum class QuotaDemand : uint8_t { Idle, Growing, Waiting };

// Returns by how much each volume may grow; the sum is at most `free_bytes`. Once equal shares
// might be smaller than a write, one volume gets everything: of those with the highest demand, each
// in turn as `round_index` increases.
std::vector<uint64_t> compute_quota_shares(uint64_t free_bytes,
                                           std::span<const QuotaDemand> demands,
                                           uint64_t round_index);

}  // namespace firn
