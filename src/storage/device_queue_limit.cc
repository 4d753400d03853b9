#include "storage/device_queue_limit.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr Duration kTargetLatency = 10ms;
constexpr uint64_t kLimitBytesMin = 128 * kKiB;
// A device may absorb a few bytes much faster than many.
constexpr double kGrowthFactorMax = 4;
// Latency that no queue causes must not limit a device to less than this, in bytes per second.
constexpr double kRateMin = 200e6;
// Behind so few bytes, an operation this slow shows a higher latency of the device, up to a second
// before its least latency does.
constexpr uint64_t kShortQueueBytesMax = 2 * kLimitBytesMin;
constexpr Duration kShortQueueLatencyMax = 100ms;

uint64_t get_bytes_at_minimum_rate(Duration latency) {
  return static_cast<uint64_t>(kRateMin * to_seconds(latency));
}

}  // namespace

void DeviceQueueLimit::record_operation(uint64_t queued_bytes, Duration latency) {
  const double factor = to_seconds(kTargetLatency) / to_seconds(std::max<Duration>(latency, 1us));
  const auto estimate_bytes =
      static_cast<uint64_t>(static_cast<double>(queued_bytes) * std::min(factor, kGrowthFactorMax));
  if (queued_bytes <= kShortQueueBytesMax && latency > kShortQueueLatencyMax) {
    limit_bytes_ = get_bytes_at_minimum_rate(latency);
  } else if (latency > kTargetLatency) {
    limit_bytes_ = std::min(limit_bytes_, estimate_bytes);
  } else {
    limit_bytes_ = std::max(limit_bytes_, estimate_bytes);
  }
}

uint64_t DeviceQueueLimit::get_limit_bytes(Duration least_latency) const {
  return std::max({limit_bytes_, kLimitBytesMin, get_bytes_at_minimum_rate(least_latency)});
}

}  // namespace firn::storage
