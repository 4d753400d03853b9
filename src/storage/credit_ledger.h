// Divides what one disk can store in time equally among the agent threads that write to it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/throughput_meter.h"
#include "rpc/storage_messages.h"

namespace firn::storage {

class CreditLedger {
 public:
  // Of the log entries and the device checks. Cleaning, repair and reads lower it by delaying them.
  ThroughputMeter& get_meter() { return meter_; }
  // Counts `holder_id`, unless it is 0, for as long as a grant in the reply is valid.
  void renew_holder(uint64_t holder_id, TimePoint now);
  // `device_latency` is as in ReplicaStatus.
  CreditGrant get_grant(Duration device_latency, TimePoint now) const;

 private:
  ThroughputMeter meter_;
  absl::flat_hash_map<uint64_t, TimePoint> expiry_times_;  // By holder.
  TimePoint next_cleanup_time_ = TimePoint::min();
};

}  // namespace firn::storage
