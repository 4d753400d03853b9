// The credit of one agent thread at one disk, or at its own link: the bytes that its volumes may
// together have acknowledged and not yet stored there.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "client/throughput_meter.h"
#include "rpc/storage_messages.h"

namespace firn {

// What the link of a thread is assumed to carry within kCreditHorizon, in payload bytes. Only
// stored entries raise its credit, so this bounds a burst whose disks have just slowed down.
inline constexpr uint64_t kAssumedLinkBytes = 1 * kMiB;

// The latest grants that the disks of one volume have sent. An idle volume hears from one column
// per second, and these grants show whether the older ones of the other columns still hold.
class RecentGrants {
 public:
  void record_status(const ReplicaStatus& status);
  // For all holders of a disk. The median, so that one slow disk does not limit the others.
  uint64_t get_disk_bytes() const;
  // Whether most disks have less than the credit of an idle, fast one.
  bool has_slow_disks() const;
  // Moving averages of the fields of CreditGrant and ReplicaStatus.
  double get_mean_write_rate() const { return mean_write_rate_; }
  Duration get_device_latency() const { return device_latency_; }

 private:
  std::array<uint64_t, 3> disk_bytes_{UINT64_MAX, UINT64_MAX, UINT64_MAX};  // Newest first.
  double mean_write_rate_ = 0;
  Duration device_latency_{};
};

class CreditAccount {
 public:
  explicit CreditAccount(uint64_t assumed_bytes) : assumed_bytes_(assumed_bytes) {}

  // An empty `grant` is from a server that grants no credit, and leaves the meter as the limit.
  void set_grant(const std::optional<CreditGrant>& grant, TimePoint now);
  uint32_t get_holder_count() const { return std::max(grant_.holder_count, 1U); }
  uint64_t get_grant_bytes() const { return grant_.bytes; }
  // Of this thread's log entries. It includes the network, which the disk's grant does not.
  ThroughputMeter& get_meter() { return meter_; }

  // The bytes that a volume may add to its `held_bytes`. A part of the unused credit always remains
  // for volumes that hold less. An old grant is limited to a share of `recent_disk_bytes`.
  // `link_used_bytes` is the thread's credit from all disks, which limits that of a slow one.
  uint64_t get_available_bytes(uint64_t held_bytes, TimePoint now,
                               uint64_t recent_disk_bytes = UINT64_MAX,
                               uint64_t link_used_bytes = 0) const;
  // Likewise for a disk that gets no requests. Nothing can refresh its credit, so the last known
  // amount does not expire, and has a minimum.
  uint64_t get_available_bytes_while_absent(uint64_t held_bytes, TimePoint now) const;
  uint64_t get_limit_bytes(TimePoint now) const;
  uint64_t get_used_bytes() const { return used_bytes_; }
  void acquire(uint64_t bytes) { used_bytes_ += bytes; }
  void release(uint64_t bytes) { used_bytes_ -= bytes; }

 private:
  uint64_t get_share_bytes(uint64_t limit_bytes, uint64_t held_bytes) const;

  uint64_t assumed_bytes_;
  CreditGrant grant_{.bytes = UINT64_MAX};
  TimePoint grant_expiry_time_ = TimePoint::max();
  ThroughputMeter meter_;
  uint64_t used_bytes_ = 0;  // May exceed a limit that has fallen.
};

}  // namespace firn
