// The text of `firn status`, and the document of `firn df`.
#pragma once

#include <string>
#include <vector>

#include "controller/cluster_health.h"
#include "support/output.h"

namespace firn {

// Returns the first `count_max` names and how many are left out.
std::string format_name_list(const std::vector<std::string>& names, size_t count_max);

// `status` is the document of report_cluster. Unless `is_verbose` is set, the text has a bounded
// number of lines for any size and state of the cluster.
std::string format_cluster_status(const Json& status, bool is_verbose);

// The fields on live data that `status` and `df` share.
Json describe_headroom(const ClusterHealth& cluster);

// Totals, and one row per value of `group_key`: "rack", "server" or "disk". Only disks that respond
// are counted.
Json describe_space(const ClusterHealth& cluster, const std::string& group_key);

}  // namespace firn
