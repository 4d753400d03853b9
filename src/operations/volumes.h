// Creates, changes and deletes volumes, from any host. An operation on a record changes no other
// volume that has taken its name since.
#pragma once

#include <optional>
#include <string>

#include "operations/cluster_client.h"
#include "operations/initial_settings.h"
#include "operations/volume_change.h"
#include "rpc/snapshot_messages.h"

namespace firn {

struct CloneSource {
  VolumeRecord volume;
  SnapshotInfo snapshot;
};

struct NewVolume {
  std::string name;
  std::optional<uint64_t> size_bytes;  // Optional only for a clone.
  VolumeChange settings;
  std::optional<CloneSource> source;
};

// Succeeds if the volume exists with these settings. A clone has the project, the `durable` mode
// and the rate limits of its parent, and otherwise the cluster's defaults, unless `settings` has
// others. The rate limits and the `durable` mode of an existing volume match omitted settings.
Task<Result<VolumeRecord>> create_volume(ClusterClient& client, NewVolume volume);

// These return when the change is stored, and an attachment has adopted it.
Task<Result<VolumeRecord>> change_volume(ClusterClient& client, VolumeRecord volume,
                                         VolumeChange change);
Task<Result<VolumeRecord>> change_volume_size(ClusterClient& client, VolumeRecord volume,
                                              uint64_t size_bytes, bool disconnect_clients);
Task<Result<VolumeRecord>> change_volume_name(ClusterClient& client, VolumeRecord volume,
                                              std::string new_name);

Task<Result<void>> delete_volume(ClusterClient& client, VolumeRecord volume);

}  // namespace firn
