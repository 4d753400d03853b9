// Requests that carry the data of imports and exports to and from an agent. All are safe to repeat.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "rpc/snapshot_messages.h"

namespace firn {

inline constexpr uint64_t kChunkDataBytesMax = 4 * kMiB;
inline constexpr size_t kChunkRangeCountMax = 8192;

// Returns the total size of the allocated ranges. Fails unless that is at most kChunkDataBytesMax
// and `ranges` are non-empty, sector-aligned, ascending, disjoint and within [offset, end_offset).
Result<uint64_t> validate_chunk_ranges(std::span<const ChangedRange> ranges, uint64_t offset,
                                       uint64_t end_offset);

// A snapshot, or else the attachment of a transfer.
struct ExportSource {
  std::string volume_name;
  AttachmentId attachment_id = 0;
  SnapshotId snapshot_id = 0;
  SnapshotId base_snapshot_id = 0;  // If nonzero, only the changes since it are exported.
  FIRN_FIELDS(volume_name, attachment_id, snapshot_id, base_snapshot_id)
};

// Lists the allocated or changed ranges of a non-empty part of `source` that starts at `offset`.
struct ListVolumeRangesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListVolumeRanges;
  struct Reply {
    std::vector<ChangedRange> ranges;
    uint64_t end_offset = 0;
    FIRN_FIELDS(ranges, end_offset)
  };
  ExportSource source;
  uint64_t offset = 0;
  FIRN_FIELDS(source, offset)
};

// The payload of the reply is the content of the allocated `ranges`.
struct ReadVolumeChunkRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ReadVolumeChunk;
  struct Reply {
    uint32_t data_checksum = 0;
    FIRN_FIELDS(data_checksum)
  };
  ExportSource source;
  std::vector<ChangedRange> ranges;
  FIRN_FIELDS(source, ranges)
};

// Writes the payload to the allocated `ranges` and zeroes the others, through the attachment of a
// transfer. Replies when that is acknowledged; SyncVolumeRequest saves it.
struct WriteVolumeChunkRequest {
  static constexpr RpcMethod kMethod = RpcMethod::WriteVolumeChunk;
  using Reply = EmptyReply;
  std::string volume_name;
  AttachmentId attachment_id = 0;
  std::vector<ChangedRange> ranges;
  uint32_t data_checksum = 0;
  FIRN_FIELDS(volume_name, attachment_id, ranges, data_checksum)
};

// Creates or deletes a snapshot of a mirror's standby. Unlike ChangeSnapshotsRequest, it has no
// effect once the attachment of that transfer has ended.
struct ChangeStandbySnapshotsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ChangeStandbySnapshots;
  using Reply = SnapshotState;
  std::string volume_name;
  AttachmentId attachment_id = 0;
  SnapshotChange change;
  FIRN_FIELDS(volume_name, attachment_id, change)
};

}  // namespace firn
