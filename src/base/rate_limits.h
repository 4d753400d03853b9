// The request and byte rates that a volume's clients may use.
#pragma once

#include <cstdint>

#include "base/codec.h"
#include "base/result.h"

namespace firn {

// Per second. 0 means no limit, or no burst.
struct RateLimit {
  uint64_t sustained_rate = 0;
  uint64_t burst_rate = 0;
  FIRN_FIELDS(sustained_rate, burst_rate)
  bool operator==(const RateLimit&) const = default;
};

struct RateLimits {
  RateLimit requests;
  RateLimit bytes;
  // How long a volume that has been idle may run at a burst rate.
  uint32_t burst_seconds = 10;
  FIRN_FIELDS(requests, bytes, burst_seconds)
  bool operator==(const RateLimits&) const = default;
};

Result<void> validate_rate_limits(const RateLimits& limits);

}  // namespace firn
