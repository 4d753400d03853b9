#include "storage/credit_ledger.h"

#include <algorithm>
#include <cmath>

#include "format/block.h"

namespace firn::storage {
namespace {

constexpr Duration kRecentBytesHalfLife = 500ms;
// Credited entries have priority. If one without credit has waited this long behind them, the disk
// suspends all grants, or a thread that has lost its credit would never regain any.
constexpr Duration kStarvedLatencyMin = 1s;
constexpr Duration kSuspensionTime = 1s;
// The window of a slow device holds what it transfers within its latency and this time, which also
// covers a latency that has just risen.
constexpr Duration kWindowQueueTime = 128ms;
// In bytes per second. A window for a lower rate would itself keep the measured rate low.
constexpr double kWindowRateMin = 1e6;
// What one thread acknowledges before its first entry is stored, with headers and padding.
constexpr uint64_t kBurstWindowBytes = 1152 * kKiB;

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
  const auto shift = static_cast<int>(std::min<int64_t>(halving_count, 63));
  rated_bytes_ = std::ldexp(rated_bytes_, -shift);
  weighted_rate_sum_ = std::ldexp(weighted_rate_sum_, -shift);
  recent_bytes_ = 0;
  for (auto& [holder_id, holder] : holders_) {
    holder.recent_bytes >>= shift;
    recent_bytes_ += holder.recent_bytes;
  }
}

void CreditLedger::record_stored_entry(const AppendRequest& request, uint64_t bytes,
                                       Duration latency, TimePoint now) {
  if (request.is_credited) {
    credited_entry_time_ = now;
  } else if (latency >= kStarvedLatencyMin && now < credited_entry_time_ + kSuspensionTime) {
    suspension_end_time_ = now + kSuspensionTime;
  }
  if (std::isnormal(request.write_rate) && request.write_rate > 0) {
    rated_bytes_ += static_cast<double>(bytes);
    weighted_rate_sum_ += static_cast<double>(bytes) * request.write_rate;
  }
  if (const auto holder = holders_.find(request.credit_holder_id); holder != holders_.end()) {
    holder->second.recent_bytes += bytes;
    recent_bytes_ += bytes;
  }
}

CreditGrant CreditLedger::get_grant(uint64_t holder_id, Duration device_latency,
                                    TimePoint now) const {
  const auto holder_count = static_cast<uint32_t>(std::max<size_t>(holders_.size(), 1));
  const uint64_t storable_bytes =
      device_latency > kCreditedDeviceLatencyMax || now < suspension_end_time_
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
  return {(equal_pool_bytes / holder_count) + proportional_bytes, holder_count,
          static_cast<float>(rated_bytes_ >= kBlockBytes ? weighted_rate_sum_ / rated_bytes_ : 0)};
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

uint64_t CreditLedger::get_burst_window(TimePoint now) const {
  return recent_bytes_ < kBurstWindowBytes &&
                 meter_.estimate_storable_bytes(0, kAssumedDiskBytes, now) >= kAssumedDiskBytes
             ? kBurstWindowBytes
             : 0;
}

}  // namespace firn::storage
