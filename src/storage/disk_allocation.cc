// How a Disk gives chunks and journal space to its extents, takes them back, and discards chunks.
// disk_space.cc decides whether an allocation is allowed.
#include "base/threshold.h"
#include "storage/block_io.h"
#include "storage/disk.h"

namespace firn::storage {
namespace {

// Upper bounds of the records in a snapshot; see docs/internals/disk-format.md.
constexpr int64_t kColumnRecordBytes = 4032;  // Without the label and the manifest rows.
constexpr int64_t kExtentRecordBytes = 66;    // With two block ranges, without run addresses.
constexpr int64_t kManifestRowBytes = 21;
constexpr int64_t kBatchHeaderBytes = 64;
// The last extents that the metadata has space for are kept for freeing others.
constexpr int64_t kExtentMarginDivisor = 16;

constexpr uint64_t kNewLabelBytes = kKiB;  // Of a volume that has never been attached.

constexpr Duration kMaintenanceInterval = 1s;
constexpr uint32_t kSpaceProbeBlocks = 256;
constexpr Threshold kDiscardBytesMax(32 * kMiB, 16 * kKiB);
// Some devices execute nothing else during a discard, so discards get a tenth of the time.
constexpr int kDiscardPauseFactor = 9;

}  // namespace

// Reserves a run address for every chunk, so that an existing extent can always grow, and a
// manifest row for every extent, so that the next manifest always fits.
int64_t Disk::get_spare_metadata_bytes(uint64_t manifest_row_count) const {
  const uint64_t reserved_bytes =
      kBatchHeaderBytes + (columns_.size() * kColumnRecordBytes) + label_bytes_ +
      (extent_count_ * kExtentRecordBytes) +
      (std::max(extent_count_, manifest_row_count) * kManifestRowBytes) +
      ((uint64_t{chunks_.get_chunk_count()} + superblock_.slot_count) * sizeof(uint32_t));
  return static_cast<int64_t>(superblock_.get_journal_area_bytes() - reserved_bytes);
}

Result<void> Disk::check_metadata_space(uint64_t added_bytes, uint64_t manifest_row_count) const {
  const int64_t spare_bytes =
      get_spare_metadata_bytes(manifest_row_count) - static_cast<int64_t>(added_bytes);
  if (spare_bytes < std::min<int64_t>(0, get_spare_metadata_bytes(manifest_extent_count_))) {
    return make_error(ErrorCode::NoSpace,
                      "the metadata journal of disk {} is full: column_count={} extent_count={} "
                      "manifest_row_count={}; add disks or delete volumes",
                      format_id(get_id()), columns_.size(), extent_count_, manifest_row_count);
  }
  return {};
}

uint64_t Disk::compute_column_limit(uint64_t label_bytes) const {
  const uint64_t excess_bytes =
      label_bytes - std::min(label_bytes, superblock_.get_label_bytes_max());
  return superblock_.column_count_max -
         std::min<uint64_t>(superblock_.column_count_max,
                            divide_rounding_up(excess_bytes, kColumnRecordBytes));
}

Result<void> Disk::check_column_space() const {
  if (const uint64_t limit = compute_column_limit(label_bytes_ + kNewLabelBytes);
      columns_.size() >= limit) {
    return make_error(ErrorCode::NoSpace,
                      "disk {} has its maximum of {} columns; add disks or delete volumes",
                      format_id(get_id()), limit);
  }
  return check_metadata_space(kColumnRecordBytes, manifest_extent_count_);
}

uint32_t Disk::get_column_count_max() const {
  const int64_t spare_count =
      std::max<int64_t>(0, get_spare_metadata_bytes(manifest_extent_count_) / kColumnRecordBytes);
  return std::min(compute_column_limit(label_bytes_ + kNewLabelBytes),
                  columns_.size() + spare_count);
}

SpaceUse Disk::get_first_use_for_metadata() const {
  const auto count_max = static_cast<int64_t>(superblock_.get_extent_count_max());
  const int64_t spare_count = std::min(
      count_max - static_cast<int64_t>(extent_count_),
      get_spare_metadata_bytes(manifest_extent_count_) / (kExtentRecordBytes + kManifestRowBytes));
  const int64_t margin = count_max / kExtentMarginDivisor;
  if (spare_count > margin / 2) {
    return spare_count > margin ? SpaceUse::Repair : SpaceUse::Data;
  }
  if (spare_count > margin / 4) {
    return SpaceUse::Reclamation;
  }
  return spare_count > 0 ? SpaceUse::Checkpoint : SpaceUse::None;
}

Result<std::shared_ptr<Extent>> Disk::find_or_make_extent(const Column& column,
                                                          ExtentIdentity identity) {
  FIRN_RETURN_IF_ERROR(check_writable(column));
  if (std::shared_ptr<Extent> extent = column.find_extent(identity.id)) {
    if (extent->identity != identity) {
      return make_error(ErrorCode::Conflict, "extent {} exists with another nonce or kind",
                        format_extent_id(identity.id));
    }
    return extent;
  }
  if (column.is_extent_deleted(identity.id)) {
    return make_error(ErrorCode::Conflict, "extent {} is deleted", format_extent_id(identity.id));
  }
  return std::make_shared<Extent>(column.id, identity, chunks_);
}

Result<std::shared_ptr<Extent>> Disk::allocate_extent_space(Column& column, ExtentIdentity identity,
                                                            const BlockSet& blocks, SpaceUse use) {
  Result<std::shared_ptr<Extent>> extent = find_or_make_extent(column, identity);
  FIRN_RETURN_IF_ERROR(extent);
  FIRN_RETURN_IF_ERROR(allocate_chunks(column, *extent, chunks_.get_covering_mask(blocks), use));
  return extent;
}

Result<void> Disk::allocate_chunks(Column& column, const std::shared_ptr<Extent>& extent,
                                   ChunkMask mask, SpaceUse use) {
  const uint64_t added_bytes =
      std::popcount(mask & ~extent->chunks.get_used_mask()) * get_allocation_unit_bytes();
  if (added_bytes == 0) {
    return {};
  }
  const bool is_new = !column.extents.contains(extent->identity.id);
  if (is_new &&
      (use == SpaceUse::CatchUp ? SpaceUse::Reclamation : use) < get_first_use_for_metadata()) {
    return make_error(ErrorCode::NoSpace,
                      "disk {} has no metadata space for another extent: extent_count={}; discard "
                      "data, or add disks",
                      format_id(get_id()), extent_count_);
  }
  free_deleted_extents();
  FIRN_RETURN_IF_ERROR(charge_space(column, added_bytes, use));
  extent->chunks.use_chunks(mask & extent->chunks.get_mapped_mask());
  unassign_free_chunks(std::popcount(mask & ~extent->chunks.get_mapped_mask()));
  extent->chunks.use_chunks(mask);
  column.used_bytes += added_bytes;
  if (is_new) {
    column.extents.emplace(extent->identity.id, extent);
    ++extent_count_;
  }
  return {};
}

// Leaves at least as many chunks unassigned as are preallocated, so that few are taken back.
uint32_t Disk::preallocate_chunks(Extent& extent, uint32_t append_limit) {
  const ChunkMask mask = chunks_.get_covering_mask(BlockRange{extent.admitted_end, append_limit});
  const uint32_t added_count = std::popcount(mask & ~extent.chunks.get_mapped_mask());
  if (chunks_.get_unassigned_count() < chunks_.get_preallocated_count() + (2 * added_count)) {
    return round_up(extent.admitted_end, chunks_.get_chunk_blocks());
  }
  extent.chunks.preallocate_chunks(mask);
  return append_limit;
}

// Nothing was written to the released chunks, so another extent may have them at once: its record
// follows this extent's, and its blocks are invalid for this extent.
void Disk::lower_append_limit(Extent& extent, uint32_t append_limit) {
  extent.append_limit = append_limit;
  extent.chunks.release_chunks(extent.chunks.get_preallocated_mask() &
                               ~chunks_.get_covering_mask(BlockRange{0, append_limit}));
}

void Disk::unassign_free_chunks(uint32_t required_count) {
  for (IntrusiveList<Extent>* extents : {&idle_extents_, &open_extents_}) {
    for (auto entry = extents->begin();
         entry != extents->end() && chunks_.get_unassigned_count() < required_count; ++entry) {
      if (entry->chunks.get_preallocated_mask() != 0) {
        lower_append_limit(*entry, round_up(entry->admitted_end, chunks_.get_chunk_blocks()));
        journal_.add_optional_record(entry->make_record());
      }
    }
  }
  if (chunks_.get_unassigned_count() < required_count) {
    chunks_.release_withheld_range();
    has_allocated_withheld_chunks_ = true;
  }
}

void Disk::delete_extent(Column& column, std::shared_ptr<Extent> extent) {
  const uint64_t used_bytes = extent->chunks.get_used_count() * get_allocation_unit_bytes();
  column.used_bytes -= used_bytes;
  ledger_.refund_space(column.id, used_bytes);
  --extent_count_;
  extent->chunks.release_chunks(extent->chunks.get_preallocated_mask());
  extent->deleted = true;
  extent->unlink();
  deleted_extents_.push_back({journal_.get_last_sequence(), std::move(extent)});
}

void Disk::free_deleted_extents() {
  while (!deleted_extents_.empty() && journal_.is_durable(deleted_extents_.front().sequence)) {
    deleted_extents_.pop_front();
  }
}

Task<> Disk::run_space_maintenance() {
  while (get_health()) {
    free_deleted_extents();
    refresh_backing_space();
    ledger_.expire_holds();
    const bool needs_space = backing_store_full_ || journal_.is_out_of_space() ||
                             backing_free_bytes_ <= 2 * backing_reserve_bytes_;
    const TimePoint start_time = runtime_.get_time();
    const bool has_discarded =
        co_await discard_free_chunks(start_time - (needs_space ? 0ns : discard_delay_));
    if (!has_discarded) {
      if (backing_store_full_) {
        co_await probe_backing_space();
      }
      co_await runtime_.sleep_for(kMaintenanceInterval);
    } else if (!needs_space) {
      co_await runtime_.sleep_for(kDiscardPauseFactor * (runtime_.get_time() - start_time));
    }
  }
}

Task<bool> Disk::discard_free_chunks(TimePoint release_time_max) {
  const uint64_t chunk_bytes = get_allocation_unit_bytes();
  const ChunkRange range = chunks_.withhold_for_discard(
      release_time_max, divide_rounding_up(kDiscardBytesMax.get(), chunk_bytes));
  if (range.count == 0) {
    co_return false;
  }
  journal_.add_optional_record(DiscardRecord{range.address, range.count});
  std::ignore = co_await scheduler_.discard(
      superblock_.get_data_offset(0) + (range.address * chunk_bytes), range.count * chunk_bytes);
  chunks_.release_withheld_range();
  has_allocated_withheld_chunks_ = false;
  discard_end_.notify_all();
  co_return true;
}

// No allocation succeeds meanwhile, so none needs the chunks of the probe.
Task<> Disk::probe_backing_space() {
  const uint32_t chunk_blocks = chunks_.get_chunk_blocks();
  const uint32_t chunk_count = std::min<uint32_t>(
      {static_cast<uint32_t>(divide_rounding_up(kSpaceProbeBlocks, chunk_blocks)),
       chunks_.get_chunks_per_slot(), chunks_.get_free_count()});
  if (chunk_count == 0) {
    co_return;
  }
  Extent probe({}, {}, chunks_);
  unassign_free_chunks(chunk_count);
  probe.chunks.use_chunks(make_chunk_mask(0, chunk_count));
  const Buffer zeros = pad_to_blocks({}, size_t{chunk_count} * chunk_blocks * kBlockBytes);
  const Result<void> result = co_await write_blocks(probe, 0, zeros, IoClass::Repair);
  backing_store_full_ = !result;
}

}  // namespace firn::storage
