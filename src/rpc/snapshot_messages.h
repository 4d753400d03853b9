// Requests about snapshots and clones. All are safe to repeat and to interrupt.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clone_origin.h"
#include "rpc/control_messages.h"

namespace firn {

struct SnapshotInfo {
  SnapshotId id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  uint64_t created_unix_seconds = 0;
  uint32_t clone_count = 0;
  FIRN_FIELDS(id, name, size_bytes, created_unix_seconds, clone_count)
};

inline std::unexpected<Error> make_missing_snapshot_error(std::string_view volume_name,
                                                          std::string_view snapshot_name) {
  return make_error(
      ErrorCode::NotFound,
      "snapshot '{0}@{1}' does not exist; `firn snapshot list {0}` shows the snapshots",
      volume_name, snapshot_name);
}

enum class SnapshotAction : uint8_t {
  GetState,  // Changes nothing.
  Create,
  Delete,    // Succeeds if `snapshot_id` does not exist.
  Rollback,  // Only for a detached volume.
  Flatten,   // Starts copying the inherited data.
  // The controller alone uses the following.
  AddClone,       // Keeps the snapshot's data in place for the one element of `clone_ids`.
  ReleaseClones,  // Undoes AddClone for `clone_ids`.
  // The steps of a Create that is consistent with those of other volumes. See GroupCut.
  PrepareGroup,    // Replies when a checkpoint can start at once, or with the existing snapshot.
  HoldFlushes,     // Fixes the content, and withholds flush replies for up to `hold_timeout_us`.
  ReleaseFlushes,  // Replies with the saved snapshot.
  AbortGroup,      // Ends the attempts with `request_id`. Replies with their snapshot, if any.
};
constexpr SnapshotAction get_last_enumerator(SnapshotAction /*tag*/) {
  return SnapshotAction::AbortGroup;
}

struct SnapshotChange {
  SnapshotAction action = SnapshotAction::GetState;
  SnapshotId snapshot_id = 0;  // For Delete, Rollback and AddClone.
  std::string snapshot_name;   // For Create and for error messages.
  // Create succeeds on an existing name only if that snapshot has the same `request_id`.
  uint64_t request_id = 0;
  uint64_t created_unix_seconds = 0;
  std::vector<VolumeId> clone_ids;
  // Rollback fails unless this is still the volume's, so that a late request destroys nothing new.
  // See get_rollback_id().
  AttachmentId last_attachment_id = 0;
  // See check_volume_project(). Encoded by the request, because this struct cannot gain fields.
  std::optional<ProjectIdentity> required_project;
  // For Create by a project's token, the controller sets the project's limit. Encoded likewise.
  std::optional<uint32_t> snapshot_limit;
  // These two are for the steps of a group. Encoded likewise. A Delete with an `attempt_id` undoes
  // a failed creation, and leaves no DeletedSnapshot.
  uint64_t attempt_id = 0;
  uint64_t hold_timeout_us = 0;
  // Lets Create proceed during an import. Not encoded: see ChangeStandbySnapshotsRequest.
  bool is_by_importer = false;
  FIRN_FIELDS(action, snapshot_id, snapshot_name, request_id, created_unix_seconds, clone_ids,
              last_attachment_id)
};

// As of a committed checkpoint.
struct SnapshotState {
  std::optional<SnapshotInfo> snapshot;  // After Create and AddClone.
  Buffer clone_root;                     // After AddClone: the clone's first root.
  std::vector<VolumeId> clone_ids;
  bool has_ancestors = false;  // The volume, or a clone of it, may read its parent's extents.
  bool flattening = false;
  bool reclaiming = false;        // Space is still being freed, or data is still being flattened.
  uint64_t inherited_bytes = 0;   // The live bytes in the extents of ancestors.
  std::string sweep_error;        // Why the latest sweep failed.
  uint64_t clone_live_bytes = 0;  // After AddClone: the snapshot's mapped bytes, or 0 if unknown.
  // These two follow AbortGroup. The first tells that a user has deleted the request's snapshot.
  // That is unknown for a snapshot which was created no later than the second.
  bool is_snapshot_deleted = false;
  std::optional<uint64_t> deletion_horizon_unix_seconds;
  FIRN_FIELDS(snapshot, clone_root, clone_ids, has_ancestors, flattening, reclaiming,
              inherited_bytes, sweep_error)
  FIRN_ADDED_FIELDS(clone_live_bytes, is_snapshot_deleted, deletion_horizon_unix_seconds)
};

// Sent to the controller, which forwards it to the agent that has the volume attached, or else
// applies it in a generation of its own. Replies when the change is saved.
struct ChangeSnapshotsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ChangeSnapshots;
  using Reply = SnapshotState;
  std::string volume_name;
  VolumeId volume_id = 0;
  SnapshotChange change;
  Generation generation_min = 0;  // An agent with an older writer refuses the request.
  bool unused = false;            // Commit 77667fd has a field in this position.
  FIRN_FIELDS(volume_name, volume_id, change, generation_min)
  FIRN_ADDED_FIELDS(change.required_project, unused, change.snapshot_limit, change.attempt_id,
                    change.hold_timeout_us)
};

struct SnapshotUsage {
  uint64_t referenced_bytes = 0;  // The snapshot's allocated sectors.
  uint64_t used_bytes = 0;        // Those that no older snapshot and no ancestor holds.
  FIRN_FIELDS(referenced_bytes, used_bytes)
};

// Any agent answers the following requests from the disks, without the volume's writer.

struct ListSnapshotsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListSnapshots;
  struct Reply {
    std::vector<SnapshotInfo> snapshots;  // Oldest first.
    std::vector<SnapshotUsage> usages;    // In the same order, if requested.
    FIRN_FIELDS(snapshots, usages)
  };
  std::string volume_name;
  bool measure_usage = false;  // Reads the maps of all snapshots.
  FIRN_FIELDS(volume_name, measure_usage)
};

struct ChangedRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  bool allocated = false;  // False for a discarded or zeroed range.
  FIRN_FIELDS(offset, size, allocated)
  bool operator==(const ChangedRange&) const = default;
};

// Lists where `snapshot_name` holds other writes than `base_snapshot_name`, from `offset` on.
struct ListChangedRangesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListChangedRanges;
  struct Reply {
    SnapshotInfo snapshot;
    SnapshotInfo base;
    std::vector<ChangedRange> ranges;     // Ascending. Adjacent ranges differ in `allocated`.
    std::optional<uint64_t> next_offset;  // If set, the listing continues there.
    FIRN_FIELDS(snapshot, base, ranges, next_offset)
  };
  std::string volume_name;
  std::string snapshot_name;
  std::string base_snapshot_name;
  uint64_t offset = 0;
  FIRN_FIELDS(volume_name, snapshot_name, base_snapshot_name, offset)
};

// Serves a snapshot read-only, also after a restart of the agent. An agent has at most one
// attachment per snapshot and base.
struct AttachSnapshotRequest {
  static constexpr RpcMethod kMethod = RpcMethod::AttachSnapshot;
  using Reply = AttachVolumeRequest::Reply;
  std::string volume_name;
  std::string snapshot_name;
  std::string base_snapshot_name;  // If not empty, the export also reports the changes since it.
  uint32_t max_connections = 1;
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  std::optional<VolumeId> volume_id;  // If set, no other volume with that name is used.
  FIRN_FIELDS(volume_name, snapshot_name, base_snapshot_name, max_connections)
  FIRN_ADDED_FIELDS(protocol, volume_id)
};

// Succeeds if the attachment does not exist. `force` disconnects clients.
struct DetachSnapshotRequest {
  static constexpr RpcMethod kMethod = RpcMethod::DetachSnapshot;
  using Reply = EmptyReply;
  std::string volume_name;
  AttachmentId attachment_id = 0;
  bool force = false;
  FIRN_FIELDS(volume_name, attachment_id, force)
};

}  // namespace firn
