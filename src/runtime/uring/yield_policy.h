// Decides when a polling event loop offers its processor to other threads. The scheduler often
// queues a thread that the loop has woken on that processor, and the loop then polls for that very
// thread. But a yield to any other thread can stop the loop for a whole time slice of several
// milliseconds. journal/wakeup-thread.md has the measurements.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace firn {

class YieldPolicy {
 public:
  // The loop has run out of tasks at `now`.
  void start_wait(TimePoint now) {
    is_eager_ = eager_wait_count_ > 0;
    eager_wait_count_ -= is_eager_ ? 1 : 0;
    wait_start_time_ = now;
  }

  bool should_yield(TimePoint now) const {
    return now >= suspension_end_time_ && (is_eager_ || now >= wait_start_time_ + kYieldDelay);
  }

  // A yield has ended at `now`.
  void record_yield(Duration duration, TimePoint now) {
    if (duration >= kLongSwitchDurationMin) {
      suspension_end_time_ = now + (kSuspensionFactor * std::min(duration, kTimeSliceMax));
      eager_wait_count_ = 0;
    } else if (duration >= kSwitchDurationMin) {
      eager_wait_count_ = kEagerWaitCount;
    }
  }

 private:
  // A client that runs on another processor mostly sends its next request within this time.
  static constexpr Duration kYieldDelay = 100us;
  // Another thread has run. This many further waits then yield from their start.
  static constexpr Duration kSwitchDurationMin = 5us;
  static constexpr int kEagerWaitCount = 64;
  // That thread did more than answer the loop. Such yields get at most a thousandth of the time.
  static constexpr Duration kLongSwitchDurationMin = 1ms;
  static constexpr Duration kTimeSliceMax = 5ms;
  static constexpr int kSuspensionFactor = 1000;

  int eager_wait_count_ = kEagerWaitCount;
  bool is_eager_ = true;
  TimePoint wait_start_time_;
  TimePoint suspension_end_time_ = TimePoint::min();
};

}  // namespace firn
