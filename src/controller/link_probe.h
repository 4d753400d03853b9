// Examines the links that do not end at this host: from agents to disks, and between members.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/cluster_health.h"

namespace firn {

// An agent whose I/O needs the columns of a volume.
struct VolumeUser {
  enum class Role : uint8_t { Owner, Destination, SnapshotReader };

  std::string agent_name;
  Role role = Role::Owner;
  const VolumeReport* volume = nullptr;  // The attached one, which may be a clone.
};

// By the volume whose columns they use. Omits an owner that has stopped with everything saved. The
// pointers refer to `cluster`.
std::map<VolumeId, std::vector<VolumeUser>> list_volume_users(const ClusterHealth& cluster);

enum class LinkState : uint8_t { Working, Unknown, Broken };  // From best to worst.

// Requires probe_links(); without it every state is unknown.
LinkState get_link_state(const ClusterHealth& cluster, const VolumeUser& user, DiskId disk_id);

// Fills ClusterHealth::agent_links and DiskReport::pending_comparisons, and evaluates the health
// again. Clears the `status` of a disk that no longer answers within `probe_timeout`.
Task<Result<void>> probe_links(MetadataStore& metadata, RpcClient& rpc, Duration probe_timeout,
                               ClusterHealth& cluster);

// Like probe_links(), but then reads the volume records again and probes the links that they add.
// So `cluster` includes an attach, migration or membership change that occurred during the probes.
Task<Result<void>> probe_links_of_current_records(MetadataStore& metadata, RpcClient& rpc,
                                                  Duration probe_timeout, ClusterHealth& cluster);

}  // namespace firn
