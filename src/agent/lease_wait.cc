#include "agent/lease_wait.h"

#include <algorithm>

#include "volume/common/volume_options.h"

namespace firn {
namespace {

constexpr Duration kSampleInterval = 20ms;
constexpr Duration kCountedIntervalMax = 50ms;
// The last term makes up for the interval that contains a jump.
constexpr Duration kWaitDuration = kLeaseDuration + kLeaseMargin + kCountedIntervalMax;
constexpr size_t kSampleCountMax = (kWaitDuration / kSampleInterval) + 2;

}  // namespace

LeaseWait::LeaseWait(Clock& clock) : clock_(clock), sample_times_{clock.get_time()} {
  tasks_.spawn(sample_clock());
}

Task<> LeaseWait::wait_until_expired(TimePoint fence_time) {
  while (count_time_since(fence_time) < kWaitDuration) {
    co_await sampled_.wait();
  }
}

Task<> LeaseWait::sample_clock() {
  while (true) {
    co_await clock_.sleep_until(sample_times_.back() + kSampleInterval);
    sample_times_.push_back(clock_.get_time());
    if (sample_times_.size() > kSampleCountMax) {
      sample_times_.pop_front();
    }
    sampled_.notify_all();
  }
}

Duration LeaseWait::count_time_since(TimePoint start_time) const {
  Duration total{};
  for (size_t index = 1; index < sample_times_.size(); ++index) {
    const Duration interval = sample_times_[index] - std::max(sample_times_[index - 1], start_time);
    total += std::clamp(interval, Duration::zero(), kCountedIntervalMax);
  }
  return total;
}

}  // namespace firn
