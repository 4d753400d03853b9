// One volume of a snapshot of several volumes.
#pragma once

#include <string>

#include "base/codec.h"
#include "base/ids.h"

namespace firn {

struct SnapshotGroupMember {
  std::string volume_name;
  VolumeId volume_id = 0;
  std::string snapshot_name;
  FIRN_FIELDS(volume_name, volume_id, snapshot_name)
  bool operator==(const SnapshotGroupMember&) const = default;
};

}  // namespace firn
