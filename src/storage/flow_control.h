// Limits on the foreground queues and on the background bandwidth of one disk.
#pragma once

#include <optional>

#include "runtime/concurrency.h"
#include "storage/disk_scheduler.h"
#include "storage/monitored_file.h"

namespace firn::storage {

// Counts the requests that wait for a disk. Must outlive its reservations.
class RequestQueue {
 public:
  class Reservation {
   public:
    Reservation(RequestQueue& queue, uint64_t bytes);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

   private:
    RequestQueue& queue_;
    uint64_t bytes_;
  };

  // While `file` is stalled, the count limit is lower. Abandoned requests would otherwise use up
  // the handlers of their connection, which also carries the requests for other disks.
  RequestQueue(std::string_view name, uint32_t count_max, uint64_t bytes_max,
               const MonitoredFile* file = nullptr)
      : name_(name), count_max_(count_max), bytes_max_(bytes_max), file_(file) {}

  // Fails with ErrorCode::Busy if a request of `bytes` would exceed a limit of a nonempty queue.
  Result<void> check_capacity(uint64_t bytes) const;

 private:
  std::string_view name_;
  uint32_t count_max_;
  uint64_t bytes_max_;
  const MonitoredFile* file_;
  uint32_t count_ = 0;
  uint64_t bytes_ = 0;
};

// Limits the rate and the concurrency of one kind of background I/O.
class BackgroundThrottle {
 public:
  // A `bytes_per_second` of 0 is unlimited.
  BackgroundThrottle(Clock& clock, uint64_t bytes_per_second, IoClass io_class);

  IoClass get_io_class() const { return io_class_; }
  // Returns the time that `bytes` take at the rate limit, or 0 without a limit.
  Duration compute_duration(uint64_t bytes) const;
  // Waits for the rate limit. Hold the permit during the I/O.
  Task<Semaphore::Permit> acquire(uint64_t bytes);

 private:
  Clock& clock_;
  uint64_t bytes_per_second_;
  IoClass io_class_;
  Semaphore permits_;
  TimePoint next_start_time_;
};

}  // namespace firn::storage
