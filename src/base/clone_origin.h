// Identifies the snapshot from which a volume was cloned.
#pragma once

#include <string>

#include "base/ids.h"

namespace firn {

// Random, nonzero and never reused, so it also identifies the snapshot's content.
using SnapshotId = uint64_t;

// The names are those at the time of cloning. Both may have been deleted and reused since.
struct CloneOrigin {
  VolumeId volume_id = 0;
  std::string volume_name;
  SnapshotId snapshot_id = 0;
  std::string snapshot_name;
  FIRN_FIELDS(volume_id, volume_name, snapshot_id, snapshot_name)
  bool operator==(const CloneOrigin&) const = default;
};

}  // namespace firn
