#include "volume/volume_reader.h"

#include <cstring>

namespace firn {
namespace {

constexpr size_t kReadsInFlightMax = 128;
constexpr uint64_t kSmallReadBytesMax = 128 * kKiB;
constexpr size_t kPartCostBytesMin = 16 * kKiB;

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

struct StoredPart {
  StoredRange range;
  std::span<uint8_t> output;
  ExtentTable::Pin pin;  // A read can therefore never race with a deletion.
};

}  // namespace

Task<Result<Buffer>> read_volume(VolumeStore& store, const PendingIndex& pending, uint64_t offset,
                                 uint64_t size) {
  Buffer content = Buffer::allocate(size);
  uint8_t* output = content.data();
  std::vector<StoredPart> parts;
  visit_parts(
      store.map, pending, offset, size,
      [&](const uint8_t* data, uint64_t part_size) {
        std::memcpy(std::exchange(output, output + part_size), data, part_size);
      },
      [&](Location location, uint64_t part_size) {
        parts.push_back({store.extents.get_range(location, part_size),
                         {std::exchange(output, output + part_size), part_size},
                         {store.extents, location.extent_index}});
      },
      [&](uint64_t part_size) {
        std::memset(std::exchange(output, output + part_size), 0, part_size);
      });
  const auto read_part = [&](size_t index) -> Task<Result<void>> {
    Semaphore::Permit permit;
    if (size > kSmallReadBytesMax) {
      permit = co_await store.large_read_permits.acquire(
          std::max(parts[index].output.size(), kPartCostBytesMin));
    }
    co_return co_await store.reader.read(parts[index].range, parts[index].output);
  };
  const Result<void> result = co_await run_in_parallel(parts.size(), kReadsInFlightMax, read_part);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return content;
}

std::vector<AllocationRun> get_allocation_runs(BlockMap& map, const PendingIndex& pending,
                                               uint64_t offset, uint64_t size) {
  std::vector<AllocationRun> runs;
  const auto add_run = [&](uint64_t run_size, bool allocated) {
    if (runs.empty() || runs.back().allocated != allocated) {
      runs.push_back({0, allocated});
    }
    runs.back().size += run_size;
  };
  // An unallocated range is cheap to scan, so the query continues while it finds nothing else.
  do {
    const uint64_t slice_size = std::min(size, kAllocationQueryBytesMax);
    visit_parts(
        map, pending, offset, slice_size,
        [&](const uint8_t* /*data*/, uint64_t part_size) { add_run(part_size, true); },
        [&](Location /*location*/, uint64_t part_size) { add_run(part_size, true); },
        [&](uint64_t part_size) { add_run(part_size, false); });
    offset += slice_size;
    size -= slice_size;
  } while (size > 0 && runs.size() == 1 && !runs[0].allocated &&
           map.access_range(offset / kSectorBytes,
                            std::min(size, kAllocationQueryBytesMax) / kSectorBytes));
  return runs;
}

}  // namespace firn
