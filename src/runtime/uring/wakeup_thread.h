// Moves the wake-ups of other threads and of guests off a saturated event loop. Each costs its
// caller 10 to 60 µs in a virtual machine. journal/wakeup-thread.md has the measurements.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"
#include "runtime/uring/mailbox.h"

namespace firn {

// Calls `wakeup`, which must not block, at once. If the calling thread delegates its wake-ups, its
// wake-up thread calls and destroys `wakeup` instead, within about 100 µs. The functions of one
// calling thread run one at a time, in the order of the calls, and before that thread has ended.
void run_wakeup(Mailbox::Function wakeup);

// The wake-up thread starts with the first delegated function. It checks for further ones on a
// timer, so that a hand-off needs no system call.
void set_wakeups_delegated(bool are_delegated);

// Bounds the share of time in which wake-ups wait for a wake-up thread that has no processor.
class WakeupDelayBudget {
 public:
  static constexpr Duration kDelayMin = 500us;
  static constexpr Duration kBurstDelay = 10ms;
  static constexpr int kShareDivisor = 20;

  // One step of the thread has taken `duration`, until `now`.
  void record_step(Duration duration, TimePoint now) {
    if (duration >= kDelayMin) {
      refill_time_ =
          std::max(refill_time_, now) + (kShareDivisor * std::min(duration, kBurstDelay));
    }
  }
  // Until then, the event loop runs its wake-ups itself.
  TimePoint get_resume_time() const { return refill_time_ - (kShareDivisor * kBurstDelay); }

 private:
  TimePoint refill_time_;
};

// Decides when an event loop delegates its wake-ups: after it has been busy without a pause.
class WakeupPolicy {
 public:
  static constexpr Duration kBusyDurationMin = 1ms;
  static constexpr Duration kDelegationDuration = 20ms;

  // The loop has had no task until `now`.
  void record_idle_time(TimePoint now) { idle_time_ = now; }
  // The loop has run tasks until `now`.
  void record_busy_time(TimePoint now) {
    if (now >= idle_time_.value_or(now) + kBusyDurationMin) {
      delegation_end_time_ = now + kDelegationDuration;
    }
  }
  bool should_delegate(TimePoint now) const { return now < delegation_end_time_; }

 private:
  std::optional<TimePoint> idle_time_;
  TimePoint delegation_end_time_ = TimePoint::min();
};

}  // namespace firn
