#include "volume/log/drain_meter.h"

#include <algorithm>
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
// Volumes behind one queue see the same delay, at which only equal rates meet all their targets.
constexpr double kTargetExtraBytes = 4e6;
// An excess backlog shrinks gradually, so that no write takes much longer than the others.
constexpr double kRateFractionMin = 0.8;
// Caches and queues absorb a few bytes faster than the disks store many.
constexpr double kExtrapolationFactorMax = 8;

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
  stored_byte_rate_.add_amount(payload_bytes, now);
  busy_time_rate_.add_amount(interval / 1ns, now);
  if (const std::optional<double> rate = measure_rate(start);
      rate || now - recent_rate_time_ > kRecentRateLifetime) {
    recent_rate_ = rate;
    recent_rate_time_ = now;
  }
}

uint64_t DrainMeter::estimate_storable_bytes(Duration time, TimePoint now, bool is_draining) const {
  const TimePoint estimate_time = is_draining ? event_time_ : now;
  const double byte_rate = stored_byte_rate_.get_rate(estimate_time);
  const double busy_fraction = busy_time_rate_.get_rate(estimate_time) / (1s / 1ns);
  return static_cast<uint64_t>(to_seconds(time) * byte_rate /
                               std::max(busy_fraction, 1 / kExtrapolationFactorMax));
}

std::optional<double> DrainMeter::measure_rate(const Reading& start) const {
  const Duration elapsed = reading_.drain_time - start.drain_time;
  if (elapsed < kMeasurementTimeMin) {
    return std::nullopt;
  }
  const auto stored_bytes = static_cast<double>(reading_.stored_bytes - start.stored_bytes);
  return std::max(stored_bytes / to_seconds(elapsed), kDrainRateMin);
}

double DrainMeter::get_write_rate_limit(const Reading& start, uint64_t backlog_bytes) const {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  const double drain_rate = measure_rate(start).value_or(recent_rate_.value_or(kUnlimited));
  const double target_bytes = (drain_rate * to_seconds(kTargetTime)) + kTargetExtraBytes;
  const double fill = static_cast<double>(backlog_bytes) / target_bytes;
  return 2 * fill <= 1 ? kUnlimited : drain_rate * std::max(1 / fill, kRateFractionMin);
}

}  // namespace firn
