// Opening and metadata. disk_io.cc has the data path, disk_allocation.cc the chunks, and
// disk_space.cc the space accounting.
#include "storage/disk.h"

#include <algorithm>

#include "base/threshold.h"
#include "storage/block_io.h"

namespace firn::storage {
namespace {

constexpr Threshold kRecoveryConcurrency(16);
constexpr size_t kDamagedRangeCountMax = 4096;  // Per reply, besides one per column.

size_t get_manifest_extent_count(const Column& column) {
  return column.manifest ? column.manifest->extents.size() : 0;
}

uint64_t get_label_bytes(const Column& column) {
  return column.label ? get_encoded_size(*column.label) : 0;
}

std::optional<ColumnId> append_next_column(const ColumnMap& columns, const ChunkAllocator& chunks,
                                           std::optional<ColumnId> after,
                                           std::vector<uint8_t>& output) {
  const auto entry = after ? columns.upper_bound(*after) : columns.begin();
  if (entry == columns.end()) {
    append_journal_record(BackedChunksRecord{chunks.list_backed_masks()}, output);
    return std::nullopt;
  }
  entry->second->append_snapshot_records(output);
  return entry->first;
}

}  // namespace

Disk::Disk(Runtime& runtime, std::unique_ptr<MonitoredFile> file, const Superblock& superblock,
           AlignedBufferPool& buffers, const StorageServerOptions& options)
    : runtime_(runtime),
      file_(std::move(file)),
      scheduler_(runtime, *file_, options.disk_window_bytes),
      superblock_(superblock),
      buffers_(buffers),
      discard_delay_(options.discard_delay),
      incarnation_(runtime.generate_random()),
      chunks_(runtime, superblock.slot_count, superblock.extent_blocks),
      ledger_(runtime,
              {superblock.get_capacity_bytes(), get_allocation_unit_bytes(),
               superblock.get_slot_bytes()},
              [this] { return get_free_bytes(); }),
      checks_space_ledger_(options.checks_space_ledger),
      journal_(runtime, *file_, superblock_,
               std::bind_front(append_next_column, std::cref(columns_), std::cref(chunks_))) {}

Task<Result<void>> Disk::open() {
  const Result<JournalContent> content = co_await read_journal(*file_, superblock_);
  FIRN_CO_RETURN_IF_ERROR(content);
  Result<ColumnMap> columns = replay_journal(content->batches, superblock_.extent_blocks, chunks_);
  FIRN_CO_RETURN_IF_ERROR(columns);
  columns_ = std::move(*columns);
  chunks_.index_slots();
  FIRN_CO_RETURN_IF_ERROR(co_await damage_list_.load_ranges());
  std::vector<Extent*> appended_extents;
  for (const auto& [column_id, column] : columns_) {
    extent_count_ += column->extents.size();
    manifest_extent_count_ += get_manifest_extent_count(*column);
    label_bytes_ += get_label_bytes(*column);
    for (const auto& [extent_id, extent] : column->extents) {
      extent->admitted_end = extent->written_end = extent->stored_blocks.get_prefix_end();
      if (extent->append_limit != 0) {
        appended_extents.push_back(extent.get());
      }
    }
  }
  const std::function<Task<Result<void>>(size_t)> recover = [&](size_t index) {
    return recover_appended_blocks(*appended_extents[index]);
  };
  FIRN_CO_RETURN_IF_ERROR(
      co_await run_in_parallel(appended_extents.size(), kRecoveryConcurrency.get(), recover));
  // This also migrates the extents of earlier formats, which have whole slots.
  for (const auto& [column_id, column] : columns_) {
    for (const auto& [extent_id, extent] : column->extents) {
      extent->chunks.release_chunks(~chunks_.get_covering_mask(extent->get_listed_blocks()));
      column->used_bytes += extent->chunks.get_used_count() * get_allocation_unit_bytes();
    }
  }
  // After a killed process or a failed sync, writes are readable but not durable. A further sync
  // does not cover those of a failed one, so everything that may be affected is written again.
  const Buffer last_batch = pad_to_blocks(encode_envelope(content->last_batch).get_span());
  for (uint32_t mirror = 0; mirror < kJournalMirrorCount; ++mirror) {
    co_await rewrite_bytes(
        superblock_.get_journal_offset(content->position.area, mirror) + content->last_batch.offset,
        last_batch);
  }
  const Result<void> synced = co_await store_superblock(*file_, superblock_);
  if (!synced) {
    journal_.fail(synced.error());
  }
  journal_.start(content->position);
  tasks_.spawn(run_journal_maintenance());
  tasks_.spawn(run_space_maintenance());
  tasks_.spawn(run_device_checks());
  tasks_.spawn(run_credit_measurements());
  co_return Result<void>();
}

DiskStatus Disk::get_status() const {
  DiskStatus status{.capacity_bytes = superblock_.get_capacity_bytes(),
                    .space_state = get_space_state(),
                    .failure = get_health() ? "" : get_health().error().message,
                    .incarnation = incarnation_,
                    .column_count = static_cast<uint32_t>(columns_.size()),
                    .appended_bytes = counters_.appended_bytes,
                    .read_bytes = counters_.read_bytes,
                    .copied_bytes = counters_.copied_bytes,
                    .repaired_block_count = counters_.repaired_block_count,
                    .device_written_bytes = file_->get_written_bytes()};
  status.column_count_max = get_column_count_max();
  status.column_digest = 0;
  for (const auto& [column_id, column] : columns_) {
    *status.column_digest += hash_column_id(column_id);
    status.used_bytes += column->used_bytes;
    status.catching_up_column_count += column->is_catching_up(get_id()) ? 1 : 0;
    const size_t range_count_max =
        kDamagedRangeCountMax - std::min(status.damaged_ranges.size(), kDamagedRangeCountMax - 1);
    std::ranges::copy(column->list_damaged_ranges(range_count_max),
                      std::back_inserter(status.damaged_ranges));
    if (column->has_unlisted_damage) {
      status.damaged_ranges.push_back({column_id});
    }
  }
  status.usable_bytes = get_usable_bytes();
  status.shared_space = get_shared_space();
  status.read_error_count = file_->get_read_errors().get_total_error_count();
  status.recent_read_fault_count =
      file_->get_read_errors().count_recent_faults(runtime_.get_time());
  status.has_unmet_demand = has_unmet_demand();
  status.is_file_system_full = backing_store_full_ || journal_.is_out_of_space() ||
                               backing_free_bytes_ <= backing_reserve_bytes_;
  return status;
}

Result<std::shared_ptr<Column>> Disk::find_column(ColumnId column_id) const {
  const auto entry = columns_.find(column_id);
  if (entry == columns_.end()) {
    return make_error(ErrorCode::UnknownColumn, "disk {} has no record of column {}",
                      format_id(get_id()), format_column_id(column_id));
  }
  return entry->second;
}

Result<void> Disk::check_writable(const Column& column) const {
  if (column.dropped) {
    return make_error(ErrorCode::UnknownColumn, "disk {} has dropped column {}",
                      format_id(get_id()), format_column_id(column.id));
  }
  return get_health();
}

Result<std::shared_ptr<Column>> Disk::create_column(ColumnId column_id, const ColumnState& state,
                                                    uint64_t reserve_bytes) {
  FIRN_RETURN_IF_ERROR(check_column_space());
  auto column = std::make_shared<Column>();
  column->id = column_id;
  column->state = state;
  column->reset_request_times(runtime_.get_time());
  column->reserve_bytes = std::min(reserve_bytes, superblock_.get_capacity_bytes());
  column->state_sequence =
      journal_.add_record(ColumnStateRecord{column_id, state, column->reserve_bytes});
  columns_.emplace(column_id, column);
  return column;
}

void Disk::drop_column(Column& column) {
  journal_.add_record(DropColumnRecord{column.id});
  for (auto& [extent_id, extent] : column.extents) {
    delete_extent(column, std::move(extent));
  }
  column.extents.clear();
  column.dropped = true;
  ledger_.close_account(column.id);
  manifest_extent_count_ -= get_manifest_extent_count(column);
  label_bytes_ -= get_label_bytes(column);
  columns_.erase(column.id);
}

void Disk::install_state(Column& column, const ColumnState& state) {
  if (check_writable(column) && is_newer_state(state, column.state)) {
    if (std::exchange(column.state.generation, state.generation) != state.generation) {
      column.earlier_generation_request_time = column.request_time;
    }
    // Only a metadata store that was lost or rolled back can yield a lower version, or other
    // members in the same one.
    if (state.membership.version > column.state.membership.version) {
      column.state.membership = state.membership;
      // A writer may have renewed its lease under the previous membership, without this disk.
      column.reset_request_times(runtime_.get_time());
    }
    column.state_sequence =
        journal_.add_record(ColumnStateRecord{column.id, column.state, column.reserve_bytes});
  }
}

void Disk::bind_writer(Column& column, WriterBinding writer) {
  if (column.writer && column.writer->generation == writer.generation && column.writer != writer) {
    writer.writer_id = WriterBinding::kContestedId;
  }
  if (check_writable(column) && column.writer != writer &&
      (!column.writer || column.writer->generation <= writer.generation)) {
    column.writer = writer;
    journal_.add_record(WriterRecord{column.id, writer});
  }
}

Result<void> Disk::put_root(Column& column, const StampedRoot& root) {
  FIRN_RETURN_IF_ERROR(check_writable(column));
  FIRN_RETURN_IF_ERROR(validate_root(root));
  if (!column.root || root.stamp > column.root->stamp) {
    column.root = root;
    journal_.add_record(RootRecord{column.id, root});
  }
  return {};
}

Result<void> Disk::put_label(Column& column, const VolumeLabel& label) {
  FIRN_RETURN_IF_ERROR(check_writable(column));
  if (column.label && !label.is_newer_than(*column.label)) {
    return {};
  }
  const uint64_t total_bytes = label_bytes_ - get_label_bytes(column) + get_encoded_size(label);
  if (label.record.size() > VolumeLabel::kBytesMax ||
      (total_bytes > label_bytes_ && columns_.size() > compute_column_limit(total_bytes))) {
    return make_error(
        ErrorCode::NoSpace,
        "disk {} has no room for a label: size={} (limit {}) total={} column_count={}",
        format_id(get_id()), label.record.size(), VolumeLabel::kBytesMax, total_bytes,
        columns_.size());
  }
  FIRN_RETURN_IF_ERROR(check_metadata_space(total_bytes - std::min(total_bytes, label_bytes_),
                                            manifest_extent_count_));
  label_bytes_ = total_bytes;
  column.label = label;
  journal_.add_record(LabelRecord{column.id, label});
  return {};
}

Result<void> Disk::put_manifest(Column& column, Manifest manifest) {
  FIRN_RETURN_IF_ERROR(check_writable(column));
  if (column.get_manifest_stamp() >= manifest.stamp) {
    return {};
  }
  FIRN_RETURN_IF_ERROR(validate_manifest(manifest, superblock_.extent_blocks));
  FIRN_RETURN_IF_ERROR(check_manifest_space(column, manifest.extents.size()));
  manifest_extent_count_ += manifest.extents.size() - get_manifest_extent_count(column);
  column.manifest = IndexedManifest::from_manifest(manifest);
  journal_.add_record(ManifestRecord{column.id, std::move(manifest)});
  std::vector<ExtentId> deleted_ids;
  for (const auto& [extent_id, extent] : column.extents) {
    if (column.is_extent_deleted(extent_id)) {
      deleted_ids.push_back(extent_id);
    }
  }
  delete_unlisted_extents(column, deleted_ids);
  return {};
}

Result<void> Disk::put_manifest_delta(Column& column, const ManifestDelta& delta) {
  FIRN_RETURN_IF_ERROR(check_writable(column));
  if (!column.manifest || !column.manifest->accepts_delta(delta)) {
    return {};
  }
  FIRN_RETURN_IF_ERROR(validate_manifest(delta.changes, superblock_.extent_blocks));
  IndexedManifest& manifest = *column.manifest;
  const uint64_t previous_row_count = manifest.extents.size();
  FIRN_RETURN_IF_ERROR(check_manifest_space(column, manifest.count_rows_after(delta)));
  journal_.add_record(ManifestDeltaRecord{column.id, delta});
  delete_unlisted_extents(column, apply_manifest_delta(delta, manifest, column.extents));
  manifest_extent_count_ += manifest.extents.size() - previous_row_count;
  return {};
}

Result<void> Disk::check_manifest_space(const Column& column, uint64_t row_count) const {
  const uint64_t extent_count =
      manifest_extent_count_ - get_manifest_extent_count(column) + row_count;
  if (extent_count > superblock_.get_manifest_extent_count_max()) {
    return make_error(ErrorCode::NoSpace, "manifests list {} extents, but disk {} has {} slots",
                      extent_count, format_id(get_id()), superblock_.slot_count);
  }
  return check_metadata_space(0, extent_count);
}

void Disk::delete_unlisted_extents(Column& column, const std::vector<ExtentId>& extent_ids) {
  for (const ExtentId extent_id : extent_ids) {
    if (auto entry = column.extents.extract(extent_id)) {
      delete_extent(column, std::move(entry.mapped()));
    }
  }
  std::erase_if(column.damaged_blocks,
                [&](const auto& entry) { return column.is_extent_deleted(entry.first); });
}

void Disk::add_stored_blocks(Extent& extent, const BlockSet& blocks) {
  if (!extent.deleted) {
    extent.stored_blocks.add(blocks);
    extent.unverified_blocks.remove(blocks);
    journal_.add_record(extent.make_record());
  }
}

Task<Result<void>> Disk::commit_metadata() {
  Result<void> result = co_await journal_.wait_until_durable(journal_.get_last_sequence());
  free_deleted_extents();
  co_return result;
}

Task<> Disk::store_damaged_ranges() {
  if (!get_health()) {
    co_return;
  }
  const Result<void> result = co_await damage_list_.store_ranges();
  if (!result) {
    std::ignore = handle_write_error(result.error());
  }
}

Task<Result<void>> Disk::wait_until_state_durable(const Column& column) {
  return journal_.wait_until_durable(column.state_sequence);
}

}  // namespace firn::storage
