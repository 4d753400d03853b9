// Waits until the lease of a fenced writer has expired, also if this host's clock jumps forward.
#pragma once

#include <deque>

#include "runtime/concurrency.h"

namespace firn {

// Samples the clock from its construction on, which must precede the fence. A long interval between
// two samples counts only in part, because it may be a jump in which no time passed on other hosts.
class LeaseWait {
 public:
  explicit LeaseWait(Clock& clock);

  Task<> wait_until_expired(TimePoint fence_time);

 private:
  Task<> sample_clock();
  Duration count_time_since(TimePoint start_time) const;

  Clock& clock_;
  std::deque<TimePoint> sample_times_;
  Condition sampled_;
  TaskScope tasks_;
};

}  // namespace firn
