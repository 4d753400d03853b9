// The requests that one site sends to the other. All are safe to repeat. None reads volume data.
#pragma once

#include <string>
#include <vector>

#include "metadata/mirror_records.h"
#include "rpc/transfer_messages.h"

namespace firn {

struct MirroredVolume {
  std::string name;
  VolumeId id = 0;  // At the sender's site.
  uint64_t size_bytes = 0;
  FlushMode flush_mode = FlushMode::Fast;
  RateLimits rate_limits;
  FIRN_FIELDS(name, id, size_bytes, flush_mode, rate_limits)
  FIRN_ADDED_FIELDS()
  bool operator==(const MirroredVolume&) const = default;
};

// Reports the receiver's side of a mirror.
struct QueryMirrorRequest {
  static constexpr RpcMethod kMethod = RpcMethod::QueryMirror;
  struct Reply {
    MirrorRole role = MirrorRole::Standby;
    std::vector<VolumeId> volume_ids;  // At the receiver's site.
    // The remaining fields are set by a standby.
    std::string recorded_snapshot_name;       // MirrorRecord::snapshot_name.
    std::vector<std::string> snapshot_names;  // Those that all volumes have, oldest first.
    bool is_current = false;                  // It has accepted `current_snapshot_name`.
    std::optional<BootTime> receiver_time;    // Read before this reply was sent.
    FIRN_FIELDS(role, volume_ids, recorded_snapshot_name, snapshot_names, is_current)
    FIRN_ADDED_FIELDS(receiver_time)
  };
  std::vector<MirroredVolume> volumes;  // In name order.
  uint64_t interval_ms = 0;
  bool creates_standby = false;
  // If not empty, the sender's volumes still had the content of this snapshot at `current_time`.
  std::string current_snapshot_name;
  uint64_t age_ms = 0;  // Of `current_time`. Only a receiver of release 0.2.0 reads it.
  // On the receiver's clock, derived from an earlier Reply::receiver_time. So it stays true however
  // long this request is delayed.
  std::optional<BootTime> current_time;
  FIRN_FIELDS(volumes, interval_ms, creates_standby, current_snapshot_name, age_ms)
  FIRN_ADDED_FIELDS(current_time)
};

// Prepares the standby for the changes from `base_name` to `target_name`, or resumes them.
struct BeginMirrorTransferRequest {
  static constexpr RpcMethod kMethod = RpcMethod::BeginMirrorTransfer;
  struct Reply {
    uint64_t stream_id = 0;
    std::vector<uint64_t> offsets;  // By volume: where its chunks start.
    FIRN_FIELDS(stream_id, offsets)
  };
  std::vector<MirroredVolume> volumes;  // With the sizes of the target.
  std::string base_name;                // Empty for a full copy.
  std::string target_name;              // Newer than every snapshot of the standby.
  FIRN_FIELDS(volumes, base_name, target_name)
};

// Covers the bytes [offset, end_offset) of one volume. Chunks may arrive in any order. The payload
// is the data of the allocated `ranges` as a Zstandard frame.
struct WriteMirrorChunkRequest {
  static constexpr RpcMethod kMethod = RpcMethod::WriteMirrorChunk;
  using Reply = EmptyReply;
  std::string mirror_name;
  uint64_t stream_id = 0;
  uint32_t volume_index = 0;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  std::vector<ChangedRange> ranges;
  uint32_t data_checksum = 0;
  FIRN_FIELDS(mirror_name, stream_id, volume_index, offset, end_offset, ranges, data_checksum)
};

// Requires chunks for all bytes of all volumes. Replies when the standby has saved the target.
struct CommitMirrorTransferRequest {
  static constexpr RpcMethod kMethod = RpcMethod::CommitMirrorTransfer;
  using Reply = EmptyReply;
  std::string mirror_name;
  uint64_t stream_id = 0;
  // Of the target, after the replies to all chunks. The receiver subtracts it from the time of the
  // last chunk, so a delay of this request has no effect.
  uint64_t age_ms = 0;
  bool is_age_estimated = false;  // An earlier leader took the target, so `age_ms` proves no lag.
  FIRN_FIELDS(mirror_name, stream_id, age_ms)
  FIRN_ADDED_FIELDS(is_age_estimated)
};

}  // namespace firn
