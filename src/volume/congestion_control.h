// Keeps the queues of overloaded servers short, and moves a volume's log away from the slowest.
// It has no effect while appends take less than 20 ms. journal/fleet-congestion.md has the figures.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace firn {

class CongestionControl {
 public:
  CongestionControl(uint32_t column_count, uint64_t undurable_bytes_max)
      : undurable_bytes_max_(undurable_bytes_max),
        avoidance_end_times_(column_count, TimePoint::min()) {}

  // The bytes of log entries that may be in flight. The others wait in the write buffer, where they
  // delay no other volume and can still go to whichever column is fast.
  uint64_t get_window_bytes(Duration typical_latency) const {
    if (typical_latency <= kUnlimitedLatencyMax) {
      return UINT64_MAX;
    }
    const double ratio = to_seconds(kUnlimitedLatencyMax) / to_seconds(typical_latency);
    return static_cast<uint64_t>(std::max(ratio * ratio, kWindowFractionMin) *
                                 static_cast<double>(undurable_bytes_max_));
  }

  // A column is avoided for a time in proportion to how much slower than typical it was.
  void record_latency(uint32_t index, Duration latency, Duration typical_latency, TimePoint now) {
    const Duration excess = latency - typical_latency - kIgnoredExcessLatency;
    if (excess > 0ns) {
      avoidance_end_times_[index] = now + std::min(kAvoidanceFactor * excess, kAvoidanceMax);
    }
  }

  // Returns 0 unless the column is avoided.
  Duration get_remaining_avoidance(uint32_t index, TimePoint now) const {
    return std::max(avoidance_end_times_[index], now) - now;
  }

 private:
  static constexpr Duration kUnlimitedLatencyMax = 50ms;
  static constexpr double kWindowFractionMin = 1.0 / 32;
  static constexpr Duration kIgnoredExcessLatency = 20ms;
  static constexpr int kAvoidanceFactor = 16;
  static constexpr Duration kAvoidanceMax = 10s;

  uint64_t undurable_bytes_max_;
  std::vector<TimePoint> avoidance_end_times_;  // By column.
};

}  // namespace firn
