// Decides when an event loop polls for a disk transfer instead of sleeping. A wake-up takes a large
// part of an SSD's latency; journal/read-path.md has the measurements.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace firn {

class DiskPollPolicy {
 public:
  // Tells whether most recent transfers of one disk and direction ended within the poll duration.
  struct History {
    int score = 0;
  };

  // With a `duration` of 0, the loop never polls.
  explicit DiskPollPolicy(Duration duration) : duration_(duration) {}

  // Returns whether the loop polls for the transfer. Pass that to end_transfer.
  bool start_transfer(const History& history, size_t size) {
    const bool is_polled = duration_ > 0ns && size <= kTransferBytesMax && history.score >= 0;
    polled_count_ += is_polled ? 1 : 0;
    has_new_transfer_ |= is_polled;
    return is_polled;
  }

  void end_transfer(bool is_polled) { polled_count_ -= is_polled ? 1 : 0; }

  void record_latency(History& history, size_t size, Duration latency) const {
    if (size <= kTransferBytesMax) {
      history.score =
          std::clamp(history.score + (latency < duration_ ? 1 : -1), -kScoreMax, kScoreMax);
    }
  }

  // The next request of a client will probably arrive within `delay`.
  void expect_request(TimePoint now, Duration delay) {
    request_end_time_ = now + std::min(delay, duration_);
  }

  // Returns the time until which the loop polls; not after `now` if it should sleep.
  TimePoint get_poll_end_time(TimePoint now) {
    if (std::exchange(has_new_transfer_, false)) {
      poll_end_time_ = polled_count_ <= kPolledCountMax ? now + duration_ : now;
    }
    return std::max(request_end_time_, polled_count_ > 0 ? poll_end_time_ : now);
  }

 private:
  static constexpr size_t kTransferBytesMax = 128 * kKiB;
  // With more in flight, one wake-up serves several completions. Nor does the loop poll for the
  // last ones of such a burst, which is mostly a compaction, for which no client waits.
  static constexpr int kPolledCountMax = 4;
  static constexpr int kScoreMax = 8;

  Duration duration_;
  int polled_count_ = 0;
  bool has_new_transfer_ = false;
  TimePoint poll_end_time_;
  TimePoint request_end_time_;
};

}  // namespace firn
