#include "agent/rate_limiter.h"

#include <algorithm>

namespace firn {
namespace {

// Requests that arrive together are not spread out, up to this much of a rate.
constexpr double kSmoothingSeconds = 0.1;
// Keeps the conversion to a Duration in range, whatever the stored limits are.
constexpr double kDelaySecondsMax = 3600;

}  // namespace

double RateLimiter::Bucket::get_level(double elapsed_seconds) const {
  return rate == 0 ? 0 : std::max(0.0, level - (rate * elapsed_seconds));
}

void RateLimiter::BucketPair::set_limit(const RateLimit& limit, uint32_t burst_seconds,
                                        double elapsed_seconds) {
  const auto set_bucket = [&](Bucket& bucket, double rate, double capacity) {
    const double level = bucket.get_level(elapsed_seconds);
    const bool is_unchanged = bucket.rate == rate && bucket.capacity == capacity;
    bucket = {rate, capacity, is_unchanged ? level : std::min(level, capacity)};
  };
  const auto sustained_rate = static_cast<double>(limit.sustained_rate);
  const double burst_rate = std::max(sustained_rate, static_cast<double>(limit.burst_rate));
  set_bucket(sustained, sustained_rate,
             (burst_rate * kSmoothingSeconds) + ((burst_rate - sustained_rate) * burst_seconds));
  set_bucket(burst, burst_rate, burst_rate * kSmoothingSeconds);
}

void RateLimiter::set_limits(const RateLimits& limits, TimePoint now) {
  const double elapsed_seconds = to_seconds(now - level_time_);
  requests_.set_limit(limits.requests, limits.burst_seconds, elapsed_seconds);
  bytes_.set_limit(limits.bytes, limits.burst_seconds, elapsed_seconds);
  level_time_ = now;
  is_limited_ = limits.requests.sustained_rate != 0 || limits.bytes.sustained_rate != 0;
}

Duration RateLimiter::get_delay(TimePoint now) const {
  const double elapsed_seconds = to_seconds(now - level_time_);
  double delay_seconds = 0;
  for (const Bucket* bucket :
       {&requests_.sustained, &requests_.burst, &bytes_.sustained, &bytes_.burst}) {
    if (const double excess = bucket->get_level(elapsed_seconds) - bucket->capacity; excess > 0) {
      delay_seconds = std::max(delay_seconds, excess / bucket->rate);
    }
  }
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(std::min(delay_seconds, kDelaySecondsMax)));
}

void RateLimiter::charge_request(uint64_t bytes, TimePoint now) {
  const double elapsed_seconds = to_seconds(now - level_time_);
  const auto charge = [elapsed_seconds](BucketPair& buckets, double amount) {
    buckets.sustained.level = buckets.sustained.get_level(elapsed_seconds) + amount;
    buckets.burst.level = buckets.burst.get_level(elapsed_seconds) + amount;
  };
  charge(requests_, 1);
  charge(bytes_, static_cast<double>(bytes));
  level_time_ = now;
}

}  // namespace firn
