#include "client/credit_account.h"

#include <algorithm>
#include <cmath>

namespace firn {
namespace {

// A volume holds at most this multiple of the unused credit. So one volume can use 16/17 of it, and
// the holdings of busy volumes converge to equal amounts.
constexpr uint64_t kHeldToUnusedRatioMax = 16;
constexpr int kAveragedReplyCount = 4;
// Of all holders together.
constexpr uint64_t kAbsentDiskBytesMin = 256 * kKiB;
// One append that has met a pause lowers the assumed bytes at most by this factor.
constexpr uint64_t kAssumedBytesDivisorMax = 8;
// The least share of the assumed bytes of all disks together, if the grants allow it. It covers a
// lone commit of 64 KiB.
constexpr uint64_t kUnprovenShareBytesMin = 80 * kKiB;
// An older grant may precede a slowdown of all disks.
constexpr Duration kCurrentGrantAgeMax = 1s;
// A grant is rounded down, so its multiple for all holders can be just below kAssumedDiskBytes.
constexpr uint64_t kSlowDiskBytesMax = kAssumedDiskBytes - (64 * kKiB);

// `other_used_bytes` is the credit that the thread has from other disks.
uint64_t estimate_thread_bytes(const ThroughputMeter& meter, uint64_t assumed_bytes,
                               uint32_t holder_count, uint64_t other_used_bytes, TimePoint now) {
  const uint64_t commit_bytes =
      kUnprovenShareBytesMin - std::min(other_used_bytes, kUnprovenShareBytesMin);
  const uint64_t share_bytes = std::max(assumed_bytes / holder_count,
                                        std::min(kAssumedDiskBytes / holder_count, commit_bytes));
  return meter.estimate_storable_bytes(share_bytes / kAssumedBytesDivisorMax, share_bytes, now);
}

}  // namespace

void RecentGrants::record_status(const ReplicaStatus& status) {
  const std::optional<CreditGrant>& grant = status.credit_grant;
  const double rate = grant ? grant->mean_write_rate : 0;
  mean_write_rate_ = rate > 0 && mean_write_rate_ > 0
                         ? std::lerp(mean_write_rate_, rate, 1.0 / kAveragedReplyCount)
                         : rate;
  device_latency_ += ((status.device_latency_us * 1us) - device_latency_) / kAveragedReplyCount;
  disk_bytes_ = {grant ? grant->bytes * grant->holder_count : UINT64_MAX, disk_bytes_[0],
                 disk_bytes_[1]};
}

uint64_t RecentGrants::get_disk_bytes() const {
  const auto [low_bytes, high_bytes] = std::minmax(disk_bytes_[0], disk_bytes_[1]);
  return std::clamp(disk_bytes_[2], low_bytes, high_bytes);
}

bool RecentGrants::has_slow_disks() const {
  return get_disk_bytes() < kSlowDiskBytesMax;
}

void CreditAccount::set_grant(const std::optional<CreditGrant>& grant, TimePoint now) {
  grant_ = grant.value_or(CreditGrant{.bytes = UINT64_MAX});
  grant_expiry_time_ = grant ? now + CreditGrant::kLifetime : TimePoint::max();
}

uint64_t CreditAccount::get_available_bytes(uint64_t held_bytes, TimePoint now,
                                            uint64_t recent_disk_bytes,
                                            uint64_t link_used_bytes) const {
  if (now >= grant_expiry_time_) {
    return 0;
  }
  const bool is_current = now + (CreditGrant::kLifetime - kCurrentGrantAgeMax) < grant_expiry_time_;
  const uint64_t limit_bytes_max = is_current ? UINT64_MAX : recent_disk_bytes / get_holder_count();
  const uint64_t slow_grant_bytes_max = kSlowDiskBytesMax / get_holder_count();
  const uint64_t grant_bytes = std::min(grant_.bytes, limit_bytes_max);
  const uint64_t other_used_bytes = link_used_bytes - std::min(used_bytes_, link_used_bytes);
  const uint64_t limit_bytes = std::min(
      grant_bytes,
      estimate_thread_bytes(meter_, assumed_bytes_, get_holder_count(), other_used_bytes, now));
  if (grant_bytes >= slow_grant_bytes_max) {
    return get_share_bytes(limit_bytes, held_bytes);
  }
  // An entry goes to one column with the credit of several. A few entries exhaust a slow disk's
  // credit, so they do not spread evenly, and only a fraction of it adds to that of other disks.
  return get_share_bytes(std::max(limit_bytes - std::min(other_used_bytes, limit_bytes),
                                  limit_bytes * grant_bytes / slow_grant_bytes_max),
                         held_bytes);
}

uint64_t CreditAccount::get_available_bytes_while_absent(uint64_t held_bytes, TimePoint now) const {
  return get_share_bytes(std::max(get_limit_bytes(now), kAbsentDiskBytesMin / get_holder_count()),
                         held_bytes);
}

uint64_t CreditAccount::get_limit_bytes(TimePoint now) const {
  return std::min(grant_.bytes,
                  estimate_thread_bytes(meter_, assumed_bytes_, get_holder_count(), 0, now));
}

uint64_t CreditAccount::get_share_bytes(uint64_t limit_bytes, uint64_t held_bytes) const {
  const uint64_t held_bytes_max =
      kHeldToUnusedRatioMax * (limit_bytes - std::min(used_bytes_, limit_bytes));
  return (held_bytes_max - std::min(held_bytes, held_bytes_max)) / (kHeldToUnusedRatioMax + 1);
}

}  // namespace firn
