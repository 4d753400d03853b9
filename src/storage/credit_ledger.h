// Divides what one disk can store in time among the agent threads: kAssumedDiskBytes equally, for
// the start of a burst, and the rest in proportion to the bytes that each has lately stored.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/throughput_meter.h"
#include "rpc/storage_messages.h"
#include "runtime/task.h"

namespace firn::storage {

// An append can wait for five device operations even without a queue, which above this latency
// leaves too little of the age limit.
inline constexpr Duration kCreditedDeviceLatencyMax = 250ms;

class CreditLedger {
 public:
  // A disk has no credit until it has shown its rate.
  CreditLedger() { meter_.set_shown_bytes(0); }

  // Of the log entries. Cleaning, repair and reads lower it by delaying them.
  ThroughputMeter& get_meter() { return meter_; }
  // Counts `holder_id`, unless it is 0, for as long as a grant in the reply is valid.
  void renew_holder(uint64_t holder_id, TimePoint now);
  // Call it for each log entry that the disk has stored.
  void record_stored_entry(const AppendRequest& request, uint64_t bytes, Duration latency,
                           TimePoint now);
  bool has_holder(TimePoint now) const { return now < last_expiry_time_; }
  // Notified when has_holder() becomes true.
  Condition& get_holder_condition() { return holder_added_; }
  // `device_latency` is as in ReplicaStatus.
  CreditGrant get_grant(uint64_t holder_id, Duration device_latency, TimePoint now) const;
  // For DiskScheduler::set_window_limit(). A credited append waits up to three times for all bytes
  // in flight at the device: with its own write, and with those of two journal rounds.
  uint64_t get_window_limit(Duration device_latency, TimePoint now) const;
  // For DiskScheduler::set_burst_window(). It is 0 unless the credit rests on a measurement of the
  // idle device, which may have slowed down since.
  uint64_t get_burst_window(TimePoint now) const;

 private:
  struct Holder {
    TimePoint expiry_time;
    uint64_t recent_bytes = 0;  // Stored, and halved at each decay.
  };

  void decay_holders(TimePoint now);

  ThroughputMeter meter_;
  absl::flat_hash_map<uint64_t, Holder> holders_;
  uint64_t recent_bytes_ = 0;  // Of all holders.
  double rated_bytes_ = 0;     // Like `recent_bytes_`, of the entries with a write rate.
  double weighted_rate_sum_ = 0;
  TimePoint decay_time_;
  TimePoint credited_entry_time_ = TimePoint::min();  // When the latest one was stored.
  TimePoint suspension_end_time_ = TimePoint::min();  // Until then, every grant is 0.
  TimePoint last_expiry_time_ = TimePoint::min();
  Condition holder_added_;
};

}  // namespace firn::storage
