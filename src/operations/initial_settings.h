// Selects the flush mode and the rate limits of a new volume. Creations, clones, imports and
// salvages all use it.
#pragma once

#include <string>

#include "metadata/provisioning_records.h"
#include "operations/cluster_client.h"
#include "transfer/backup_stream.h"

namespace firn {

Task<Result<DefaultsRecord>> get_volume_defaults(MetadataStore& metadata);

// Returns what a copy of `volume`, or of its snapshot `snapshot_name`, takes from it. If the
// settings of that content are unknown, the copy is `durable`.
VolumeSettings get_inherited_settings(const VolumeRecord& volume,
                                      const std::string& snapshot_name = "");

// Returns the `durable` mode and the rate limits of `inherited`, and otherwise the cluster's
// defaults. Only an explicit option may replace the result.
Task<Result<VolumeSettings>> select_initial_settings(ClusterClient& client,
                                                     VolumeSettings inherited);

}  // namespace firn
