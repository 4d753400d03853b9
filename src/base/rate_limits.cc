#include "base/rate_limits.h"

namespace firn {
namespace {

constexpr uint32_t kBurstSecondsMax = 86'400;
// At this rate the largest request delays the next one by 32 s. A lower one is probably a rate
// without its unit, and would make a guest's requests time out.
constexpr uint64_t kBytesPerSecondMin = 1'000'000;

Result<void> validate_burst_rate(std::string_view name, const RateLimit& limit) {
  if (limit.burst_rate != 0 &&
      (limit.sustained_rate == 0 || limit.burst_rate < limit.sustained_rate)) {
    return make_error(ErrorCode::InvalidArgument,
                      "{0}_burst={1} requires a {0}_limit from 1 to {1}, but {0}_limit={2}; change "
                      "both, or set the burst to 0",
                      name, limit.burst_rate, limit.sustained_rate);
  }
  return {};
}

}  // namespace

Result<void> validate_rate_limits(const RateLimits& limits) {
  if (limits.bytes.sustained_rate != 0 && limits.bytes.sustained_rate < kBytesPerSecondMin) {
    return make_error(ErrorCode::InvalidArgument,
                      "bandwidth_limit={} is below {} bytes per second; add a unit, such as 200MB, "
                      "or use 0 for no limit",
                      limits.bytes.sustained_rate, kBytesPerSecondMin);
  }
  if (limits.burst_seconds == 0 || limits.burst_seconds > kBurstSecondsMax) {
    return make_error(ErrorCode::InvalidArgument, "burst_seconds={} is not between 1 and {}",
                      limits.burst_seconds, kBurstSecondsMax);
  }
  FIRN_RETURN_IF_ERROR(validate_burst_rate("iops", limits.requests));
  return validate_burst_rate("bandwidth", limits.bytes);
}

}  // namespace firn
