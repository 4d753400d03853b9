// Measures lower bounds of the time that has passed on other hosts, also if this host's clock jumps
// forward.
#pragma once

#include <deque>

#include "runtime/concurrency.h"

namespace firn {

// Samples the clock from its construction on. A long interval between two samples counts only in
// part, because it may be a jump in which no time passed on other hosts.
class ElapsedTimeCounter {
 public:
  struct Options {
    Duration sample_interval;
    Duration counted_interval_max;
    Duration elapsed_time_max;  // Results beyond it may be too low by any amount.
  };

  ElapsedTimeCounter(Clock& clock, Options options);

  // As of the latest sample. The time before the construction does not count.
  Duration get_elapsed_time(TimePoint start_time) const;
  // `duration` is at most `elapsed_time_max`.
  Task<> wait_until_elapsed(TimePoint start_time, Duration duration);

 private:
  Task<> sample_clock();

  Clock& clock_;
  Options options_;
  std::deque<TimePoint> sample_times_;
  Condition sampled_;
  TaskScope tasks_;
};

}  // namespace firn
