#include "storage/journal_replay.h"

namespace firn::storage {
namespace {

// Within a snapshot, updates of a column may precede its ColumnStateRecord.
struct ReplayedColumn {
  std::optional<ColumnStateRecord> state_record;
  std::optional<StampedRoot> root;
  std::optional<IndexedManifest> manifest;
  std::optional<VolumeLabel> label;
  std::optional<WriterBinding> writer;
  absl::btree_map<ExtentId, ExtentRecord> extents;
};

struct RecordApplier {
  void operator()(ColumnStateRecord& record) { columns[record.column_id].state_record = record; }
  void operator()(RootRecord& record) { columns[record.column_id].root = std::move(record.root); }
  void operator()(ManifestRecord& record) {
    ReplayedColumn& column = columns[record.column_id];
    has_invalid_manifest |= !validate_manifest(record.manifest, extent_blocks);
    column.manifest = IndexedManifest::from_manifest(record.manifest);
    absl::erase_if(column.extents, [&](const auto& entry) {
      return column.manifest->is_extent_deleted(entry.first);
    });
  }
  void operator()(ManifestDeltaRecord& record) {
    ReplayedColumn& column = columns[record.column_id];
    // The delta precedes the column's part of the snapshot, whose manifest includes it.
    if (!column.manifest) {
      return;
    }
    has_invalid_manifest |= !column.manifest->accepts_delta(record.delta) ||
                            !validate_manifest(record.delta.changes, extent_blocks);
    for (const ExtentId id : apply_manifest_delta(record.delta, *column.manifest, column.extents)) {
      column.extents.erase(id);
    }
  }
  void operator()(SlotExtentRecord& record) {
    const uint32_t chunk_count = chunks.get_chunks_per_slot();
    if (record.slot >= chunks.get_chunk_count() / chunk_count) {
      has_invalid_chunks = true;
      return;
    }
    // These versions filled the slots in order, and did not record discards.
    for (; backed_slot_count < record.slot; ++backed_slot_count) {
      chunks.restore_backing({backed_slot_count * chunk_count, chunk_count}, true);
    }
    ExtentRecord converted{record.column_id,
                           std::move(record.extent),
                           {make_chunk_mask(0, chunk_count), 1, {record.slot * chunk_count}},
                           record.append_limit};
    (*this)(converted);
  }
  void operator()(BackedChunksRecord& record) {
    has_invalid_chunks |= !chunks.restore_backed_masks(record.slot_masks);
  }
  void operator()(DiscardRecord& record) {
    has_invalid_chunks |= !chunks.restore_backing({record.address, record.chunk_count}, false);
  }
  void operator()(ExtentRecord& record) {
    const auto ranges = list_chunk_ranges(record.chunks, chunks.get_chunks_per_slot());
    if (!ranges) {
      has_invalid_chunks = true;
      return;
    }
    for (const ChunkRange range : *ranges) {
      has_invalid_chunks |= !chunks.restore_backing(range, true);
    }
    ExtentRecord& entry = columns[record.column_id].extents[record.extent.extent_id];
    entry = std::move(record);
  }
  void operator()(LabelRecord& record) { columns[record.column_id].label = record.label; }
  void operator()(WriterRecord& record) { columns[record.column_id].writer = record.writer; }
  void operator()(DropColumnRecord& record) { columns.erase(record.column_id); }

  uint32_t extent_blocks = 0;
  ChunkAllocator& chunks;
  std::map<ColumnId, ReplayedColumn> columns;
  uint32_t backed_slot_count = 0;
  bool has_invalid_manifest = false;
  bool has_invalid_chunks = false;
};

Result<std::shared_ptr<Extent>> build_extent(ExtentRecord& record, uint32_t extent_blocks,
                                             ChunkAllocator& chunks) {
  Result<BlockSet> blocks =
      BlockSet::from_ranges(std::move(record.extent.stored_blocks), extent_blocks);
  FIRN_RETURN_IF_ERROR(blocks);
  auto extent =
      std::make_shared<Extent>(record.column_id, get_extent_identity(record.extent), chunks);
  if (!extent->chunks.claim_layout(record.chunks) || record.append_limit > extent_blocks ||
      (chunks.get_covering_mask(*blocks) & ~record.chunks.mapped_mask) != 0) {
    return make_error(
        ErrorCode::Corrupt, "invalid record of extent {}: mapped_mask={:#x} append_limit={}",
        format_extent_id(record.extent.extent_id), record.chunks.mapped_mask, record.append_limit);
  }
  extent->stored_blocks = std::move(*blocks);
  extent->append_limit = record.append_limit;
  return extent;
}

}  // namespace

Result<ColumnMap> replay_journal(std::span<const Buffer> batches, uint32_t extent_blocks,
                                 ChunkAllocator& chunks) {
  RecordApplier applier{.extent_blocks = extent_blocks, .chunks = chunks};
  for (const Buffer& batch : batches) {
    Result<std::vector<JournalRecord>> records = decode_journal_records(batch.get_span());
    FIRN_RETURN_IF_ERROR(records);
    for (JournalRecord& record : *records) {
      std::visit(applier, record);
    }
  }
  if (applier.has_invalid_manifest) {
    return make_error(ErrorCode::Corrupt, "the journal has an invalid manifest record");
  }
  if (applier.has_invalid_chunks) {
    return make_error(ErrorCode::Corrupt, "the journal has a record with invalid chunks");
  }
  ColumnMap columns;
  for (auto& [column_id, replayed] : applier.columns) {
    if (!replayed.state_record) {
      return make_error(ErrorCode::Corrupt, "column {} has incomplete or invalid journal records",
                        format_column_id(column_id));
    }
    const auto column = std::make_shared<Column>();
    column->id = column_id;
    column->state = std::move(replayed.state_record->state);
    column->reserve_bytes = replayed.state_record->reserve_bytes;
    column->root = std::move(replayed.root);
    column->label = std::move(replayed.label);
    column->writer = replayed.writer;
    column->manifest = std::move(replayed.manifest);
    for (auto& [extent_id, record] : replayed.extents) {
      Result<std::shared_ptr<Extent>> extent = build_extent(record, extent_blocks, chunks);
      FIRN_RETURN_IF_ERROR(extent);
      column->extents.emplace(extent_id, std::move(*extent));
    }
    columns.emplace(column_id, column);
  }
  return columns;
}

}  // namespace firn::storage
