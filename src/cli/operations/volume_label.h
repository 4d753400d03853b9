// Copies a volume's record to its disks without waiting for the controller, which may be down.
#pragma once

#include "cli/operations/cluster_client.h"

namespace firn {

// On success, a rebuild of the metadata finds the current settings of `volume`. Fails with
// ErrorCode::Unavailable unless two disks have stored them, or with ErrorCode::Fenced if a disk has
// later ones.
Task<Result<void>> store_volume_label(ClusterClient& client, VolumeRecord volume);

// Likewise, for a change that is in effect and must not be reported as failed. Returns once two
// disks have the label, or after kProbeTimeout. The controller then stores it later.
Task<> publish_volume_label(ClusterClient& client, std::string name);

}  // namespace firn
