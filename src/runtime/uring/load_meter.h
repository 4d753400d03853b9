// Measures how much of a processor an event loop needs for its work, including its jobs.
#pragma once

#include <utility>

#include "base/units.h"

namespace firn {

class LoadMeter {
 public:
  static constexpr Duration kInterval = 20ms;

  // Returns the processor time per elapsed time of the latest complete interval. An interval ends
  // at the first call after kInterval, and only that one calls `get_work_time`, which returns the
  // total processor time.
  template <typename GetWorkTime>
  double measure_load(TimePoint now, GetWorkTime get_work_time) {
    if (now - start_time_ >= kInterval) {
      const Duration work_time = get_work_time();
      load_ = to_seconds(work_time - std::exchange(start_work_time_, work_time)) /
              to_seconds(now - std::exchange(start_time_, now));
    }
    return load_;
  }

 private:
  TimePoint start_time_;
  Duration start_work_time_ = 0ns;
  double load_ = 0;
};

}  // namespace firn
