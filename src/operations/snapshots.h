// Operations on snapshots, from any host.
#pragma once

#include <string>
#include <string_view>

#include "operations/cluster_client.h"
#include "rpc/snapshot_group_messages.h"
#include "support/output.h"

namespace firn {

struct SnapshotName {
  std::string volume_name;
  std::string snapshot_name;

  std::string format() const { return volume_name + "@" + snapshot_name; }
  // Another snapshot of this volume may be written as NAME or as VOLUME@NAME. Returns NAME.
  std::string remove_volume_prefix(const std::string& text) const {
    return text.starts_with(volume_name + "@") ? text.substr(volume_name.size() + 1) : text;
  }
};

inline bool is_snapshot_name(std::string_view text) {
  return text.contains('@');
}
// Accepts "VOLUME@NAME".
Result<SnapshotName> parse_snapshot_name(std::string_view text);

// Returns when the change is saved. Continues through a restart of the agent or the controller.
// The quota of the volume's project must have room for what the change adds to its charge.
Task<Result<SnapshotState>> change_snapshots(ClusterClient& client, VolumeRecord volume,
                                             SnapshotChange change);

// Asks the local agent, or any other if this host has none that responds. Omits mirror snapshots.
Task<Result<ListSnapshotsRequest::Reply>> list_snapshots(ClusterClient& client,
                                                         std::string volume_name,
                                                         bool measure_usage = false);
Task<Result<SnapshotInfo>> find_snapshot(ClusterClient& client, SnapshotName name);
// Succeeds for an existing snapshot only if that has the same `request_id`.
Task<Result<SnapshotInfo>> create_snapshot(ClusterClient& client, VolumeRecord volume,
                                           std::string snapshot_name, uint64_t request_id);
// Likewise for one crash-consistent state of all `members`. Creates all snapshots or none.
Task<Result<std::vector<SnapshotInfo>>> create_snapshot_group(
    ClusterClient& client, std::vector<SnapshotGroupMember> members, uint64_t request_id);

std::string format_creation_time(const SnapshotInfo& snapshot);
Json describe_snapshot(const std::string& volume_name, const SnapshotInfo& snapshot);
Task<Result<Json>> report_snapshots(ClusterClient& client, VolumeRecord volume, bool measure_usage);

}  // namespace firn
