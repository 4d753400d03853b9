#include "controller/quota_shares.h"

namespace firn {

std::vector<uint64_t> compute_quota_shares(uint64_t free_bytes,
                                           std::span<const QuotaDemand> demands) {
  std::vector<uint64_t> shares;
  std::vector<size_t> active_indexes;
  for (const QuotaDemand& demand : demands) {
    if (demand.has_grown || demand.waiting_bytes != 0) {
      active_indexes.push_back(shares.size());
    }
    shares.push_back(demand.waiting_bytes <= free_bytes ? demand.waiting_bytes : 0);
    free_bytes -= shares.back();
  }
  // An idle volume can start to write without waiting for the next round.
  const uint64_t common_bytes = active_indexes.empty() ? free_bytes : free_bytes / 2;
  for (uint64_t& share : shares) {
    share += common_bytes / shares.size();
  }
  for (const size_t index : active_indexes) {
    shares[index] += (free_bytes - common_bytes) / active_indexes.size();
  }
  return shares;
}

}  // namespace firn
