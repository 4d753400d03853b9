// Sends the difference between two snapshots of a mirror to its standby.
#pragma once

#include "mirror/mirror_catalog.h"
#include "mirror/site_client.h"

namespace firn {

struct StreamTotals {
  uint64_t data_bytes = 0;
  uint64_t compressed_bytes = 0;
};

std::vector<MirroredVolume> describe_mirrored_volumes(const MirrorRecord& mirror,
                                                      const std::vector<VolumeRecord>& volumes);

// Both snapshots of `request` are complete in `catalog`. The target has every write that was
// acknowledged before `target_time`, if that is known. On success, the standby has saved it.
Task<Result<StreamTotals>> stream_snapshot(MirrorContext& context, SiteClient& site,
                                           std::vector<VolumeRecord> volumes,
                                           const MirrorCatalog& catalog,
                                           BeginMirrorTransferRequest request,
                                           std::optional<TimePoint> target_time);

}  // namespace firn
