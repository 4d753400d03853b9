#include "storage/credit_ledger.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr Duration kCleanupInterval = 1s;
// An append can wait for five device operations even without a queue, which above this latency
// leaves too little of the age limit.
constexpr Duration kDeviceLatencyMax = 250ms;

}  // namespace

void CreditLedger::renew_holder(uint64_t holder_id, TimePoint now) {
  if (holder_id != 0) {
    expiry_times_[holder_id] = now + CreditGrant::kLifetime;
  }
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    absl::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  }
}

CreditGrant CreditLedger::get_grant(Duration device_latency, TimePoint now) const {
  const auto holder_count = static_cast<uint32_t>(std::max<size_t>(expiry_times_.size(), 1));
  const uint64_t storable_bytes = device_latency > kDeviceLatencyMax
                                      ? 0
                                      : meter_.estimate_storable_bytes(kAssumedDiskBytes, now);
  return {storable_bytes / holder_count, holder_count};
}

}  // namespace firn::storage
