#include "storage/credit_ledger.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr Duration kCleanupInterval = 1s;
// The window of a slow device holds what it transfers within its latency and this time, which also
// covers a latency that has just risen.
constexpr Duration kWindowQueueTime = 128ms;
// In bytes per second. A window for a lower rate would itself keep the measured rate low.
constexpr double kWindowRateMin = 1e6;

}  // namespace

void CreditLedger::renew_holder(uint64_t holder_id, TimePoint now) {
  if (holder_id != 0) {
    if (!has_holder(now)) {
      holder_added_.notify_all();
    }
    expiry_times_[holder_id] = last_expiry_time_ = now + CreditGrant::kLifetime;
  }
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    absl::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  }
}

CreditGrant CreditLedger::get_grant(Duration device_latency, TimePoint now) const {
  const auto holder_count = static_cast<uint32_t>(std::max<size_t>(expiry_times_.size(), 1));
  const uint64_t storable_bytes = device_latency > kCreditedDeviceLatencyMax
                                      ? 0
                                      : meter_.estimate_storable_bytes(0, kAssumedDiskBytes, now);
  return {storable_bytes / holder_count, holder_count};
}

uint64_t CreditLedger::get_window_limit(Duration device_latency, TimePoint now) const {
  // What an idle disk has shown may be obsolete, until the first append of a burst is stored.
  const ThroughputMeter::Totals period = ThroughputMeter(meter_).end_period(now);
  const bool is_unproven = period.stored_bytes == 0 && period.busy_seconds > 0;
  const uint64_t storable_bytes =
      meter_.estimate_storable_bytes(0, is_unproven ? 0 : kAssumedDiskBytes, now);
  if (storable_bytes >= kAssumedDiskBytes || device_latency > kCreditedDeviceLatencyMax) {
    return UINT64_MAX;
  }
  const double rate = static_cast<double>(storable_bytes) / to_seconds(kCreditHorizon);
  return static_cast<uint64_t>(std::max(rate, kWindowRateMin) *
                               to_seconds(device_latency + kWindowQueueTime));
}

}  // namespace firn::storage
