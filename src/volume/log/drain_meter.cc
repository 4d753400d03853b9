#include "volume/log/drain_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace firn {
namespace {

constexpr Duration kMeasurementTimeMin = 40ms;
// A longer interval between stored entries at the start of a backlog is a stall, which says nothing
// about the capacity after it. Later ones count in full, because slow disks complete in batches.
constexpr Duration kIntervalMax = kMeasurementTimeMin / 2;
constexpr Duration kRecentRateLifetime = 500ms;
constexpr double kDrainRateMin = 2e6;
constexpr Duration kTargetTime = 200ms;
// With a shorter backlog, the guest or the credit may have limited the rate, which is then only a
// lower bound of the capacity.
constexpr Duration kSaturatedTimeMin = kTargetTime / 2;
// Volumes behind one queue see the same delay, at which only equal rates meet all their targets.
constexpr double kTargetExtraBytes = 3e6;
// Below this rate the extra bytes shrink, so that the backlog stays within the credit.
constexpr double kFullExtraBytesRateMin = 10e6;
// An excess backlog shrinks gradually, so that no write takes much longer than the others.
constexpr double kRateFractionMin = 0.8;

}  // namespace

void DrainMeter::start_draining(TimePoint now) {
  event_time_ = now;
  if (now - recent_rate_time_ > kRecentRateLifetime) {
    recent_rate_.reset();
  }
}

void DrainMeter::record_stored_entry(const Reading& start, uint64_t payload_bytes, TimePoint now) {
  const Duration interval = now - event_time_;
  const bool has_backlog = reading_.drain_time - start.drain_time >= kIntervalMax;
  event_time_ = now;
  reading_.drain_time += has_backlog ? interval : std::min(interval, kIntervalMax);
  reading_.stored_bytes += payload_bytes;
  const std::optional<double> rate = measure_rate(start);
  if (reading_.drain_time - start.drain_time >= kSaturatedTimeMin) {
    recent_rate_ = rate;
    recent_rate_time_ = now;
  } else if (now - recent_rate_time_ > kRecentRateLifetime) {
    recent_rate_.reset();
  } else if (rate && recent_rate_) {
    recent_rate_ = std::max(*rate, *recent_rate_);
    recent_rate_time_ = now;
  }
}

std::optional<double> DrainMeter::measure_rate(const Reading& start) const {
  const Duration elapsed = reading_.drain_time - start.drain_time;
  if (elapsed < kMeasurementTimeMin) {
    return std::nullopt;
  }
  const auto stored_bytes = static_cast<double>(reading_.stored_bytes - start.stored_bytes);
  return std::max(stored_bytes / to_seconds(elapsed), kDrainRateMin);
}

// The next entry of a backlog may wait long behind those of other volumes. That interval will count
// in full, so the first measurement does not wait for its end.
std::optional<double> DrainMeter::measure_first_rate(const Reading& start, TimePoint now) const {
  const Duration elapsed = reading_.drain_time - start.drain_time;
  if (elapsed < kIntervalMax || elapsed + (now - event_time_) < kMeasurementTimeMin) {
    return std::nullopt;
  }
  return measure_rate({start.stored_bytes, reading_.drain_time - kMeasurementTimeMin});
}

double DrainMeter::get_write_rate_limit(const Reading& start, uint64_t backlog_bytes,
                                        TimePoint now) const {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  const double drain_rate = measure_rate(start).value_or(
      recent_rate_.value_or(measure_first_rate(start, now).value_or(kUnlimited)));
  const double extra_bytes =
      kTargetExtraBytes * std::sqrt(std::min(drain_rate / kFullExtraBytesRateMin, 1.0));
  const double target_bytes = (drain_rate * to_seconds(kTargetTime)) + extra_bytes;
  const double fill = static_cast<double>(backlog_bytes) / target_bytes;
  return 2 * fill <= 1 ? kUnlimited : drain_rate * std::max(1 / fill, kRateFractionMin);
}

}  // namespace firn
