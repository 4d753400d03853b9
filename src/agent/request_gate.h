// Holds the requests of a volume back until its rate limits permit them.
#pragma once

#include <optional>

#include "agent/rate_limiter.h"
#include "runtime/concurrency.h"

namespace firn {

class RequestGate {
 public:
  // The bytes that a request transfers. Empty for a request that no rate limit counts.
  using Cost = std::optional<uint64_t>;

  explicit RequestGate(Clock& clock) : clock_(clock) {}

  // Also applies to a request that waits.
  void set_limits(const RateLimits& limits);
  // Charges the request and returns true if it may start now. The caller keeps requests in order.
  bool try_admit(Cost cost);
  // Returns when the request is charged. One call at a time.
  Task<> admit(Cost cost);
  // The time for which a rate limit has held requests back.
  Duration get_throttled_time() const { return throttled_time_; }

 private:
  Clock& clock_;
  RateLimiter limiter_;
  Condition limits_changed_;
  Duration throttled_time_{};
};

}  // namespace firn
