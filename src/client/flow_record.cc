#include "client/flow_record.h"

namespace firn {
namespace {

// A quarter of the backlog that admission allows. The rest waits in the agent for whichever disk is
// ready first.
constexpr Duration kTargetQueueTime = 50ms;
// Latency that no queue causes must not limit the rate, and the first append of an extent
// takes more than three times as long as the fastest.
constexpr int kBaseLatencyFactor = 4;
constexpr Duration kStatisticsPeriod = 500ms;
// Per volume. Threads that share a disk see one latency, at which only equal rates of their volumes
// satisfy all their windows.
constexpr uint64_t kWindowExtraBytes = 256 * kKiB;
// Bounds the memory that one unresponsive disk can pin, on both sides of the connection.
constexpr uint64_t kCapacityBytes = 16 * kMiB;
// Volumes whose rates differ by less compete freely.
constexpr double kClaimRateFraction = 0.8;
constexpr Duration kRefusalLifetime = 10s;
// A volume that avoids a slow disk spends 1/64 of its time on measuring it again.
constexpr int kLatencyLifetimeFactor = 64;
constexpr Duration kLatencyLifetimeMax = 10s;
constexpr Duration kPeakLifetime = 1s;
constexpr int kOutlierFactor = 3;
constexpr Duration kSlowLatencyMargin = 1ms;
constexpr Duration kStallTimeoutMax = 1s;
// Ten times the target of a queue.
constexpr Duration kAppendReleaseDelay = 500ms;
// Covers all that a volume at its peak rate sends until a stall is detected.
constexpr uint64_t kRedirectBurstBytes = 32 * kMiB;
constexpr uint64_t kFirstCopyBytesPerRedirectedByte = 20;

}  // namespace

Duration get_target_latency(Duration device_latency) {
  return kTargetQueueTime + (kBaseLatencyFactor * device_latency);
}

void FlowRecord::begin_request(Request& request, uint64_t append_bytes, TimePoint now) {
  append_bytes_ += append_bytes;
  if (append_bytes != 0) {
    claim_expiry_time_ = TimePoint::min();
  }
  request.send_time = now;
  request.append_bytes = append_bytes;
  request.queued_bytes = append_bytes_;
  request.earlier_silence = get_silence(now);
  if (requests_.empty()) {
    busy_start_time_ = now;
  }
  requests_.push_back(request);
  oldest_send_time_ = requests_.front().send_time;
}

void FlowRecord::end_request(Request& request, TimePoint now) {
  if (now - request.send_time >= peak_latency_ || now >= peak_expiry_time_) {
    peak_latency_ = now - request.send_time;
    peak_expiry_time_ = now + kPeakLifetime;
  }
  if (&request == &requests_.front()) {
    progress_time_ = now;
  }
  request.unlink();
  if (requests_.empty()) {
    busy_time_ += now - busy_start_time_;
  }
  oldest_send_time_ = requests_.empty() ? TimePoint::max() : requests_.front().send_time;
  append_bytes_ -= request.append_bytes;
}

void FlowRecord::record_synced_append(const Request& request, Duration target_latency,
                                      TimePoint now, uint32_t volume_count) {
  const Duration latency = std::max<Duration>(now - request.send_time, 1us);
  // By Little's law, this many bytes in flight have the target latency.
  const auto estimate_window = [&](uint64_t queued_bytes, Duration elapsed) {
    return (queued_bytes * (target_latency / 1us) / (elapsed / 1us)) +
           (kWindowExtraBytes * volume_count);
  };
  if (latency > target_latency) {
    // An append can be slow without a queue before it, which says little about the rate.
    window_bytes_ = std::min(
        window_bytes_, estimate_window(std::max(request.queued_bytes, append_bytes_), latency));
  } else {
    // The sender may have been the limit, so the estimate is only a lower bound. One sync completes
    // many appends, on which the disk has worked since its previous reply.
    window_bytes_ = std::max(
        window_bytes_, estimate_window(request.queued_bytes, latency + request.earlier_silence));
  }
  // One sample per round trip, so that the requests behind one stall count once.
  if (request.send_time >= latency_sample_time_) {
    latency_sample_time_ = now;
    latency_.add_sample(latency);
    latency_expiry_time_ =
        now + std::min(kLatencyLifetimeFactor * latency_.get_value(), kLatencyLifetimeMax);
  }
}

// A refused append abandons its extent, so retrying at full concurrency would fill an overloaded
// disk with empty slots.
void FlowRecord::record_refused_append(const Request& request, TimePoint now) {
  const uint64_t limit_bytes =
      std::max<uint64_t>((request.queued_bytes - request.append_bytes) / 2, 1);
  refusal_limit_bytes_ =
      now < refusal_expiry_time_ ? std::min(refusal_limit_bytes_, limit_bytes) : limit_bytes;
  refusal_expiry_time_ = now + kRefusalLifetime;
}

// While the oldest requests of the server keep ending, a silent disk may only be behind them.
bool FlowRecord::release_stalled_appends(TimePoint now) {
  if (has_window() || get_silence(now) < kAppendReleaseDelay) {
    return false;
  }
  for (Request& request : requests_) {
    if (request.disk_record->get_silence(now) >= kAppendReleaseDelay) {
      append_bytes_ -= std::exchange(request.append_bytes, 0);
    }
  }
  return has_window();
}

void FlowRecord::claim_window(double rate, TimePoint now, TimePoint expiry_time) {
  if (now >= claim_expiry_time_ || rate <= claim_rate_) {
    claim_rate_ = rate;
    claim_expiry_time_ = expiry_time;
  }
}

bool FlowRecord::is_window_claimed(double rate, TimePoint now) const {
  return now < claim_expiry_time_ && claim_rate_ < kClaimRateFraction * rate;
}

bool FlowRecord::has_capacity(TimePoint now) const {
  return append_bytes_ < (now < refusal_expiry_time_ ? refusal_limit_bytes_ : kCapacityBytes);
}

Duration FlowRecord::get_longest_wait(TimePoint now) const {
  return std::max(now - std::min(oldest_send_time_, now),
                  now < peak_expiry_time_ ? peak_latency_ : 0ns);
}

void LaneStatistics::record_reply(Duration latency, bool is_append, bool is_from_slow_disk,
                                  TimePoint now) {
  // A read that passes the appends must not shorten their timeout.
  if (is_append) {
    append_expiry_time_ = now + kStatisticsPeriod + latency;
  } else if (now < append_expiry_time_ && latency < append_latency_.get_value()) {
    return;
  }
  if (now >= period_end_time_) {
    period_end_time_ = now + kStatisticsPeriod;
    // The quantile needs hundreds of samples to fall, so it also decays with time.
    tail_latency_ =
        decltype(tail_latency_)(std::max<Duration>(tail_latency_.get_value() * 3 / 4, 1ms));
  }
  reply_latency_.add_sample(latency);
  if (is_append) {
    append_latency_.add_sample(latency);
  }
  if (!is_from_slow_disk) {
    tail_latency_.add_sample(latency);
  }
  // A delay that is frequent is no stall.
  stall_timeout_ =
      std::min(std::max(kOutlierFactor * reply_latency_.get_value(), tail_latency_.get_value()),
               kStallTimeoutMax);
}

Duration LaneStatistics::get_slow_latency() const {
  return (kOutlierFactor * append_latency_.get_value()) + kSlowLatencyMargin;
}

void RedirectBudget::record_first_copy(uint64_t record_bytes) {
  spent_bytes_ -= std::min(spent_bytes_, record_bytes / kFirstCopyBytesPerRedirectedByte);
}

bool RedirectBudget::try_redirect(uint64_t record_bytes) {
  if (spent_bytes_ + record_bytes > kRedirectBurstBytes) {
    return false;
  }
  spent_bytes_ += record_bytes;
  return true;
}

}  // namespace firn
