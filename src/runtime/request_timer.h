// Adds a request to its statistics for the lifetime of this object.
#pragma once

#include "base/request_statistics.h"
#include "runtime/clock.h"

namespace firn {

class RequestTimer {
 public:
  // `statistics` must outlive the timer.
  RequestTimer(const Clock& clock, RequestStatistics& statistics, uint64_t bytes)
      : clock_(clock), statistics_(statistics), bytes_(bytes), start_time_(clock.get_time()) {
    ++statistics.pending_count;
  }
  RequestTimer(const RequestTimer&) = delete;
  RequestTimer& operator=(const RequestTimer&) = delete;
  ~RequestTimer() {
    --statistics_.pending_count;
    statistics_.add_requests(clock_.get_time() - start_time_, 1, bytes_);
  }

 private:
  const Clock& clock_;
  RequestStatistics& statistics_;
  uint64_t bytes_;
  TimePoint start_time_;
};

}  // namespace firn
