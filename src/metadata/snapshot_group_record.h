// A snapshot of several volumes whose creation may be incomplete.
#pragma once

#include "base/snapshot_group_member.h"
#include "metadata/records.h"

namespace firn {

// Exists from before the first snapshot can exist until all or none do.
struct SnapshotGroupRecord {
  static constexpr std::string_view kPrefix = "snapshot_groups/";
  uint64_t request_id = 0;
  std::vector<SnapshotGroupMember> members;
  bool operator==(const SnapshotGroupRecord&) const = default;
};

}  // namespace firn
