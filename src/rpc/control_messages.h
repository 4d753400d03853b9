// Requests that agents and the controller answer. All are safe to repeat and to interrupt.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/clone_origin.h"
#include "base/frontend_protocol.h"
#include "base/ids.h"
#include "base/project_identity.h"
#include "base/rate_limits.h"
#include "base/request_statistics.h"
#include "base/user_label.h"
#include "rpc/message.h"

namespace firn {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  FIRN_FIELDS(offset, size)
  bool operator==(const ByteRange&) const = default;
};

// Recovers the volume and replies when it serves I/O. If recovery waits for disks for longer than
// the agent's recovery timeout, it fails with ErrorCode::Unavailable and names them.
struct AttachVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::AttachVolume;
  struct Reply {
    std::string socket_path;
    std::string export_name;
    AttachmentId attachment_id = 0;
    Generation generation = 0;
    double recovery_seconds = 0;
    std::optional<uint64_t> recovered_epoch;   // Of the previous attachment, after an unclean end.
    AttachmentId recovered_attachment_id = 0;  // The attachment that `recovered_epoch` refers to.
    FrontendProtocol protocol = FrontendProtocol::Nbd;
    uint64_t recovered_write_unix_us = 0;  // See Root::predecessor_write_unix_us.
    std::string guest_id;
    FIRN_FIELDS(socket_path, export_name, attachment_id, generation, recovery_seconds,
                recovered_epoch, recovered_attachment_id)
    FIRN_ADDED_FIELDS(protocol, recovered_write_unix_us, guest_id)
  };
  std::string name;
  bool force = false;
  uint32_t max_connections = 1;
  std::string export_alias;  // See AttachmentRecord.
  uint64_t transfer_id = 0;  // Likewise.
  // If set, `force` replaces no other attachment.
  std::optional<AttachmentId> replaced_attachment_id;
  std::optional<VolumeId> volume_id;  // If set, another volume with that name is not attached.
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  std::optional<ProjectIdentity> required_project;  // See check_volume_project().
  // `force` also replaces `replaced_attachment_id` on this agent, instead of returning it.
  bool replaces_own_attachment = false;
  std::string guest_id;  // See AttachmentRecord.
  // Implies `force` if the owner's host has been silent for this long. 0 never does, and without a
  // value the agent's setting applies.
  std::optional<uint64_t> takeover_after_ms;
  bool requires_import = false;  // Fails unless `transfer_id` names the volume's incomplete import.
  FIRN_FIELDS(name, force, max_connections, export_alias, transfer_id, replaced_attachment_id)
  FIRN_ADDED_FIELDS(volume_id, protocol, required_project, replaces_own_attachment, guest_id,
                    takeover_after_ms, requires_import)
};

// Saves every acknowledged write, then ends the attachment. `force` disconnects clients. An
// incoming attachment then owns the volume. If `attachment_id` is the incoming one, cancels it.
struct DetachVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::DetachVolume;
  using Reply = EmptyReply;
  std::string name;
  bool force = false;
  std::optional<AttachmentId> attachment_id;  // If set, no other attachment is detached.
  FIRN_FIELDS(name, force, attachment_id)
};

// Makes the attachment answer no request of its clients for kDuration from now, and save its
// writes. Replies at once, also while the agent is still resuming the attachment.
struct PauseVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::PauseVolume;
  static constexpr std::chrono::seconds kDuration{2};
  struct Reply {
    bool is_saved = false;  // Every acknowledged write is.
    uint64_t durable_sequence = 0;
    FIRN_FIELDS(is_saved, durable_sequence)
  };
  std::string name;
  AttachmentId attachment_id = 0;
  FIRN_FIELDS(name, attachment_id)
};

struct GetAgentNameRequest {
  static constexpr RpcMethod kMethod = RpcMethod::GetAgentName;
  struct Reply {
    std::string name;
    FIRN_FIELDS(name)
  };
  FIRN_FIELDS()
};

// The operations whose lag is at most `upper_bound_us` and exceeds the next lower bound.
struct LagBucket {
  uint64_t upper_bound_us = 0;
  uint64_t operation_count = 0;
  FIRN_FIELDS(upper_bound_us, operation_count)
  bool operator==(const LagBucket&) const = default;
};

// The operations that were acknowledged only once they were stored, for one reason.
struct LateOperationCount {
  std::string reason;
  uint64_t operation_count = 0;
  FIRN_FIELDS(reason, operation_count)
};

struct VolumeStatus {
  AttachmentId attachment_id = 0;
  Generation generation = 0;
  uint64_t acknowledged_epoch = 0;
  uint64_t durable_epoch = 0;
  uint64_t undurable_bytes = 0;
  double durability_lag_seconds = 0;
  uint64_t live_bytes = 0;
  uint64_t stored_bytes = 0;
  // Why writes wait: empty, or "undurable_limit", "lease_expired", "cluster_full", "buffer_full",
  // "reserve_limit", "memory_limit", "migration", "other_volume", "checkpoint_backlog" or
  // "cleaner_backlog".
  std::string backpressure_reason;
  uint32_t connection_count = 0;
  double throttled_seconds = 0;  // For which a rate limit has held requests back.
  uint32_t whole_column_count = 0;
  std::vector<ByteRange> unreadable_ranges;  // Reads that found no valid copy.
  // Counters since the agent attached or resumed the volume. Bytes are per replica.
  uint64_t written_bytes = 0;
  uint64_t zeroed_bytes = 0;
  uint64_t appended_bytes = 0;
  uint64_t relayed_bytes = 0;
  uint64_t cleaned_bytes = 0;
  uint64_t compacted_bytes = 0;  // The part of `cleaned_bytes` that the servers copied.
  uint64_t checkpoint_count = 0;
  uint64_t redirect_count = 0;
  uint64_t hedged_read_count = 0;
  // From acknowledgement to durability, of every operation. Ascending, without empty buckets.
  std::vector<LagBucket> durability_lag_buckets;
  double durability_lag_max_seconds = 0;
  bool checkpoint_running = false;
  bool cleaner_running = false;
  uint64_t map_memory_bytes = 0;
  uint64_t buffer_memory_bytes = 0;
  uint64_t map_load_count = 0;
  bool map_counting = false;  // Until it is false, `live_bytes` is an estimate.
  RequestStatistics reads;
  RequestStatistics writes;
  RequestStatistics flushes;
  // The guest has another volume, for whose flushes its writes wait.
  bool multi_volume_client = false;
  // Of the last write or zeroing, or else of the attach or of the resume after a crash. 0 if
  // unknown.
  uint64_t last_write_unix_us = 0;
  // By column: the bytes that cleaning can free on each member. Empty while `map_counting`.
  std::vector<uint64_t> column_garbage_bytes;
  std::optional<double> backpressure_seconds;  // For which the first waiting write has waited.
  uint64_t snapshot_bytes = 0;                 // See VolumeRecord.
  std::vector<DiskId> slow_disk_ids;  // Their appends persistently take much longer than most.
  // The data of the volume and its snapshots, without garbage and without what a clone inherits.
  // Empty while `map_counting`.
  std::optional<uint64_t> used_bytes;
  uint64_t recovered_write_unix_us = 0;  // As in the reply to the attach.
  std::optional<FlushMode> flush_mode;   // The one in effect, which may lag behind the record.
  // Whether the clients' flushes of other volumes, which they have closed or lost, are "saved",
  // "unsaved" or "lost". Includes the open volumes of a client that has left.
  std::string closed_volume_flushes;
  std::vector<DiskId> unreachable_disk_ids;  // Members that do not answer this agent. Ascending.
  // By column, and empty while `map_counting`: the space of its extents, and the live part.
  std::vector<uint64_t> column_allocated_bytes;
  std::vector<uint64_t> column_live_bytes;
  // Operations that were acknowledged only once they were stored, for lack of credit or reserved
  // space, and whether there was one in the last few seconds.
  uint64_t late_acknowledgement_count = 0;
  bool acknowledges_late = false;
  std::vector<LateOperationCount> late_operation_counts;  // One for each LateReason.
  uint64_t mirror_snapshot_bytes = 0;                     // See VolumeRecord.
  FIRN_FIELDS(attachment_id, generation, acknowledged_epoch, durable_epoch, undurable_bytes,
              durability_lag_seconds, live_bytes, stored_bytes, backpressure_reason,
              connection_count, whole_column_count, unreadable_ranges, written_bytes, zeroed_bytes,
              appended_bytes, cleaned_bytes, checkpoint_count, redirect_count, hedged_read_count,
              checkpoint_running, cleaner_running, compacted_bytes, durability_lag_buckets,
              durability_lag_max_seconds, relayed_bytes, map_memory_bytes, buffer_memory_bytes,
              map_load_count, map_counting, reads, writes, flushes, throttled_seconds)
  FIRN_ADDED_FIELDS(multi_volume_client, last_write_unix_us, column_garbage_bytes,
                    backpressure_seconds, snapshot_bytes, slow_disk_ids, used_bytes,
                    recovered_write_unix_us, flush_mode, closed_volume_flushes,
                    unreachable_disk_ids, column_allocated_bytes, column_live_bytes,
                    late_acknowledgement_count, acknowledges_late, late_operation_counts,
                    mirror_snapshot_bytes)
};

// Like the following agent requests, fails with ErrorCode::NotFound if the agent does not have the
// volume, and with ErrorCode::Unavailable while it is still recovering it.
struct GetVolumeStatusRequest {
  static constexpr RpcMethod kMethod = RpcMethod::GetVolumeStatus;
  using Reply = VolumeStatus;
  std::string name;
  FIRN_FIELDS(name)
};

struct DurableEpochReply {
  AttachmentId attachment_id = 0;
  uint64_t durable_epoch = 0;
  FIRN_FIELDS(attachment_id, durable_epoch)
};

// Closes an epoch and replies when it is durable.
struct SyncVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::SyncVolume;
  using Reply = DurableEpochReply;
  std::string name;
  std::optional<AttachmentId> attachment_id;
  std::optional<uint64_t> sync_id;  // Random. Requests with the same id close one epoch together.
  FIRN_FIELDS(name, attachment_id)
  FIRN_ADDED_FIELDS(sync_id)
};

struct WaitForEpochRequest {
  static constexpr RpcMethod kMethod = RpcMethod::WaitForEpoch;
  using Reply = DurableEpochReply;
  std::string name;
  AttachmentId attachment_id = 0;
  uint64_t epoch = 0;
  FIRN_FIELDS(name, attachment_id, epoch)
};

// Applies the flush mode, rate limits and size in the volume's metadata record to the attachment.
struct ReloadVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ReloadVolume;
  using Reply = EmptyReply;
  std::string name;
  bool disconnect_clients = false;            // NBD states the size only in the handshake.
  std::optional<AttachmentId> attachment_id;  // If set, no other attachment is changed.
  FIRN_FIELDS(name, disconnect_clients)
  FIRN_ADDED_FIELDS(attachment_id)
};

// Copies what is readable of `name`, which must not have a live attachment, to the existing, empty
// volume `destination_name`. Sent to the agent shard of `destination_name`.
struct SalvageVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::SalvageVolume;
  struct Reply {
    uint64_t copied_bytes = 0;
    std::vector<ByteRange> missing_ranges;  // Zeros in the destination.
    bool log_truncated = false;             // Saved writes after a gap in the log may be missing.
    uint64_t unlisted_range_count = 0;      // The missing ranges that follow `missing_ranges`.
    // The content comes from the log alone, so any copied range may hold an obsolete write.
    bool directory_lost = false;
    FIRN_FIELDS(copied_bytes, missing_ranges, log_truncated)
    FIRN_ADDED_FIELDS(unlisted_range_count, directory_lost)
  };
  std::string name;
  std::string destination_name;
  uint32_t range_count_max = UINT32_MAX;  // Limits `missing_ranges`.
  // If set, no other volume with the respective name is used.
  std::optional<VolumeId> volume_id;
  std::optional<VolumeId> destination_id;
  // If set, the destination keeps an incomplete import with this id, which the sender completes.
  std::optional<uint64_t> transfer_id;
  FIRN_FIELDS(name, destination_name)
  FIRN_ADDED_FIELDS(range_count_max, volume_id, destination_id, transfer_id)
};

// Continues the `missing_ranges` of the latest salvage to `destination_name`. Fails with
// ErrorCode::NotFound once the agent has restarted or that list has expired.
struct ListMissingRangesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListMissingRanges;
  struct Reply {
    std::vector<ByteRange> ranges;
    FIRN_FIELDS(ranges)
  };
  std::string destination_name;
  uint64_t first_range_index = 0;
  uint32_t range_count_max = 0;
  FIRN_FIELDS(destination_name, first_range_index, range_count_max)
};

// Replies when the volume is ready. Succeeds if a volume with the same parameters exists.
struct CreateVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CreateVolume;
  using Reply = EmptyReply;
  std::string name;
  uint64_t size_bytes = 0;
  uint32_t stripe_width = 0;  // 0 selects the default.
  FlushMode flush_mode = FlushMode::Fast;
  std::optional<CloneOrigin> origin;  // Makes a clone, at least as large as the snapshot.
  RateLimits rate_limits;
  bool importing = false;  // The new volume has VolumeRecord::is_importing().
  std::string project;
  std::vector<UserLabel> labels;  // In key order.
  uint64_t project_id = 0;        // 0 if unknown.
  FIRN_FIELDS(name, size_bytes, stripe_width, flush_mode, origin, rate_limits, importing)
  // Commit 77667fd appends a uint64_t and a bool, which a further field must skip.
  FIRN_ADDED_FIELDS(project, labels, project_id)
};

struct DeleteVolumeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::DeleteVolume;
  using Reply = EmptyReply;
  std::string name;
  // If set, another volume with that name remains, and the request fails with ErrorCode::NotFound.
  std::optional<VolumeId> volume_id;
  std::optional<ProjectIdentity> required_project;  // See check_volume_project().
  FIRN_FIELDS(name)
  FIRN_ADDED_FIELDS(volume_id, required_project)
};

// Succeeds if the controller is the leader and serves requests.
struct ProbeControllerRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ProbeController;
  using Reply = EmptyReply;
  std::vector<DiskId> disk_ids;  // Also requires that each answered its latest probe.
  FIRN_FIELDS(disk_ids)
};

}  // namespace firn
