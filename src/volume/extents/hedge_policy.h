// Decides how long a read waits before it is also sent to another member. The delays of a busy
// server or disk are independent between members, so this cuts the tail for at most about 6% more
// requests, also when all members are slow.
// journal/neighbours.md has the measurements.
#pragma once

#include <algorithm>

#include "client/latency_estimators.h"

namespace firn {

class HedgePolicy {
 public:
  // While latencies are close to their median, no read is hedged.
  Duration get_delay() const { return std::max(2 * median_.get_value(), tail_.get_value()); }
  Duration get_median() const { return median_.get_value(); }

  void record_latency(Duration latency) {
    median_.add_sample(latency);
    tail_.add_sample(latency);
  }

 private:
  MedianEstimator median_{2ms};
  QuantileEstimator<8, 128> tail_{2ms};
};

// Bounds the bytes that a heavy load hedges before the redirect deadline.
class HedgeBudget {
 public:
  void record_read(uint64_t bytes) {
    spent_bytes_ -= std::min(spent_bytes_, bytes / kReadBytesPerHedgedByte);
  }

  // Charges for a hedge. Returns false, and charges nothing, if the budget does not cover it.
  bool try_hedge(uint64_t bytes) {
    const bool is_covered = spent_bytes_ + bytes <= kBurstBytes;
    spent_bytes_ += is_covered ? bytes : 0;
    return is_covered;
  }

 private:
  static constexpr uint64_t kReadBytesPerHedgedByte = 32;
  // Covers the small reads of a deep queue that all wait for one paused server.
  static constexpr uint64_t kBurstBytes = 2 * kMiB;

  uint64_t spent_bytes_ = 0;
};

}  // namespace firn
