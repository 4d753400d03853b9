#include "storage/credit_ledger.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr Duration kRecentBytesHalfLife = 500ms;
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
    holders_[holder_id].expiry_time = last_expiry_time_ = now + CreditGrant::kLifetime;
  }
  if (now - decay_time_ >= kRecentBytesHalfLife) {
    decay_holders(now);
  }
}

void CreditLedger::decay_holders(TimePoint now) {
  const int64_t halving_count = (now - decay_time_) / kRecentBytesHalfLife;
  decay_time_ += halving_count * kRecentBytesHalfLife;
  absl::erase_if(holders_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  recent_bytes_ = 0;
  for (auto& [holder_id, holder] : holders_) {
    holder.recent_bytes >>= std::min<int64_t>(halving_count, 63);
    recent_bytes_ += holder.recent_bytes;
  }
}

void CreditLedger::record_stored_entry(uint64_t holder_id, uint64_t bytes) {
  if (const auto holder = holders_.find(holder_id); holder != holders_.end()) {
    holder->second.recent_bytes += bytes;
    recent_bytes_ += bytes;
  }
}

CreditGrant CreditLedger::get_grant(uint64_t holder_id, Duration device_latency,
                                    TimePoint now) const {
  const auto holder_count = static_cast<uint32_t>(std::max<size_t>(holders_.size(), 1));
  const uint64_t storable_bytes = device_latency > kCreditedDeviceLatencyMax
                                      ? 0
                                      : meter_.estimate_storable_bytes(0, kAssumedDiskBytes, now);
  const uint64_t equal_pool_bytes = std::min(storable_bytes, kAssumedDiskBytes);
  const auto holder = holders_.find(holder_id);
  const double fraction =
      holder == holders_.end() || recent_bytes_ == 0
          ? 0
          : static_cast<double>(holder->second.recent_bytes) / static_cast<double>(recent_bytes_);
  const auto proportional_bytes =
      static_cast<uint64_t>(fraction * static_cast<double>(storable_bytes - equal_pool_bytes));
  return {(equal_pool_bytes / holder_count) + proportional_bytes, holder_count};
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
