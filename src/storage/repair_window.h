// Limits the repair reads that the disks of one server thread have in flight, so that they use the
// spare capacity of links and sources but build no queue before the guests' requests.
// journal/rebuild-rate.md has the measurements.
#pragma once

#include "base/units.h"
#include "runtime/concurrency.h"

namespace firn::storage {

// The limit grows while reads take about as long as the fastest one did, and shrinks otherwise.
class RepairWindow {
 public:
  static constexpr uint64_t kLimitBytesMin = kMiB;
  // The delay beyond the least latency up to which the limit grows.
  static constexpr Duration kQueueDelayMax = 10ms;
  // An older read does not count, so that a stalled source delays no reads from other sources.
  static constexpr Duration kStallTimeout = 500ms;

  explicit RepairWindow(Clock& clock) : clock_(clock) {}

  // Without appends, the limit does not apply.
  void record_append() { last_append_time_ = clock_.get_time(); }
  // Starts `read` when the window has room for `size_bytes`, in the order of the calls. `read`
  // returns whether it has succeeded.
  Task<> run_read(uint64_t size_bytes, Task<bool> read);

 private:
  struct Read : ListHook {
    Read(RepairWindow& owner, uint64_t size) : window(owner), size_bytes(size) {}
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read();

    RepairWindow& window;
    uint64_t size_bytes;
    TimePoint start_time;
  };

  uint64_t count_bytes_in_flight() const;
  Task<> start_read(Read& read);
  void record_latency(uint64_t size_bytes, Duration latency);

  Clock& clock_;
  Semaphore start_order_{1};
  IntrusiveList<Read> reads_;  // Oldest first.
  Condition read_ended_;
  uint64_t limit_bytes_ = kLimitBytesMin;
  std::optional<Duration> least_latency_;  // Of the large reads since the latest idle period.
  TimePoint last_start_time_;
  TimePoint last_append_time_ = TimePoint::min();
};

}  // namespace firn::storage
