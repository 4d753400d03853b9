#include "storage/repair_window.h"

namespace firn::storage {
namespace {

// After this time without a read, the sources and the load may be others.
constexpr Duration kIdleTimeout = 10s;
// The limit applies for this long after an append.
constexpr Duration kAppendTimeout = 1s;
// A read changes the limit by this fraction of its size. With 1, the limit oscillates.
constexpr uint64_t kStepDivisor = 4;

}  // namespace

RepairWindow::Read::~Read() {
  unlink();
  window.read_ended_.notify_all();
}

Task<> RepairWindow::run_read(uint64_t size_bytes, Task<bool> read) {
  Read entry(*this, size_bytes);
  co_await start_read(entry);
  const bool has_succeeded = co_await read;
  if (has_succeeded) {
    record_latency(size_bytes, clock_.get_time() - entry.start_time);
  }
}

uint64_t RepairWindow::count_bytes_in_flight() const {
  const TimePoint stall_time = clock_.get_time() - kStallTimeout;
  uint64_t total_bytes = 0;
  for (const Read& read : reads_) {
    total_bytes += read.start_time > stall_time ? read.size_bytes : 0;
  }
  return total_bytes;
}

Task<> RepairWindow::start_read(Read& read) {
  const Semaphore::Permit permit = co_await start_order_.acquire();
  if (clock_.get_time() > last_start_time_ + kIdleTimeout) {
    limit_bytes_ = kLimitBytesMin;
    least_latency_.reset();
  }
  while (clock_.get_time() < last_append_time_ + kAppendTimeout &&
         count_bytes_in_flight() + std::min(read.size_bytes, limit_bytes_) > limit_bytes_) {
    co_await clock_.wait_until(read_ended_, last_start_time_ + kStallTimeout);
  }
  read.start_time = last_start_time_ = clock_.get_time();
  reads_.push_back(read);
}

void RepairWindow::record_latency(uint64_t size_bytes, Duration latency) {
  if (size_bytes >= kLimitBytesMin / 2) {
    least_latency_ = std::min(least_latency_.value_or(latency), latency);
  }
  const uint64_t step_bytes = size_bytes / kStepDivisor;
  if (latency > least_latency_.value_or(0s) + kQueueDelayMax) {
    limit_bytes_ = std::max(limit_bytes_, kLimitBytesMin + step_bytes) - step_bytes;
  } else if (start_order_.is_held()) {  // A limit that nobody waits for is untested.
    limit_bytes_ += step_bytes;
  }
}

}  // namespace firn::storage
