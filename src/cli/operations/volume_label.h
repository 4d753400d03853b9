// Copies a volume's record to its disks without waiting for the controller, which may be down.
#pragma once

#include "cli/operations/cluster_client.h"

namespace firn {

// On success, a rebuild of the metadata finds the current settings of `volume`. Fails with
// ErrorCode::Unavailable unless two disks have stored them, or with ErrorCode::Fenced if a disk has
// later ones.
Task<Result<void>> store_volume_label(ClusterClient& client, VolumeRecord volume);

}  // namespace firn
