#include "runtime/elapsed_time_counter.h"

#include <algorithm>

namespace firn {

ElapsedTimeCounter::ElapsedTimeCounter(Clock& clock, Options options)
    : clock_(clock), options_(options), sample_times_{clock.get_time()} {
  tasks_.spawn(sample_clock());
}

Duration ElapsedTimeCounter::get_elapsed_time(TimePoint start_time) const {
  Duration total = -options_.counted_interval_max;  // Makes up for an interval with a jump.
  for (size_t index = 1; index < sample_times_.size(); ++index) {
    const Duration interval = sample_times_[index] - std::max(sample_times_[index - 1], start_time);
    total += std::clamp(interval, Duration::zero(), options_.counted_interval_max);
  }
  return std::max(total, Duration::zero());
}

Task<> ElapsedTimeCounter::wait_until_elapsed(TimePoint start_time, Duration duration) {
  while (get_elapsed_time(start_time) < duration) {
    co_await sampled_.wait();
  }
}

Task<> ElapsedTimeCounter::sample_clock() {
  const auto sample_count_max =
      ((options_.elapsed_time_max + options_.counted_interval_max) / options_.sample_interval) + 2;
  while (true) {
    co_await clock_.sleep_until(sample_times_.back() + options_.sample_interval);
    sample_times_.push_back(clock_.get_time());
    if (std::ssize(sample_times_) > sample_count_max) {
      sample_times_.pop_front();
    }
    sampled_.notify_all();
  }
}

}  // namespace firn
