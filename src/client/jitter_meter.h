// Measures the network's jitter on the path of the replies. The thread's appends travel the other
// way, so the queues that its windows limit are no part of the result.
#pragma once

#include <algorithm>
#include <array>

#include "client/latency_estimators.h"

namespace firn {

// The least recent difference between the receive time of a server's reply, and its send time on
// that server's clock. It consists of the offset of the clocks and the least delay.
class ClockOffset {
 public:
  // Returns by how much the delay of this reply exceeds the least recent one.
  Duration record_reply(Duration server_send_time, TimePoint now) {
    const Duration offset = now.time_since_epoch() - server_send_time;
    if (now >= period_end_time_) {
      const bool is_previous_recent = now - kPeriod < period_end_time_;
      least_offsets_ = {offset, is_previous_recent ? least_offsets_[0] : offset};
      period_end_time_ = now + kPeriod;
    }
    least_offsets_[0] = std::min(least_offsets_[0], offset);
    return offset - std::ranges::min(least_offsets_);
  }

 private:
  // Clocks that differ by 100 ppm drift by 2 ms in two periods.
  static constexpr Duration kPeriod = 10s;

  std::array<Duration, 2> least_offsets_{};  // Of the current period and the previous one.
  TimePoint period_end_time_ = TimePoint::min();
};

// Over the replies of all disks, so that one slow server does not count.
class JitterMeter {
 public:
  // `excess_delay` is a result of ClockOffset::record_reply().
  void record_reply(Duration excess_delay) {
    median_delay_.add_sample(std::clamp(excess_delay, kDelayMin / 2, kDelayMax));
  }
  // The latency that jitter adds to an append.
  Duration get_append_delay() const {
    return median_delay_.get_value() < kDelayMin ? 0ns : kHopCount * median_delay_.get_value();
  }

 private:
  // A busy thread receives its replies this late.
  static constexpr Duration kDelayMin = 5ms;
  static constexpr Duration kDelayMax = 60ms;
  // A relayed append crosses three links, and a repeated request a further one.
  static constexpr int kHopCount = 4;

  MedianEstimator median_delay_;
};

}  // namespace firn
