// Copies a volume's record to its disks without waiting for the controller, which may be down.
#pragma once

#include "operations/cluster_client.h"

namespace firn {

// On success, a rebuild of the metadata finds the current settings of `volume`. Fails with
// ErrorCode::Unavailable unless two disks have stored them, or with ErrorCode::Fenced if a disk has
// later ones.
Task<Result<void>> store_volume_label(ClusterClient& client, VolumeRecord volume);

// For an attach, detach or other change that is in effect. On success, a rebuild of the metadata
// finds the current record of volume `name`: two of its disks have the label, or else two storage
// servers have saved it. Otherwise fails with ErrorCode::Unavailable, and the servers save it when
// they run. Succeeds if the volume does not exist.
Task<Result<void>> publish_volume_label(ClusterClient& client, std::string name);

// Likewise for a volume that has a tombstone. `volume` is its last record.
Task<Result<void>> publish_volume_deletion(ClusterClient& client, VolumeRecord volume);

}  // namespace firn
