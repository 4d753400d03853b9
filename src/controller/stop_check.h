// Decides whether storage servers may be stopped, and whether disks can be drained.
#pragma once

#include <set>
#include <string>

#include "controller/cluster_health.h"

namespace firn {

struct StopCheck {
  uint64_t degraded_column_count = 0;  // Columns that would continue in two failure domains.
  uint64_t unsafe_column_count = 0;    // Columns that would have fewer.
  std::set<std::string> unsafe_volume_names;
  std::set<std::string>
      awaited_disk_names;  // The other members of unsafe columns that are not ready.
  std::set<std::string> pending_comparisons;  // Of unsafe columns, as "DISK with DISK".
  std::set<std::string> unreachable_members;  // Of unsafe columns, as "DISK from AGENT".
  std::set<std::string>
      unprobed_agent_names;  // They use unsafe columns, and their links are unknown.
};

// Servers in maintenance count as stopped, and so do disks that are still catching up, have a
// pending comparison with a member that keeps running, or are not known to answer every agent that
// uses the column. Requires probe_links_of_current_records().
StopCheck check_server_stop(const ClusterHealth& cluster,
                            const std::set<std::string>& server_names);

// Fails unless the other disks have the failure domains and the space for the data of `disk_ids`.
// With `awaits_repairs` it needs the failure domains even if those disks are members of no column.
Result<void> check_drain(const ClusterHealth& cluster, const std::set<DiskId>& disk_ids,
                         bool awaits_repairs = false);

// Fails unless the controller may start to drain `disk_id` by itself: every column has three
// copies, no other drain is running, few disks are drained, and check_drain() passes. The message
// completes "the disk is not drained while".
Result<void> check_automatic_drain(const ClusterHealth& cluster, DiskId disk_id);
// The same for unreliable disks of one server, whose outages leave columns without a third copy. It
// requires that few disks are drained, or only those of this server, and that check_drain() passes.
Result<void> check_unreliable_drain(const ClusterHealth& cluster, const std::set<DiskId>& disk_ids);

}  // namespace firn
