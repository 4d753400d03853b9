// Tells whether a socket's byte rate justifies a thread that polls it.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace firn {

// Received bytes add credit and time consumes it. The two balance at 500 MB/s.
class RateCredit {
 public:
  // The credit starts at `initial` and never exceeds `limit`.
  RateCredit(Duration initial, Duration limit)
      : limit_(limit), end_time_(std::chrono::steady_clock::now() + initial) {}

  // Returns the remaining credit, which is at least 0.
  Duration add_bytes(size_t size) {
    const auto now = std::chrono::steady_clock::now();
    const Duration credit =
        std::min(std::max(end_time_ - now, 0ns) + (static_cast<int64_t>(size) * 2ns), limit_);
    end_time_ = now + credit;
    return credit;
  }

 private:
  Duration limit_;
  std::chrono::steady_clock::time_point end_time_;
};

}  // namespace firn
