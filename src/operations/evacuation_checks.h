// The checks that keep an evacuation from taking the volumes of a hypervisor that still runs.
#pragma once

#include <string>
#include <vector>

#include "metadata/records.h"
#include "operations/cluster_client.h"

namespace firn {

struct EvacuationRequest {
  std::string agent_name;
  std::vector<std::string> destination_names;  // If empty, every other agent that responds.
  bool force = false;
};

// Returns the agents that recover the volumes. Without `request.force`, fails with
// ErrorCode::Conflict if the evacuated agent responds.
Task<Result<std::vector<std::string>>> select_evacuation_destinations(
    ClusterClient& client, const EvacuationRequest& request);

// Fails with ErrorCode::Conflict if `agent` answers this host or another agent, or if its host runs
// and may have unsaved writes of `volumes`. `destination_names` are the selected destinations.
Task<Result<void>> check_host_down(ClusterClient& client, const EvacuationRequest& request,
                                   AgentRecord agent, const std::vector<VolumeRecord>& volumes,
                                   std::vector<std::string> destination_names);

}  // namespace firn
