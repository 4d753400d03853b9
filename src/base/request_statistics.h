// Counts the requests of one kind, with their bytes and a coarse histogram of their latency.
#pragma once

#include <array>
#include <vector>

#include "base/codec.h"
#include "base/units.h"

namespace firn {

// Part of the RPC protocol.
inline constexpr std::array<Duration, 10> kLatencyBounds{100us, 250us, 1ms,   2500us, 10ms,
                                                         20ms,  100ms, 250ms, 1s,     2s};

struct RequestStatistics {
  uint64_t pending_count = 0;
  uint64_t completed_count = 0;
  uint64_t completed_bytes = 0;
  double latency_sum_seconds = 0;
  // By the index of the lowest bound that the latency does not exceed. Omits trailing zeros.
  std::vector<uint64_t> latency_counts;
  FIRN_FIELDS(pending_count, completed_count, completed_bytes, latency_sum_seconds, latency_counts)
  FIRN_ADDED_FIELDS()

  void add_requests(Duration latency, uint64_t request_count, uint64_t bytes);
  // Returns the requests that completed after `earlier`, or all if the counters have restarted.
  RequestStatistics subtract(const RequestStatistics& earlier) const;
  // The following return 0 without completed requests.
  double get_mean_seconds() const;
  // Returns the lowest bound that `fraction` of the latencies meet, or else twice the highest.
  double get_quantile_bound_seconds(double fraction) const;
};

}  // namespace firn
