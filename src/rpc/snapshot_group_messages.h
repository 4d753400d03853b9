// The request for one crash-consistent snapshot of several volumes.
#pragma once

#include "base/snapshot_group_member.h"
#include "rpc/snapshot_messages.h"

namespace firn {

inline constexpr size_t kSnapshotGroupSizeMax = 64;

// Sent to the controller. Creates all snapshots or none. After ErrorCode::Unavailable or
// ErrorCode::Timeout the outcome is unknown; a repetition with the same `request_id` is safe.
struct CreateSnapshotGroupRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CreateSnapshotGroup;
  struct Reply {
    std::vector<SnapshotInfo> snapshots;  // In the order of `members`.
    FIRN_FIELDS(snapshots)
  };
  std::vector<SnapshotGroupMember> members;
  uint64_t request_id = 0;
  uint64_t created_unix_seconds = 0;
  std::optional<ProjectIdentity> required_project;  // See check_volume_project().
  FIRN_FIELDS(members, request_id, created_unix_seconds, required_project)
};

}  // namespace firn
