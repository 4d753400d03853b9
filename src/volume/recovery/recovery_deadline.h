// A timeout that does not end a recovery which makes progress.
#pragma once

#include "volume/store/volume_store.h"

namespace firn {

// Expires at the end of the first period of `timeout` in which `store.recovery_progress` is
// constant.
class RecoveryDeadline {
 public:
  RecoveryDeadline(const VolumeStore& store, Duration timeout) : store_(store), timeout_(timeout) {
    start_period();
  }

  TimePoint get_time() const { return end_time_; }
  // May start the next period.
  bool has_expired() {
    const TimePoint now = store_.environment.runtime.get_time();
    if (now >= end_time_ && store_.recovery_progress != initial_progress_) {
      start_period();
    }
    return now >= end_time_;
  }

 private:
  void start_period() {
    initial_progress_ = store_.recovery_progress;
    end_time_ = store_.environment.runtime.get_time() + timeout_;
  }

  const VolumeStore& store_;
  Duration timeout_;
  uint64_t initial_progress_ = 0;
  TimePoint end_time_;
};

}  // namespace firn
