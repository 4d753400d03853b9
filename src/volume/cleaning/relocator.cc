#include "volume/cleaning/relocator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "volume/columns/space_reserver.h"

namespace firn {
namespace {

constexpr size_t kReadsPerRecordMax = 32;
// One unreachable column must not stop the cleaning of the others.
constexpr Duration kReadTimeout = 10s;
constexpr Duration kRemapCost = 1500ns;
constexpr Duration kReadCost = 5us;

}  // namespace

Task<> remap_ranges(BlockMap& map, std::span<const MappedRange> ranges, Location location,
                    WorkQueue& work) {
  for (size_t index = 0, prefetched_count = 0; index < ranges.size(); ++index) {
    while (prefetched_count < std::min(index + BlockMap::kPrefetchDistance, ranges.size())) {
      map.prefetch_sector(ranges[prefetched_count++].sector);
    }
    const MappedRange& range = ranges[index];
    map.remap(range, location);
    location = location.skip_sectors(range.sector_count);
    if (work.add_cost(kRemapCost)) {
      co_await work.wait_for_slice();
    }
  }
}

Task<> Relocator::add_ranges(std::span<const MappedRange> ranges, ColdTier tier) {
  const uint32_t record_bytes = store_.writer.get_payload_bytes_max();
  Batch& batch = open_batches_[std::to_underlying(tier)];
  for (MappedRange range : ranges) {
    while (range.sector_count > 0) {
      const MappedRange part = range.take_prefix((record_bytes - batch.size) / kSectorBytes);
      batch.tier = tier;
      batch.ranges.push_back(part);
      batch.record_offsets.push_back(batch.size);
      batch.pins.emplace_back(store_.extents, part.location.extent_index);
      batch.size += part.sector_count * kSectorBytes;
      if (batch.size == record_bytes) {
        Task<> start = start_batch(std::exchange(batch, {}));
        co_await start;
      }
    }
  }
}

Task<> Relocator::start_open_batches() {
  for (Batch& batch : open_batches_) {
    if (batch.size > 0) {
      Task<> start = start_batch(std::exchange(batch, {}));
      co_await start;
    }
  }
}

Task<Result<void>> Relocator::finish() {
  co_await start_open_batches();
  co_await copies_.join();
  for (const auto& [index, pin] : damaged_extents_) {
    store_.extents.exempt_from_cleaning(index);
  }
  PageSet deferred_pages = store_.map.get_unsettled_pages();
  for (size_t index = deferred_pages.find_first(); index != PageSet::npos;
       index = deferred_pages.find_next(index)) {
    deferred_pages[index] = !store_.map.find_page(index)->remaps.empty();
  }
  const Result<void> remapped = co_await store_.pager.load_pages(deferred_pages, work_);
  co_return first_failure_ ? remapped : first_failure_;
}

Task<> Relocator::start_batch(Batch batch) {
  Semaphore::Permit permit = co_await permits_.acquire();
  if (stop_when_full_ && store_.columns.is_full()) {
    co_return;
  }
  const Duration cost =
      (std::ssize(batch.ranges) * kReadCost) + RecordWriter::estimate_cost(batch.size);
  copies_.spawn(copy_batch(std::move(batch), std::move(permit)));
  if (work_.add_cost(cost)) {
    co_await work_.wait_for_slice();
  }
}

Task<Result<void>> Relocator::read_range(MappedRange range, std::span<uint8_t> output) {
  const StoredRange stored = store_.extents.get_range(range.location, output.size());
  if (std::ranges::count(unreachable_extents_, stored.extent_id) != 0) {
    co_return first_failure_;
  }
  const Result<void> result = co_await run_with_timeout(store_.environment.runtime, kReadTimeout,
                                                        store_.reader.read(stored, output));
  if (has_error_code(result, ErrorCode::Timeout)) {
    unreachable_extents_.push_back(stored.extent_id);
  } else if (!result) {
    const uint32_t index = range.location.extent_index;
    damaged_extents_.emplace_back(index, ExtentTable::Pin(store_.extents, index));
  }
  if (first_failure_) {
    first_failure_ = result;
  }
  co_return result;
}

Task<> Relocator::copy_batch(Batch batch, Semaphore::Permit /*permit*/) {
  const auto add_pending_bytes = [this](int64_t size) {
    if (pending_bytes_ != nullptr) {
      *pending_bytes_ += size;
    }
  };
  // The job of the caller ends once its last copy has started.
  const auto job = store_.columns.get_reserver().declare_job(
      SpaceUse::Reclamation, uint64_t{get_record_block_count(batch.size)} * kBlockBytes);
  add_pending_bytes(batch.size);
  const absl::Cleanup end_copy = [&] { add_pending_bytes(-int64_t{batch.size}); };
  const Buffer record = Buffer::allocate(batch.size);
  std::vector<size_t> readable_indexes;
  const auto read_one = [&](size_t index) -> Task<Result<void>> {
    const auto output = record.get_span().subspan(batch.record_offsets[index],
                                                  batch.ranges[index].sector_count * kSectorBytes);
    const Result<void> result = co_await read_range(batch.ranges[index], output);
    if (result) {
      readable_indexes.push_back(index);
    } else {
      std::ranges::fill(output, 0);
    }
    co_return Result<void>{};
  };
  co_await run_in_parallel(batch.ranges.size(), kReadsPerRecordMax, read_one);
  if (readable_indexes.empty()) {
    co_return;
  }
  std::ranges::sort(readable_indexes);
  // A record that did not fit would leave the rest of its extent unused.
  for (uint32_t offset = 0; offset < batch.size;) {
    const uint32_t size =
        std::min(batch.size - offset, store_.writer.get_free_cold_bytes(batch.tier));
    co_await store_part(batch, readable_indexes, offset, record.slice(offset, size));
    offset += size;
    // The rest of the record may wait for the slots of these sources.
    for (size_t index = 0;
         index + 1 < batch.pins.size() && batch.record_offsets[index + 1] <= offset; ++index) {
      batch.pins[index] = {};
    }
  }
}

Task<> Relocator::store_part(const Batch& batch, std::span<const size_t> readable_indexes,
                             uint32_t offset, Buffer bytes) {
  const uint32_t end_offset = offset + bytes.size();
  const StoredRecord stored =
      co_await store_.writer.write_bytes(ExtentKind::Cold, std::move(bytes), batch.tier);
  copied_bytes_ += end_offset - offset;
  if (readable_indexes.size() < batch.ranges.size()) {
    store_.extents.record_garbage(stored.location.extent_index);
  }
  for (const size_t index : readable_indexes) {
    MappedRange remainder = batch.ranges[index];
    const uint32_t start = std::clamp(batch.record_offsets[index], offset, end_offset);
    remainder.take_prefix((start - std::min(start, batch.record_offsets[index])) / kSectorBytes);
    const MappedRange range = remainder.take_prefix((end_offset - start) / kSectorBytes);
    if (range.sector_count == 0) {
      continue;
    }
    const Location location = stored.location.skip_sectors((start - offset) / kSectorBytes);
    if (copy_handler_) {
      copy_handler_(range, location);
      continue;
    }
    const std::span<const MappedRange> ranges(&range, 1);
    co_await remap_ranges(store_.map, ranges, location, work_);
  }
}

Task<Result<void>> relocate_fragments(CopyAccess store, RelocationOffsets offsets, PageSet pages,
                                      uint64_t& copied_bytes) {
  std::vector<SourceExtent> sources;
  for (uint32_t index = 0; index < offsets.size(); ++index) {
    if (offsets[index] != kRelocateNothing) {
      sources.push_back({index, ExtentTable::Pin(store.extents, index), offsets[index]});
    }
  }
  WorkQueue work(*store.environment.work_group, WorkClass::Background);
  const Result<void> scanned = co_await find_live_ranges(store, std::move(pages), sources,
                                                         std::numeric_limits<size_t>::max(), work);
  FIRN_CO_RETURN_IF_ERROR(scanned);
  Relocator relocator(store, work, copied_bytes);
  for (const SourceExtent& source : sources) {
    co_await relocator.add_ranges(source.ranges, ColdTier::Young);
  }
  co_return co_await relocator.finish();
}

}  // namespace firn
