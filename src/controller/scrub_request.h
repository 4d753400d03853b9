// Scrubs chosen replicas at once, for `firn scrub`. Needs no controller.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/cluster_health.h"

namespace firn {

struct ScrubSelection {
  std::set<VolumeId> volume_ids;  // Empty selects all.
  std::set<DiskId> disk_ids;      // Likewise.
};

struct ScrubOutcome {
  size_t replica_count = 0;
  size_t scrubbed_count = 0;
  std::vector<std::string> failures;  // One message per replica that was not verified.
  std::map<std::pair<ColumnId, DiskId>, Result<void>> results;
};

// Scrubs the selected active members, one per disk and per column at a time. `report_progress` is
// called after each. Damage without a valid copy appears in the disks' status afterwards. A replica
// with a result in `previous` keeps that.
Task<ScrubOutcome> scrub_replicas(Clock& clock, RpcClient& rpc, const ClusterHealth& cluster,
                                  ScrubSelection selection, const ScrubOutcome& previous,
                                  std::function<void(const ScrubOutcome&)> report_progress);

}  // namespace firn
