// The encoding of a disk's metadata journal. docs/internals/disk-format.md has the byte layout.
#pragma once

#include <variant>
#include <vector>

#include "format/envelope.h"
#include "rpc/manifest_messages.h"
#include "rpc/peer_messages.h"
#include "storage/chunk_map.h"

namespace firn::storage {

struct ColumnStateRecord {
  ColumnId column_id;
  ColumnState state;
  uint64_t reserve_bytes = 0;
  FIRN_FIELDS(column_id, state, reserve_bytes)
};

struct RootRecord {
  ColumnId column_id;
  StampedRoot root;
  FIRN_FIELDS(column_id, root)
};

// Also deletes the extents that the manifest deletes.
struct ManifestRecord {
  ColumnId column_id;
  Manifest manifest;
  FIRN_FIELDS(column_id, manifest)
};

// Changes the column's manifest, and deletes the extents that the result deletes. Since version 2.
struct ManifestDeltaRecord {
  ColumnId column_id;
  ManifestDelta delta;
  FIRN_FIELDS(column_id, delta)
};

// Since version 3.
struct ExtentRecord {
  ColumnId column_id;
  ReplicaExtent extent;
  ChunkLayout chunks;
  // Acknowledged blocks that `extent.stored_blocks` omits have an index below this one.
  uint32_t append_limit = 0;
  FIRN_FIELDS(column_id, extent, chunks, append_limit)
};

// The ExtentRecord of versions 1 and 2, whose extents have all chunks of one slot.
struct SlotExtentRecord {
  ColumnId column_id;
  ReplicaExtent extent;
  uint32_t slot = 0;
  uint32_t append_limit = 0;
  FIRN_FIELDS(column_id, extent, slot, append_limit)
};

// Ends each snapshot. These chunks are backed, as are those of every ExtentRecord, until a
// DiscardRecord follows. Since version 3.
struct BackedChunksRecord {
  std::vector<ChunkMask> slot_masks;
  FIRN_FIELDS(slot_masks)
};

// Since version 3.
struct DiscardRecord {
  uint32_t address = 0;
  uint32_t chunk_count = 0;
  FIRN_FIELDS(address, chunk_count)
};

struct DropColumnRecord {
  ColumnId column_id;
  FIRN_FIELDS(column_id)
};

struct LabelRecord {
  ColumnId column_id;
  VolumeLabel label;
  FIRN_FIELDS(column_id, label)
};

// Since version 2.
struct WriterRecord {
  ColumnId column_id;
  WriterBinding writer;
  FIRN_FIELDS(column_id, writer)
};

// A record replaces the previous one of its type and id. The alternative's index is its type byte.
using JournalRecord = std::variant<ColumnStateRecord, RootRecord, ManifestRecord, SlotExtentRecord,
                                   DropColumnRecord, LabelRecord, WriterRecord, ManifestDeltaRecord,
                                   ExtentRecord, BackedChunksRecord, DiscardRecord>;

// A journal segment is any number of Snapshot batches, one SnapshotEnd batch, then Update batches.
// Since version 2 it may end with a Provisional batch of one block, which is in the last mirror
// only and is overwritten by the next batch.
enum class BatchKind : uint8_t { Snapshot, SnapshotEnd, Update, Provisional };
constexpr BatchKind get_last_enumerator(BatchKind /*tag*/) {
  return BatchKind::Provisional;
}

struct SegmentId {
  uint64_t number = 0;
  uint64_t nonce = 0;  // Tells apart interrupted attempts to write the same segment.
  FIRN_FIELDS(number, nonce)
  auto operator<=>(const SegmentId&) const = default;
};

// The unit of atomic update. Starts at a block boundary.
struct JournalBatch {
  static constexpr FormatType kFormat{"FJNL", 3, "metadata journal batch", 1};

  DiskId disk_id = 0;
  SegmentId segment_id;
  uint64_t offset = 0;  // Within the area.
  BatchKind kind = BatchKind::Update;
  Buffer records;
  FIRN_FIELDS(disk_id, segment_id, offset, kind, records)
};

void append_journal_record(const JournalRecord& record, std::vector<uint8_t>& output);

// Accepts arbitrary input.
Result<std::vector<JournalRecord>> decode_journal_records(ByteSpan bytes);

// The size on disk of a batch with `record_bytes` of records, including padding.
uint64_t get_batch_disk_bytes(size_t record_bytes);

}  // namespace firn::storage
