#include "volume/cleaning/compactor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "volume/cleaning/relocator.h"

namespace firn {
namespace {

// A request reads and writes much more than an append, so it has a longer timeout, and does not
// count towards the slowness of its disks.
constexpr int kTimeoutDeadlineFactor = 8;
constexpr Duration kTimeoutMin = 250ms;
// Each failure abandons an extent, and so costs the column a slot.
constexpr Duration kRetryInterval = 2s;
constexpr Duration kRequestCost = 10us;

uint32_t get_record_bytes_max(const ExtentTable& extents) {
  return std::min(kCompactionBytesMax, extents.get_record_payload_limit());
}

// Removes the ranges of one record from the front of `ranges`. Splits a range only to fill the
// `free_bytes` of the open extent, or if it alone exceeds `record_bytes_max`.
std::vector<MappedRange> take_record_ranges(std::span<MappedRange>& ranges, uint32_t free_bytes,
                                            uint32_t record_bytes_max) {
  std::vector<MappedRange> taken;
  uint32_t free_sectors = std::min(free_bytes, record_bytes_max) / kSectorBytes;
  while (
      !ranges.empty() && free_sectors > 0 && taken.size() < kCompactionRangeCountMax &&
      (ranges[0].sector_count <= free_sectors || taken.empty() || free_bytes <= record_bytes_max)) {
    taken.push_back(ranges[0].take_prefix(free_sectors));
    free_sectors -= taken.back().sector_count;
    ranges = ranges.subspan(ranges[0].sector_count == 0 ? 1 : 0);
  }
  return taken;
}

}  // namespace

Task<> Compactor::compact_extent(SourceExtent& source, ColdTier tier) {
  const uint32_t column_index = store_.extents.get(source.index).column_index;
  ColumnProgress& column = columns_[column_index];
  // Otherwise it would wait for the requests that a stalled member has not answered.
  if (!is_column_suitable(column_index)) {
    co_return;
  }
  ++column.queued_victim_count;
  absl::Cleanup leave_queue = [&column] { --column.queued_victim_count; };
  const Semaphore::Permit permit = co_await column.permits.acquire();
  std::move(leave_queue).Invoke();
  const uint32_t record_bytes_max = get_record_bytes_max(store_.extents);
  std::vector<MappedRange> failed_ranges;
  std::span<MappedRange> remainder = source.ranges;
  while (!remainder.empty() && failed_ranges.empty() && is_column_suitable(column_index)) {
    const uint32_t free_blocks =
        store_.writer.get_allocator().get_free_compaction_blocks(column_index, tier);
    std::vector<MappedRange> ranges =
        take_record_ranges(remainder, free_blocks * kBlockDataBytes, record_bytes_max);
    const Result<void> result = co_await compact_ranges(ranges, tier);
    if (!result) {
      spdlog::debug("volume {}: column {} cannot compact: {}", store_.name, column_index,
                    result.error().message);
      column.retry_time = store_.environment.runtime.get_time() + kRetryInterval;
      failed_ranges = std::move(ranges);
    }
  }
  failed_ranges.insert(failed_ranges.end(), remainder.begin(), remainder.end());
  source.ranges = std::move(failed_ranges);
}

Duration Compactor::get_timeout() const {
  return std::max(kTimeoutMin, kTimeoutDeadlineFactor * store_.columns.get_deadline());
}

bool Compactor::must_keep_two_copies(uint32_t column_index) const {
  return store_.columns.get_write_set(column_index).size() == 2 &&
         store_.columns.get_space_offer().mean_free_fraction < kScarceFreeFraction;
}

// Copying through the agent moves data off columns that have stalled, have fewer than three copies,
// or lack space for the copies. For a column that is merely slow or full, it would load the
// volume's thread just when that is behind.
bool Compactor::is_column_suitable(uint32_t column_index) const {
  const TimePoint now = store_.environment.runtime.get_time();
  const ColumnSet& columns = store_.columns;
  const ColumnMembership& membership = columns.get_membership(column_index);
  const auto is_answering = [stall_time = now - get_timeout()](const ColumnSet::Replica& replica) {
    return replica.is_operational() && !replica.last_error &&
           replica.health->get_oldest_send_time() > stall_time;
  };
  return columns.check_health() && !columns.is_generation_exhausted() &&
         now >= columns_[column_index].retry_time &&
         std::ranges::all_of(columns.get_write_set(column_index), is_answering) &&
         membership.count_members(MemberState::Active) >= 2 &&
         (columns.get_write_set(column_index).size() > 2 || must_keep_two_copies(column_index)) &&
         columns.can_allocate(column_index, SpaceUse::Reclamation,
                              store_.extents.get_allocated_bytes(
                                  get_record_block_count(get_record_bytes_max(store_.extents))));
}

Task<Result<void>> Compactor::compact_ranges(std::span<const MappedRange> ranges, ColdTier tier) {
  ExtentTable& extents = store_.extents;
  const StoredRange origin = extents.get_range(ranges[0].location, 0);
  CompactRequest request{.source = {origin.extent_id, origin.nonce}};
  std::vector<SourceRange>& source_ranges = request.source.ranges;
  uint32_t size = 0;
  for (const MappedRange& range : ranges) {
    if (source_ranges.empty() ||
        source_ranges.back().offset + source_ranges.back().size != range.location.offset) {
      source_ranges.push_back({range.location.offset, 0});
    }
    source_ranges.back().size += range.sector_count * kSectorBytes;
    size += range.sector_count * kSectorBytes;
  }
  const uint32_t block_count = get_record_block_count(size);
  const BlockAllocator::ReservedBlocks blocks =
      store_.writer.get_allocator().reserve_compaction_blocks(origin.column_index, tier, size);
  const auto allocation = store_.columns.track_allocation(origin.column_index, blocks.added_bytes);
  request.extent_id = extents.get(blocks.extent_index).id;
  request.nonce = extents.get(blocks.extent_index).nonce;
  request.first_block = blocks.first_block;

  std::optional<uint32_t> checksum;
  const auto check_reply = [&](const CompactRequest::Reply& reply) -> Result<void> {
    if (!reply.checksum) {
      return make_error(ErrorCode::NotFound, "a member cannot read the source extent");
    }
    if (checksum.value_or(*reply.checksum) != *reply.checksum) {
      spdlog::error("volume {}: members of column {} built different records: {:#x} and {:#x}",
                    store_.name, origin.column_index, *checksum, *reply.checksum);
      return make_error(ErrorCode::Corrupt, "compaction checksum mismatch");
    }
    checksum = reply.checksum;
    return {};
  };
  work_.add_cost(kRequestCost);
  Task<Result<void>> call =
      store_.columns.call_write_set(origin.column_index, std::move(request), {}, check_reply);
  const Result<void> result =
      co_await run_with_timeout(store_.environment.runtime, get_timeout(), std::move(call));
  if (!result) {
    extents.abandon(blocks.extent_index);
    co_return result;
  }
  extents.extend_stored_blocks(blocks.extent_index, blocks.first_block + block_count);
  compacted_bytes_ += size;
  const Location location{blocks.extent_index, blocks.first_block * kBlockDataBytes};
  co_await remap_ranges(store_.map, ranges, location, work_);
  co_return Result<void>{};
}

}  // namespace firn
