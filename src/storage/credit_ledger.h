// Divides what one disk can store in time equally among the agent threads that write to it.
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
  bool has_holder(TimePoint now) const { return now < last_expiry_time_; }
  // Notified when has_holder() becomes true.
  Condition& get_holder_condition() { return holder_added_; }
  // `device_latency` is as in ReplicaStatus.
  CreditGrant get_grant(Duration device_latency, TimePoint now) const;
  // For DiskScheduler::set_window_limit(). A credited append waits up to three times for all bytes
  // in flight at the device: with its own write, and with those of two journal rounds.
  uint64_t get_window_limit(Duration device_latency, TimePoint now) const;

 private:
  ThroughputMeter meter_;
  absl::flat_hash_map<uint64_t, TimePoint> expiry_times_;  // By holder.
  TimePoint next_cleanup_time_ = TimePoint::min();
  TimePoint last_expiry_time_ = TimePoint::min();
  Condition holder_added_;
};

}  // namespace firn::storage
