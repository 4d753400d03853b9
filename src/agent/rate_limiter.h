// Enforces the RateLimits of one volume with leaky buckets.
#pragma once

#include "base/rate_limits.h"
#include "base/units.h"

namespace firn {

// A request may start while no bucket is above its capacity. It is charged in full, so a request
// that is larger than a bucket starts too, and delays the following ones.
class RateLimiter {
 public:
  // Keeps what was charged, up to the new capacities.
  void set_limits(const RateLimits& limits, TimePoint now);
  bool is_limited() const { return is_limited_; }
  // Returns the time until the next request may start.
  Duration get_delay(TimePoint now) const;
  void charge_request(uint64_t bytes, TimePoint now);

 private:
  struct Bucket {
    double get_level(double elapsed_seconds) const;
    double rate = 0;  // 0 disables the bucket.
    double capacity = 0;
    double level = 0;  // At `level_time_`.
  };
  struct BucketPair {
    void set_limit(const RateLimit& limit, uint32_t burst_seconds, double elapsed_seconds);
    Bucket sustained;
    Bucket burst;
  };

  BucketPair requests_;
  BucketPair bytes_;
  TimePoint level_time_;
  bool is_limited_ = false;
};

}  // namespace firn
