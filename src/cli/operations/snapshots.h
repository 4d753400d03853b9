// Operations on snapshots, from any host.
#pragma once

#include <string>
#include <string_view>

#include "cli/operations/cluster_client.h"
#include "rpc/snapshot_messages.h"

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
Task<Result<SnapshotState>> change_snapshots(ClusterClient& client, VolumeRecord volume,
                                             SnapshotChange change);

// Asks the local agent, or any other if this host has none.
Task<Result<ListSnapshotsRequest::Reply>> list_snapshots(ClusterClient& client,
                                                         std::string volume_name,
                                                         bool measure_usage = false);
Task<Result<SnapshotInfo>> find_snapshot(ClusterClient& client, SnapshotName name);
Task<Result<SnapshotInfo>> create_snapshot(ClusterClient& client, SnapshotName name);

}  // namespace firn
