#include "volume/extents/block_allocator.h"

#include <algorithm>

namespace firn {
namespace {

// One for the map, one for cold records, and one that has just been filled.
constexpr size_t kPackedOpenExtentCountMax = 3;

}  // namespace

BlockAllocator::BlockAllocator(VolumeEnvironment environment, ColumnSet& columns,
                               ExtentTable& extents)
    : runtime_(environment.runtime),
      columns_(columns),
      extents_(extents),
      payload_bytes_max_(std::min<uint64_t>(environment.options.record_payload_bytes_max,
                                            extents.get_record_payload_limit())),
      open_extents_(columns.size()),
      next_extent_counter_(environment.options.first_stamp_counter) {}

BlockAllocator::ReservedBlocks BlockAllocator::reserve_blocks(uint32_t column_index,
                                                              const OutgoingRecord& record) {
  return reserve_stream_blocks(column_index, record.kind, get_stream(record),
                               get_total_size(record.bytes));
}

uint32_t BlockAllocator::get_free_blocks(uint32_t column_index,
                                         const OutgoingRecord& record) const {
  return get_free_stream_blocks(column_index, get_stream(record));
}

uint32_t BlockAllocator::get_free_compaction_blocks(uint32_t column_index, ColdTier tier) const {
  return get_free_stream_blocks(column_index, kFirstCompactionStream + std::to_underlying(tier));
}

uint32_t BlockAllocator::get_free_stream_blocks(uint32_t column_index, size_t stream) const {
  const auto& open = open_extents_[column_index][stream];
  const uint32_t used_blocks = is_open(open) ? extents_.get(open->index).appended_blocks : 0;
  // A full extent is followed by an empty one.
  return extents_.get_extent_blocks() - (used_blocks % extents_.get_extent_blocks());
}

bool BlockAllocator::needs_slot(RecordDestination destination, const OutgoingRecord& record) const {
  const auto& open = open_extents_[destination.column_index][get_stream(record)];
  return !is_open(open) || !can_extend(*open, destination, std::max(record.get_block_count(), 1U));
}

uint64_t BlockAllocator::get_added_bytes(RecordDestination destination,
                                         const OutgoingRecord& record) const {
  const auto& open = open_extents_[destination.column_index][get_stream(record)];
  const uint32_t first_block =
      needs_slot(destination, record) ? 0 : extents_.get(open->index).appended_blocks;
  return extents_.get_allocated_bytes(first_block + std::max(record.get_block_count(), 1U)) -
         extents_.get_allocated_bytes(first_block);
}

size_t BlockAllocator::get_stream(const OutgoingRecord& record) {
  return record.tier == ColdTier::Old ? kOldColdStream : std::to_underlying(record.kind);
}

bool BlockAllocator::can_extend(const OpenExtent& open, RecordDestination destination,
                                uint32_t block_count) const {
  return open.membership_version == destination.membership_version &&
         extents_.get(open.index).appended_blocks + block_count <= extents_.get_extent_blocks();
}

// The cleaner may have closed the extent, and its index may have been reused since.
bool BlockAllocator::is_open(const std::optional<OpenExtent>& open) const {
  return open && extents_.get(open->index).open && extents_.get(open->index).id == open->id;
}

// Whether full records and one more block would need under five sixths of the extent's blocks. A
// copy has a few short records too, but then still fewer blocks, so repeated cleaning ends.
bool BlockAllocator::has_avoidable_padding(const OpenExtent& open) const {
  const uint32_t packed_blocks =
      (open.record_bytes / payload_bytes_max_ * get_record_block_count(payload_bytes_max_)) +
      get_record_block_count(open.record_bytes % payload_bytes_max_);
  return 6 * (packed_blocks + 1) < 5 * extents_.get(open.index).appended_blocks;
}

uint32_t BlockAllocator::get_open_extent(RecordDestination destination, ExtentKind kind,
                                         size_t stream, uint32_t block_count) {
  std::optional<OpenExtent>& open = open_extents_[destination.column_index][stream];
  if (is_open(open)) {
    if (can_extend(*open, destination, block_count)) {
      return open->index;
    }
    if (open->membership_version == destination.membership_version &&
        !(kind == ExtentKind::Cold && has_avoidable_padding(*open))) {
      extents_.close(open->index);
    } else {
      extents_.abandon(open->index);
    }
  }
  const Extent extent{.id = get_next_extent_id(),
                      .nonce = runtime_.generate_random(),
                      .column_index = destination.column_index,
                      .kind = kind,
                      .open = true};
  next_extent_counter_ = columns_.increment_stamp_counter(next_extent_counter_);
  open = {extents_.add(extent), extent.id, destination.membership_version};
  return open->index;
}

BlockAllocator::ReservedBlocks BlockAllocator::reserve_stream_blocks(uint32_t column_index,
                                                                     ExtentKind kind, size_t stream,
                                                                     uint32_t record_bytes) {
  const RecordDestination destination{column_index, columns_.get_membership(column_index).version};
  const uint32_t block_count = get_record_block_count(record_bytes);
  const uint32_t extent_index = get_open_extent(destination, kind, stream, block_count);
  open_extents_[column_index][stream]->record_bytes += record_bytes;
  const uint32_t first_block = extents_.get(extent_index).appended_blocks;
  extents_.add_appended_blocks(extent_index, block_count);
  const uint64_t added_bytes = extents_.get_allocated_bytes(first_block + block_count) -
                               extents_.get_allocated_bytes(first_block);
  appended_bytes_ += uint64_t{block_count} * kBlockBytes;
  return {extent_index, first_block, ExtentTable::Pin(extents_, extent_index), added_bytes};
}

std::vector<uint32_t> BlockAllocator::list_packable_extents() const {
  std::vector<uint32_t> extent_indexes;
  for (const auto& streams : open_extents_) {
    for (const std::optional<OpenExtent>& open : streams) {
      if (is_open(open) && extents_.get(open->index).kind != ExtentKind::Log &&
          extents_.is_movable(extents_.get(open->index))) {
        extent_indexes.push_back(open->index);
      }
    }
  }
  if (extent_indexes.size() <= kPackedOpenExtentCountMax) {
    extent_indexes.clear();
  }
  return extent_indexes;
}

bool BlockAllocator::close_surplus_extents() {
  const std::vector<uint32_t> extent_indexes = list_packable_extents();
  for (const uint32_t index : extent_indexes) {
    extents_.abandon(index);
  }
  return !extent_indexes.empty();
}

// The extents that stay open after packing may be in any column.
std::vector<uint64_t> BlockAllocator::add_packable_bytes(std::vector<uint64_t> column_bytes) const {
  const std::vector<uint32_t> extent_indexes = list_packable_extents();
  for (const uint32_t index : extent_indexes) {
    const Extent& extent = extents_.get(index);
    column_bytes[extent.column_index] +=
        (extents_.get_allocated_bytes(extent.appended_blocks) - extent.live_bytes) *
        (extent_indexes.size() - kPackedOpenExtentCountMax) / extent_indexes.size();
  }
  return column_bytes;
}

BlockAllocator::ReservedBlocks BlockAllocator::reserve_compaction_blocks(uint32_t column_index,
                                                                         ColdTier tier,
                                                                         uint32_t record_bytes) {
  return reserve_stream_blocks(column_index, ExtentKind::Cold,
                               kFirstCompactionStream + std::to_underlying(tier), record_bytes);
}

}  // namespace firn
