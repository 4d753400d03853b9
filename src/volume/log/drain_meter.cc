#include "volume/log/drain_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace firn {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();
constexpr Duration kDecayTime = 500ms;
constexpr Duration kMeasurementLifetime = 1s;
constexpr Duration kQueueTimeMin = 10ms;
// An append can wait for this many device operations without a queue of appends.
constexpr int kBaseLatencyFactor = 8;
// A volume's window holds this time of its share, and its backlog settles at half of that. It is
// below kCreditHorizon, because a write that waits for credit pauses until an entry is stored.
constexpr Duration kWindowTime = 600ms;
constexpr Duration kTargetQueueTime = kWindowTime / 2;
// Of its share of the thread's credit, a window leaves the rest for padding and stored entries.
constexpr double kLinkFractionMax = 0.8;
// A light volume has shown no rate, and may use this much if its thread has twice the credit.
constexpr double kBurstBytes = 2 * kMiB;
// An excess backlog shrinks gradually, so that no write takes twice as long as the others.
constexpr double kRateFractionMin = 0.6;
constexpr double kWriteRateMin = 16e3;
// One small entry on an idle disk shows no write rate.
constexpr Duration kRatedTimeMin = 30ms;
// After this many recent bytes without a queue, an interval without a stored entry is a stall. It
// says nothing about the capacity, and counts at most as kStallIntervalMax.
constexpr double kStreamingBytesMin = 16e6;
constexpr Duration kStallIntervalMax = 20ms;
// If the first entry after an empty log is faster than the peak latency by this factor, the peak
// was a stall, or its queue has drained.
constexpr int kObsoletePeakFactor = 4;

}  // namespace

bool DrainMeter::is_streaming(TimePoint now) const {
  return stored_bytes_ >= kStreamingBytesMin && now - stored_time_ < kMeasurementLifetime;
}

void DrainMeter::record_stored_entry(uint64_t payload_bytes, Duration latency, TimePoint now) {
  const double weight = std::exp(-to_seconds(now - stored_time_) / to_seconds(kDecayTime));
  Duration interval = now - event_time_;
  if (is_streaming(now) && peak_latency_ < kQueueTimeMin) {
    interval = std::min(interval, kStallIntervalMax);
  }
  const bool follows_empty_log = event_time_ > stored_time_;
  if (follows_empty_log && kObsoletePeakFactor * latency < peak_latency_) {
    peak_latency_ = latency;
  }
  stored_bytes_ = (stored_bytes_ * weight) + static_cast<double>(payload_bytes);
  busy_seconds_ = (busy_seconds_ * weight) + to_seconds(interval);
  peak_latency_ = latency + std::chrono::duration_cast<Duration>(
                                std::max(peak_latency_ - latency, 0ns) * weight);
  stored_time_ = event_time_ = now;
}

// The wait for the first entry counts, or one volume could take all credit at the onset of an
// overload.
Duration DrainMeter::get_queue_latency(bool has_entry_in_flight, TimePoint now) const {
  const Duration wait_time = has_entry_in_flight && !is_streaming(now) ? now - event_time_ : 0ns;
  const Duration latency =
      std::max(wait_time, now - stored_time_ < kMeasurementLifetime ? peak_latency_ : 0ns);
  return latency >= kQueueTimeMin ? latency : 0ns;
}

double DrainMeter::get_write_rate() const {
  return stored_bytes_ / std::max(busy_seconds_, to_seconds(kRatedTimeMin));
}

// At the target queue time, the free part of the window is spread over that time. With a shorter
// queue it is spread over much less, so that a burst below the capacity is not delayed.
double DrainMeter::get_write_rate_limit(const Sharing& sharing, uint64_t backlog_bytes,
                                        Duration latency) const {
  const Duration base_latency = kBaseLatencyFactor * sharing.device_latency;
  if (latency - base_latency < kQueueTimeMin) {
    return kUnlimited;
  }
  // Its own rate lets a volume use what others cannot, and the mean makes the rates converge.
  double share_rate = busy_seconds_ > 0 ? stored_bytes_ / busy_seconds_ : kUnlimited;
  if (busy_seconds_ > 0 && sharing.mean_write_rate > 0) {
    share_rate = std::midpoint(share_rate, sharing.mean_write_rate);
  }
  // The other writers of the disks may have faster links.
  const auto link_bytes = static_cast<double>(sharing.link_share_bytes);
  if (link_bytes > 0) {
    share_rate = std::min(share_rate, kLinkFractionMax * link_bytes / to_seconds(kWindowTime));
  }
  const double window_seconds = to_seconds(kWindowTime + base_latency);
  const double window_bytes =
      std::max(share_rate * window_seconds, std::min(kBurstBytes, link_bytes / 2));
  const double queue_fraction =
      std::min(to_seconds(latency - base_latency) / to_seconds(kTargetQueueTime), 1.0);
  const double spread_seconds = to_seconds(kTargetQueueTime) * queue_fraction * queue_fraction;
  const double free_bytes = window_bytes - static_cast<double>(backlog_bytes);
  return std::max({free_bytes / spread_seconds, kRateFractionMin * window_bytes / window_seconds,
                   kWriteRateMin});
}

}  // namespace firn
