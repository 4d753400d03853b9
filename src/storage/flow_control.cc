#include "storage/flow_control.h"

#include "base/threshold.h"

namespace firn::storage {
namespace {

constexpr Threshold kBackgroundConcurrency(4);
constexpr uint32_t kStalledRequestCountMax = 256;

}  // namespace

RequestQueue::Reservation::Reservation(RequestQueue& queue, uint64_t bytes)
    : queue_(queue), bytes_(bytes) {
  ++queue_.count_;
  queue_.bytes_ += bytes_;
}

RequestQueue::Reservation::~Reservation() {
  --queue_.count_;
  queue_.bytes_ -= bytes_;
}

Result<void> RequestQueue::check_capacity(uint64_t bytes) const {
  const bool is_at_stall_limit =
      count_ >= kStalledRequestCountMax && file_ != nullptr && !file_->check_progress();
  if (count_ != 0 && (count_ >= count_max_ || bytes_ + bytes > bytes_max_ || is_at_stall_limit)) {
    return make_error(ErrorCode::Busy, "the disk's {} queue is full: request_count={} bytes={}",
                      name_, count_, bytes_);
  }
  return {};
}

BackgroundThrottle::BackgroundThrottle(Clock& clock, uint64_t bytes_per_second, IoClass io_class)
    : clock_(clock),
      bytes_per_second_(bytes_per_second),
      io_class_(io_class),
      permits_(kBackgroundConcurrency.get()) {}

Duration BackgroundThrottle::compute_duration(uint64_t bytes) const {
  return bytes_per_second_ == 0 ? 0ns : Duration(bytes * Duration(1s).count() / bytes_per_second_);
}

Task<Semaphore::Permit> BackgroundThrottle::acquire(uint64_t bytes) {
  Semaphore::Permit permit = co_await permits_.acquire();
  if (bytes_per_second_ != 0) {
    const TimePoint start_time = std::max(next_start_time_, clock_.get_time());
    next_start_time_ = start_time + compute_duration(bytes);
    co_await clock_.sleep_until(start_time);
  }
  co_return permit;
}

}  // namespace firn::storage
