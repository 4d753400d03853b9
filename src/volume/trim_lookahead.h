// Lets a guest free its own space although one of its writes waits for space. No operation passes
// another. Instead, the waiting operations up to a trim are admitted as overwrites, if together
// they add no data and the disks have reserved the space that they take until the trim.
#pragma once

#include "volume/columns/space_reserver.h"
#include "volume/growth_meter.h"

namespace firn {

class TrimLookahead {
 public:
  TrimLookahead(Clock& clock, IntrusiveList<WaitingOperation>& waiters, GrowthMeter& meter,
                SpaceReserver& reserver, WorkQueue& work)
      : clock_(clock), waiters_(waiters), meter_(meter), reserver_(reserver), work_(work) {}

  // Call it for as long as the first operation waits for space. Sets WaitingOperation::is_prepaid.
  Task<> prepay_operations();
  // Call it when an operation ends without entering the log.
  void record_cancellation(uint64_t operation_index);

 private:
  // The operations before `end_index`.
  struct Prefix {
    uint64_t end_index = 0;
    uint64_t peak_bytes = 0;  // The most space that they take at any time.
  };

  // Returns the shortest prefix that ends with a trim, and frees `unpaid_bytes_`.
  Task<std::optional<Prefix>> find_prefix();

  Clock& clock_;
  IntrusiveList<WaitingOperation>& waiters_;
  GrowthMeter& meter_;
  SpaceReserver& reserver_;
  WorkQueue& work_;
  std::optional<Prefix> candidate_;  // Awaits its reservation.
  TimePoint scan_time_ = TimePoint::min();
  uint64_t scanned_end_index_ = 0;
  uint64_t cancellation_count_ = 0;
  uint64_t prepaid_end_index_ = 0;
  uint64_t prepaid_bytes_ = 0;  // What `unpaid_bytes_` becomes unless all of those are logged.
  uint64_t unpaid_bytes_ = 0;   // May have been added for trims that were then cancelled.
};

}  // namespace firn
