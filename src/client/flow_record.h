// What one thread knows about its requests to one disk or one server in one lane: whether they
// progress, how long they take, and how many bytes may be in flight.
// journal/flow-control.md derives the rules and compares them with others.
#pragma once

#include "client/latency_estimators.h"
#include "runtime/task.h"

namespace firn {

// The latency to which windows limit the queue of a disk. See ReplicaStatus for the argument. It is
// the same for all threads: one that added its own least latency would include a persistent queue,
// and take the disk from the others.
Duration get_target_latency(Duration device_latency);

class FlowRecord {
 public:
  struct Request : ListHook {
    TimePoint send_time;
    uint64_t append_bytes = 0;   // 0 for a read or a heartbeat.
    uint64_t queued_bytes = 0;   // Of the appends in flight, with this one, when it was sent.
    Duration earlier_silence{};  // get_silence() when it was sent.
    const FlowRecord* disk_record = nullptr;  // Only in the record of a server.
  };

  void begin_request(Request& request, uint64_t append_bytes, TimePoint now);
  void end_request(Request& request, TimePoint now);
  // Call one of these two for an append that was synced, or that failed with ErrorCode::Busy.
  // `volume_count` volumes of the thread have requests outstanding.
  void record_synced_append(const Request& request, Duration target_latency, TimePoint now,
                            uint32_t volume_count = 1);
  void record_refused_append(const Request& request, TimePoint now);

  // TimePoint::max() without a request in flight.
  TimePoint get_oldest_send_time() const { return oldest_send_time_; }
  // For how long requests have been in flight while the oldest of them has not ended.
  Duration get_silence(TimePoint now) const {
    return now - std::min(std::max(oldest_send_time_, progress_time_), now);
  }
  // The total time for which any request has been in flight.
  Duration get_busy_time(TimePoint now) const {
    return busy_time_ + (requests_.empty() ? 0ns : now - busy_start_time_);
  }
  // The longest time that a request in flight, or one of about the last second, has waited.
  Duration get_longest_wait(TimePoint now) const;
  // The latency that the appends of four consecutive round trips had at least. It is 0 once the
  // last of them is so old that another measurement costs little.
  Duration get_persistent_latency(TimePoint now) const {
    return now < latency_expiry_time_ ? latency_.get_value() : 0ns;
  }

  // Whether the window has room for another append.
  bool has_window() const { return append_bytes_ < window_bytes_; }
  // For the record of a server that answers: if its window is closed, stops counting the appends
  // that wait for a stalled disk. Returns whether that has opened it.
  bool release_stalled_appends(TimePoint now);
  // Keeps the window for a waiting volume with this recent rate, until the next append or
  // `expiry_time`. It needs three open windows at once, which faster volumes would keep closing.
  void claim_window(double rate, TimePoint now, TimePoint expiry_time);
  // Whether a volume with this recent rate must leave the window to a slower one.
  bool is_window_claimed(double rate, TimePoint now) const;
  // Whether a disk may be sent an append that does not wait for the window.
  bool has_capacity(TimePoint now) const;

 private:
  IntrusiveList<Request> requests_;  // Oldest first.
  TimePoint oldest_send_time_ = TimePoint::max();
  TimePoint progress_time_ = TimePoint::min();  // When the oldest request last ended.
  TimePoint busy_start_time_;
  Duration busy_time_{};  // Until `busy_start_time_`.
  uint64_t append_bytes_ = 0;
  // A fast disk multiplies it with its first reply, and a slow one gets no long queue.
  uint64_t window_bytes_ = 4 * kMiB;
  double claim_rate_ = 0;
  TimePoint claim_expiry_time_ = TimePoint::min();
  uint64_t refusal_limit_bytes_ = 0;
  TimePoint refusal_expiry_time_ = TimePoint::min();
  RecentMinimum latency_;
  TimePoint latency_sample_time_ = TimePoint::min();
  TimePoint latency_expiry_time_ = TimePoint::min();
  Duration peak_latency_{};
  TimePoint peak_expiry_time_ = TimePoint::min();
};

// The requests of one thread in one lane, over all disks: the reference for a single disk.
class LaneStatistics {
 public:
  // `is_from_slow_disk` keeps a disk that is always slow from delaying the detection of stalls.
  void record_reply(Duration latency, bool is_append, bool is_from_slow_disk, TimePoint now);

  // A disk that is silent for this long has stalled.
  Duration get_stall_timeout() const { return stall_timeout_; }
  // A disk or server with a persistent latency above this is slow.
  Duration get_slow_latency() const;

 private:
  TypicalLatency reply_latency_;
  TypicalLatency append_latency_;
  QuantileEstimator<8, 512> tail_latency_;
  TimePoint period_end_time_ = TimePoint::min();
  TimePoint append_expiry_time_ = TimePoint::min();  // Appends are recent until then.
  Duration stall_timeout_{};
};

// Bounds the load that the redirects of one thread add, whatever causes the stalls.
class RedirectBudget {
 public:
  void record_first_copy(uint64_t record_bytes);
  // Charges for a redirect. Returns false, and charges nothing, if the budget does not cover it.
  bool try_redirect(uint64_t record_bytes);

 private:
  uint64_t spent_bytes_ = 0;
};

}  // namespace firn
