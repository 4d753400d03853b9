// What volumes and disks did between two reports of the cluster: the content of `firn top`.
#pragma once

#include "controller/cluster_health.h"
#include "support/output.h"

namespace firn {

enum class VolumeOrder : uint8_t { Rate, Latency, Lag };

// The durability lags of a volume's operations. Their sum is an upper bound.
RequestStatistics summarize_lag(const VolumeStatus& status);

// Returns the totals, and the first `row_count_max` volumes, projects and slowest disks. Covers
// those that answered both times.
Json describe_activity(const ClusterHealth& earlier, const ClusterHealth& later, Duration interval,
                       VolumeOrder order, size_t row_count_max);
// Returns lines of at most `width` characters. Leaves out the less important columns for that.
// `group_key` is "volume" or "project".
std::string format_activity(const Json& activity, const std::string& group_key, size_t width);

}  // namespace firn
