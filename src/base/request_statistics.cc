#include "base/request_statistics.h"

#include <algorithm>

namespace firn {

void RequestStatistics::add_requests(Duration latency, uint64_t request_count, uint64_t bytes) {
  completed_count += request_count;
  completed_bytes += bytes;
  latency_sum_seconds += to_seconds(latency) * static_cast<double>(request_count);
  const size_t index = std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin();
  if (index >= latency_counts.size()) {
    latency_counts.resize(index + 1);
  }
  latency_counts[index] += request_count;
}

RequestStatistics RequestStatistics::subtract(const RequestStatistics& earlier) const {
  if (earlier.completed_bytes > completed_bytes ||
      earlier.latency_counts.size() > latency_counts.size()) {
    return *this;
  }
  RequestStatistics difference = *this;
  for (size_t index = 0; index < earlier.latency_counts.size(); ++index) {
    if (earlier.latency_counts[index] > latency_counts[index]) {
      return *this;
    }
    difference.latency_counts[index] -= earlier.latency_counts[index];
  }
  difference.completed_count -= earlier.completed_count;
  difference.completed_bytes -= earlier.completed_bytes;
  difference.latency_sum_seconds -= earlier.latency_sum_seconds;
  return difference;
}

double RequestStatistics::get_mean_seconds() const {
  return completed_count == 0 ? 0 : latency_sum_seconds / static_cast<double>(completed_count);
}

double RequestStatistics::get_quantile_bound_seconds(double fraction) const {
  if (completed_count == 0) {
    return 0;
  }
  double remaining_count = fraction * static_cast<double>(completed_count);
  for (size_t index = 0; index < std::min(latency_counts.size(), kLatencyBounds.size()); ++index) {
    remaining_count -= static_cast<double>(latency_counts[index]);
    if (remaining_count <= 0) {
      return to_seconds(kLatencyBounds[index]);
    }
  }
  return 2 * to_seconds(kLatencyBounds.back());
}

}  // namespace firn
