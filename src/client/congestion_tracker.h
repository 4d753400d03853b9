// The load of the cluster as all volumes of one thread see it. A volume with few requests has too
// few samples of its own to tell general congestion from a slow disk.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/units.h"
#include "rpc/rpc_client.h"

namespace firn {

// Approaches the median of its samples in steps of 6%.
class LatencyMedian {
 public:
  Duration get_value() const { return value_; }
  void add_sample(Duration latency) {
    const Duration step = value_ / 16;
    value_ += latency > value_ ? step + 1us : -step;
  }

 private:
  Duration value_ = 1ms;
};

// Allows a burst of `bytes_max`, and then repeated copies of 5% of the bytes sent.
class RedirectBudget {
 public:
  explicit RedirectBudget(uint64_t bytes_max) : bytes_max_(bytes_max), bytes_(bytes_max) {}

  bool covers(uint64_t size) const { return bytes_ >= std::min(size, bytes_max_); }
  void record_copy(uint64_t size, bool is_redirect) {
    bytes_ = is_redirect ? bytes_ - std::min(size, bytes_)
                         : std::min(bytes_ + (size / kShareDivisor), bytes_max_);
  }

 private:
  static constexpr uint64_t kShareDivisor = 20;

  uint64_t bytes_max_;
  uint64_t bytes_;
};

class CongestionTracker {
 public:
  // Takes the latency of one disk's reply to an append or a read.
  void add_sample(RpcLane lane, Duration latency, TimePoint now) {
    Lane& state = lanes_[std::to_underlying(lane)];
    if (now >= std::exchange(state.expiry_time, now + kSampleLifetime)) {
      state.median = {};
    }
    state.median.add_sample(latency);
  }

  // Returns 0 without a recent sample.
  Duration get_latency(RpcLane lane, TimePoint now) const {
    const Lane& state = lanes_[std::to_underlying(lane)];
    return now < state.expiry_time ? state.median.get_value() : 0ns;
  }

  // Applies only while the latency is high.
  RedirectBudget& get_redirect_budget() { return redirect_budget_; }

 private:
  static constexpr Duration kSampleLifetime = 1s;
  static constexpr uint64_t kRedirectBurstBytes = 4 * kMiB;

  struct Lane {
    LatencyMedian median;
    TimePoint expiry_time = TimePoint::min();
  };

  std::array<Lane, 2> lanes_;
  RedirectBudget redirect_budget_{kRedirectBurstBytes};
};

}  // namespace firn
