#include "volume/log/volume_reader.h"

#include <algorithm>

namespace firn {
namespace {

// Parts are read in groups, whose requests leave together.
constexpr size_t kGroupsInFlightMax = 8;
constexpr uint64_t kSmallReadBytesMax = 128 * kKiB;
constexpr size_t kPartCostBytesMin = 16 * kKiB;
constexpr size_t kSmallReadPartCountMax = kSmallReadBytesMax / kPartCostBytesMin;
static_assert(kSmallReadPartCountMax <= kReadBatchCountMax);

// The bytes of large reads in flight. Other requests wait behind them in a connection, a link or a
// server, so each byte counts several times while the thread also serves writes or another volume.
constexpr uint64_t kLargeReadBytesMax = 12 * kMiB;
constexpr uint64_t kContendedByteFactor = 4;
constexpr uint64_t kExclusiveGroupBytesMax = 1 * kMiB;

// Of the thread's time, including the replies. journal/work-scheduler.md explains these.
constexpr Duration kRequestCost = 2us;
constexpr Duration kPartReadCost = 4us;
constexpr Duration kPartLookupCost = 50ns;
constexpr Duration kPartScanCost = 10ns;
constexpr uint64_t kBytesPerNanosecond = 4;
// A list of parts takes at most this fraction of their size.
constexpr uint64_t kPartListDivisor = 4;
// An allocation query starts no further window after this many parts.
constexpr int64_t kScanPartCountMax = 4096;
constexpr uint64_t kScanWindowBytesMin = 16 * kKiB;
constexpr uint64_t kScanWindowBytesMax = kScanPartCountMax * kSectorBytes;

// Buffered data that a pinned read overlaps is usually stored within this time.
constexpr Duration kLookupRetryInterval = 10ms;

// Splits the range into buffered, stored and zero parts, and visits them in ascending order.
template <typename BufferedVisitor, typename StoredVisitor, typename ZeroVisitor>
void visit_parts(const BlockMap& map, const PendingIndex& pending, uint64_t offset, uint64_t size,
                 BufferedVisitor visit_buffered, StoredVisitor visit_stored,
                 ZeroVisitor visit_zeros) {
  uint64_t sector = offset / kSectorBytes;
  const auto skip_to = [&](uint64_t end_sector) {
    if (sector < end_sector) {
      visit_zeros((end_sector - sector) * kSectorBytes);
    }
    sector = end_sector;
  };
  const auto visit_map_until = [&](uint64_t end_sector) {
    map.visit_range(sector, end_sector - sector, [&](const MappedRange& range) {
      skip_to(range.sector);
      visit_stored(range.location, range.sector_count * kSectorBytes);
      sector += range.sector_count;
    });
    skip_to(end_sector);
  };
  const uint64_t end_sector = (offset + size) / kSectorBytes;
  pending.visit_range(sector, end_sector, [&](const PendingRange& range) {
    visit_map_until(range.sector);
    if (range.data == nullptr) {
      skip_to(range.end_sector);
    } else {
      visit_buffered(range.data, (range.end_sector - range.sector) * kSectorBytes);
      sector = range.end_sector;
    }
  });
  visit_map_until(end_sector);
}

struct PartGroup {
  std::span<const ReadPart> parts;
  size_t cost_bytes = 0;
};

std::vector<PartGroup> group_parts(std::span<const ReadPart> parts, size_t cost_bytes_max) {
  std::vector<PartGroup> groups;
  for (const ReadPart& part : parts) {
    const size_t cost_bytes = std::max(part.output.size(), kPartCostBytesMin);
    if (groups.empty() || groups.back().parts.size() == kReadBatchCountMax ||
        groups.back().cost_bytes + cost_bytes > cost_bytes_max) {
      groups.push_back({{&part, 1}, cost_bytes});
    } else {
      groups.back() = {{groups.back().parts.data(), &part + 1},
                       groups.back().cost_bytes + cost_bytes};
    }
  }
  return groups;
}

Duration estimate_read_cost(std::span<const ReadPart> parts) {
  Duration cost = 0ns;
  for (const ReadPart& part : parts) {
    cost += kPartReadCost + Duration(part.output.size() / kBytesPerNanosecond);
  }
  return cost;
}

}  // namespace

VolumeReader::VolumeReader(ReadAccess store)
    : store_(store),
      work_(*store.environment.work_group, WorkClass::Read),
      memory_(store.environment.runtime, store.environment.options.memory_budget,
              OverdraftKind::ReadReply),
      large_read_bytes_(kLargeReadBytesMax) {}

const PendingIndex& VolumeReader::get_pending_index() {
  return log_ != nullptr ? log_->get_pending_index() : empty_index_;
}

// A client that takes no replies holds the memory for as long as it likes.
Task<MemoryPool::Reservation> VolumeReader::wait_for_memory(
    ByteRange range, uint64_t memory_bytes, ReadLookup& lookup,
    std::unique_ptr<PinnedContent>& content) {
  std::optional<MemoryPool::Reservation> memory;
  TaskScope scope;
  scope.spawn(store_result(memory_.reserve(memory_bytes), memory, lookup.changed_));
  while (!memory) {
    if (content || !lookup.is_awaited_) {
      co_await lookup.changed_.wait();
      continue;
    }
    content = co_await pin_content(range);
    if (content) {
      lookup.finish_lookup();
    } else if (!memory) {
      co_await store_.environment.runtime.wait_for(lookup.changed_, kLookupRetryInterval);
    }
  }
  co_return std::move(*memory);
}

Task<std::unique_ptr<VolumeReader::PinnedContent>> VolumeReader::pin_content(ByteRange range) {
  co_await work_.wait_for_slice();
  const Result<MapPager::PagePins> pages =
      co_await store_.pager.load_range(range.offset / kSectorBytes, range.size / kSectorBytes);
  if (!pages) {
    co_return nullptr;
  }
  auto content = std::make_unique<PinnedContent>();
  bool has_buffered_part = false;
  visit_parts(
      store_.map, get_pending_index(), range.offset, range.size,
      [&](const uint8_t* /*data*/, uint64_t /*size*/) { has_buffered_part = true; },
      [&](Location location, uint32_t size) {
        content->parts.push_back({location, size});
        content->pins.try_emplace(location.extent_index, store_.extents, location.extent_index);
      },
      [&](uint32_t size) { content->parts.push_back({std::nullopt, size}); });
  work_.add_cost(kRequestCost + (kPartLookupCost * std::ssize(content->parts)));
  if (has_buffered_part) {
    co_return nullptr;
  }
  co_return content;
}

Task<Result<Buffer>> VolumeReader::read(uint64_t offset, uint64_t size, ReadLookup* lookup,
                                        ScatterList output) {
  const uint64_t memory_bytes = (output.empty() ? size : 0) + (size / kPartListDivisor);
  std::unique_ptr<PinnedContent> pinned;
  Task<MemoryPool::Reservation> reserving =
      lookup != nullptr && memory_.must_wait(memory_bytes)
          ? wait_for_memory({offset, size}, memory_bytes, *lookup, pinned)
          : memory_.reserve(memory_bytes);
  MemoryPool::Reservation memory = co_await reserving;
  if (work_.must_wait()) {
    co_await work_.wait_for_slice();
  }
  work_.add_cost(kRequestCost);
  Result<MapPager::PagePins> pages;
  if (!pinned && !store_.map.access_range(offset / kSectorBytes, size / kSectorBytes)) {
    pages = co_await store_.pager.load_range(offset / kSectorBytes, size / kSectorBytes);
    FIRN_CO_RETURN_IF_ERROR(pages);
  }

  Buffer content;
  if (output.empty()) {
    content = std::exchange(memory, {}).allocate_buffer(size);
    output = content.get_span();
  }
  absl::InlinedVector<ReadPart, 4> parts;
  // A read can therefore never race with a deletion.
  absl::InlinedVector<ExtentTable::Pin, 4> pins;
  absl::InlinedVector<ScatterList, 2> holes;
  uint64_t buffered_bytes = 0;
  const auto copy_buffered_part = [&](const uint8_t* data, uint64_t part_size) {
    output.write_bytes({data, part_size});
    buffered_bytes += part_size;
  };
  const auto add_stored_part = [&](Location location, uint64_t part_size) {
    parts.push_back({store_.extents.get_range(location, part_size), output.take_prefix(part_size)});
    pins.emplace_back(store_.extents, location.extent_index);
  };
  const auto add_hole = [&](uint64_t part_size) { holes.push_back(output.take_prefix(part_size)); };
  if (pinned) {
    for (const PinnedContent::Part& part : pinned->parts) {
      part.location ? add_stored_part(*part.location, part.size) : add_hole(part.size);
    }
  } else {
    visit_parts(store_.map, get_pending_index(), offset, size, copy_buffered_part, add_stored_part,
                add_hole);
    if (lookup != nullptr) {
      lookup->finish_lookup();
    }
  }
  work_.add_cost((kPartLookupCost * std::ssize(parts)) +
                 Duration(buffered_bytes / kBytesPerNanosecond));

  const bool is_large = size > kSmallReadBytesMax || parts.size() > kSmallReadPartCountMax;
  for (ScatterList hole : holes) {
    while (!hole.empty()) {
      if (is_large && work_.must_wait()) {
        co_await work_.wait_for_slice();
      }
      const size_t zeroed_size = std::min<size_t>(hole.size(), kSmallReadBytesMax);
      hole.write_zeros(zeroed_size);
      work_.add_cost(Duration(zeroed_size / kBytesPerNanosecond));
    }
  }
  if (!is_large) {
    work_.add_cost(estimate_read_cost(parts));
  }
  Task<Result<void>> reads = is_large ? read_groups(parts) : store_.reader.read_parts(parts);
  const Result<void> result = co_await reads;
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return content;
}

Task<Result<void>> VolumeReader::read_groups(std::span<const ReadPart> parts) {
  const uint64_t byte_factor = work_.is_thread_contended() ? kContendedByteFactor : 1;
  const std::vector<PartGroup> groups = group_parts(parts, kExclusiveGroupBytesMax / byte_factor);
  const auto read_group = [&](size_t index) -> Task<Result<void>> {
    const PartGroup& group = groups[index];
    const Semaphore::Permit permit =
        co_await large_read_bytes_.acquire(byte_factor * group.cost_bytes);
    if (work_.must_wait()) {
      co_await work_.wait_for_slice();
    }
    work_.add_cost(estimate_read_cost(group.parts));
    co_return co_await store_.reader.read_parts(group.parts);
  };
  co_return co_await run_in_parallel(groups.size(), kGroupsInFlightMax * byte_factor, read_group);
}

Task<Result<std::vector<AllocationRun>>> VolumeReader::get_allocation(uint64_t offset,
                                                                      uint64_t size,
                                                                      size_t run_count_max) {
  if (work_.must_wait()) {
    co_await work_.wait_for_slice();
  }
  work_.add_cost(kRequestCost);
  const Result<MapPager::PagePins> pages =
      co_await store_.pager.load_range(offset / kSectorBytes, 1);
  FIRN_CO_RETURN_IF_ERROR(pages);
  Duration cost = 0ns;
  std::vector<AllocationRun> runs =
      get_allocation_runs(store_.map, get_pending_index(), offset, size, run_count_max, cost);
  work_.add_cost(cost);
  co_return runs;
}

// Scans windows of doubling size, so that the work is proportional to the prefix that it returns.
std::vector<AllocationRun> get_allocation_runs(BlockMap& map, const PendingIndex& pending,
                                               uint64_t offset, uint64_t size, size_t run_count_max,
                                               Duration& cost) {
  constexpr uint64_t kPageBytes = uint64_t{kPageSectors} * kSectorBytes;
  std::vector<AllocationRun> runs;
  int64_t part_count = 0;
  const auto add_run = [&](uint64_t run_size, bool allocated) {
    ++part_count;
    if (runs.empty() || runs.back().allocated != allocated) {
      runs.push_back({0, allocated});
    }
    runs.back().size += run_size;
  };
  uint64_t window_bytes = kScanWindowBytesMin;
  do {
    const uint64_t scan_size = std::min({size, window_bytes, kPageBytes - (offset % kPageBytes)});
    visit_parts(
        map, pending, offset, scan_size,
        [&](const uint8_t* /*data*/, uint64_t part_size) { add_run(part_size, true); },
        [&](Location /*location*/, uint64_t part_size) { add_run(part_size, true); },
        [&](uint64_t part_size) { add_run(part_size, false); });
    offset += scan_size;
    size -= scan_size;
    window_bytes = std::min(2 * window_bytes, kScanWindowBytesMax);
  } while (size > 0 && runs.size() <= run_count_max && part_count < kScanPartCountMax &&
           map.access_range(offset / kSectorBytes, 1));
  cost += kPartScanCost * part_count;
  runs.resize(std::min(runs.size(), run_count_max));
  return runs;
}

}  // namespace firn
