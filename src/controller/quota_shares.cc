#include "controller/quota_shares.h"

#include <algorithm>

#include "base/units.h"

namespace firn {
namespace {

// The largest write of a client.
constexpr uint64_t kShareBytesMin = 32 * kMiB;

}  // namespace

std::vector<uint64_t> compute_quota_shares(uint64_t free_bytes,
                                           std::span<const QuotaDemand> demands,
                                           uint64_t round_index) {
  if (demands.empty()) {
    return {};
  }
  const uint64_t active_count = demands.size() - std::ranges::count(demands, QuotaDemand::Idle);
  // An idle volume can start to write without waiting for the next round.
  const uint64_t base_bytes = (active_count == 0 ? free_bytes : free_bytes / 2) / demands.size();
  std::vector<uint64_t> shares(demands.size(), base_bytes);
  if (active_count == 0) {
    return shares;
  }
  const uint64_t extra_bytes = (free_bytes - (base_bytes * demands.size())) / active_count;
  const bool has_room_for_all = base_bytes + extra_bytes >= kShareBytesMin;
  const QuotaDemand highest_demand = std::ranges::max(demands);
  uint64_t turn_index = round_index % std::ranges::count(demands, highest_demand);
  for (size_t index = 0; index < demands.size(); ++index) {
    if (has_room_for_all) {
      shares[index] += demands[index] == QuotaDemand::Idle ? 0 : extra_bytes;
    } else {
      shares[index] = demands[index] == highest_demand && turn_index-- == 0 ? free_bytes : 0;
    }
  }
  return shares;
}

}  // namespace firn
