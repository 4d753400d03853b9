// Decides when an event loop polls for its clients instead of sleeping. Each client is judged by
// its own requests, so that many light clients cause no polling; see journal/density.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "runtime/poll_source.h"

namespace firn {

class ClientPollPolicy {
 public:
  // With a `duration` of 0, the loop never polls.
  explicit ClientPollPolicy(Duration duration) : duration_(duration) {}

  // The loop has finished its tasks at `now`.
  void start_wait(TimePoint now) {
    time_ = now;
    has_frequent_client_ = false;
  }
  // The loop has had no task since the previous call of this function or of start_wait().
  void extend_wait(TimePoint now) { idle_time_ += now - std::exchange(time_, now); }

  // A request of `client` has arrived, or a reply has left.
  void record_event(ClientActivity& client) {
    if (const Duration gap = idle_time_ - std::exchange(client.idle_time, idle_time_); gap > 0ns) {
      client.score = std::clamp(client.score + (gap < duration_ ? 1 : -kLongGapPenalty),
                                -kLongGapPenalty, kScoreMax);
      const Duration interval = std::min(time_ - std::exchange(client.time, time_), kIntervalMax);
      client.mean_interval += (interval - client.mean_interval) / kMeanWeightDivisor;
    }
    if (client.score > 0) {
      poll_end_idle_time_ = idle_time_ + duration_;
    }
    has_frequent_client_ |= client.mean_interval < kFrequentIntervalFactor * duration_;
  }

  // See Runtime::expect_completion. It is attributed to the clients of this iteration's events.
  void expect_completion(TimePoint now, Duration latency) {
    if (has_frequent_client_ && latency < kExpectedLatencyFactorMax * duration_) {
      completion_time_ = std::max(completion_time_, now + (2 * latency));
    }
  }

  // Returns the time until which the loop polls; not after the latest time if it should sleep.
  TimePoint get_poll_end_time() const {
    return std::max(completion_time_, time_ + (poll_end_idle_time_ - idle_time_));
  }

  // Whether `client` should be asked for a wake-up, although the loop polls for another one.
  bool is_inactive(const ClientActivity& client) const {
    return idle_time_ - client.idle_time > std::max(duration_, kInactiveIdleTimeMin);
  }

 private:
  static constexpr int kScoreMax = 16;
  static constexpr int kLongGapPenalty = 8;
  static constexpr int kMeanWeightDivisor = 8;
  static constexpr Duration kIntervalMax = 10ms;
  static constexpr Duration kInactiveIdleTimeMin = 1ms;
  // Both in poll durations. The wake-ups are less than a tenth of a longer operation.
  static constexpr int kExpectedLatencyFactorMax = 5;
  static constexpr int kFrequentIntervalFactor = 3;

  Duration duration_;
  TimePoint time_;
  Duration idle_time_{};  // The sum of all waits.
  Duration poll_end_idle_time_{};
  TimePoint completion_time_;
  bool has_frequent_client_ = false;
};

}  // namespace firn
