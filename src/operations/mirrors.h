// Operations on mirrors, from any host. Each affects all volumes of the mirror.
#pragma once

#include <span>

#include "metadata/mirror_records.h"
#include "operations/cluster_client.h"
#include "support/output.h"

namespace firn {

// Fails with ErrorCode::NotFound if the volume belongs to none.
Task<Result<MirrorRecord>> get_volume_mirror(ClusterClient& client, VolumeRecord volume);

// Returns when the other site has created the standby, or has been unreachable for some seconds.
// If it refuses, no new mirror remains.
Task<Result<MirrorRecord>> enable_mirror(ClusterClient& client, std::vector<VolumeRecord> volumes,
                                         std::string site, Duration interval);

// Demotes or promotes, and returns when that is complete. See record_mirror_command().
Task<Result<MirrorRecord>> change_mirror_role(ClusterClient& client, MirrorRecord mirror,
                                              MirrorCommand command);

// `mirror` is empty if `volume` belongs to none. What a lost mirror has left is then removed.
Task<Result<void>> remove_mirror(ClusterClient& client, VolumeRecord volume,
                                 std::optional<MirrorRecord> mirror);

// Returns the argument of MirrorRecord::get_lag() for `mirrors`, within kProbeTimeout. On the host
// that has measured their times, that needs no controller.
Task<std::optional<BootTime>> read_controller_time(ClusterClient& client,
                                                   std::span<const MirrorRecord> mirrors);

Json describe_mirror(const MirrorRecord& mirror, std::optional<BootTime> controller_time);
// Like describe_mirror() with the result of read_controller_time().
Task<Json> describe_mirror_status(ClusterClient& client, MirrorRecord mirror);

}  // namespace firn
