#include "volume/snapshot/chunk_reader.h"

#include "base/threshold.h"

namespace firn {
namespace {

constexpr Threshold kReadsInFlightMax(32);
constexpr Threshold kListingQueryCountMax(64);
constexpr uint64_t kListedBytesPerQuery = 4 * kGiB - kMiB;
constexpr uint64_t kComparedBytesPerQuery = 64 * kMiB;

}  // namespace

Task<Result<ListVolumeRangesRequest::Reply>> list_allocated_ranges(BlockDevice& device,
                                                                   uint64_t offset) {
  ListVolumeRangesRequest::Reply reply;
  for (size_t query_count = 0;
       query_count < kListingQueryCountMax.get() && offset < device.get_size() &&
       reply.ranges.size() < kChunkRangeCountMax;
       ++query_count) {
    const auto runs = co_await device.get_allocation(
        offset, std::min(device.get_size() - offset, kListedBytesPerQuery), kChunkRangeCountMax);
    FIRN_CO_RETURN_IF_ERROR(runs);
    for (const AllocationRun& run : *runs) {
      if (run.allocated) {
        reply.ranges.push_back({offset, run.size, true});
      }
      offset += run.size;
    }
  }
  reply.end_offset = offset;
  co_return reply;
}

Task<Result<ListVolumeRangesRequest::Reply>> list_changed_ranges(SnapshotDevice& device,
                                                                 uint64_t offset) {
  ListVolumeRangesRequest::Reply reply{.end_offset = offset};
  for (size_t query_count = 0;
       query_count < kListingQueryCountMax.get() && reply.end_offset < device.get_size() &&
       reply.ranges.size() < kChunkRangeCountMax;
       ++query_count) {
    const uint64_t size = std::min(device.get_size() - reply.end_offset, kComparedBytesPerQuery);
    const auto ranges = co_await device.list_changed_ranges(reply.end_offset, size);
    FIRN_CO_RETURN_IF_ERROR(ranges);
    for (const ChangedRange& range : *ranges) {
      append_changed_range(reply.ranges, range);
    }
    reply.end_offset += size;
  }
  co_return reply;
}

Task<Result<Buffer>> read_allocated_ranges(BlockDevice& device, std::vector<ChangedRange> ranges) {
  std::erase_if(ranges, [](const ChangedRange& range) { return !range.allocated; });
  return ranges.size() == 1 ? device.read(ranges[0].offset, ranges[0].size)
                            : copy_allocated_ranges(device, std::move(ranges));
}

Task<Result<Buffer>> copy_allocated_ranges(BlockDevice& device, std::vector<ChangedRange> ranges) {
  std::erase_if(ranges, [](const ChangedRange& range) { return !range.allocated; });
  std::vector<uint64_t> output_offsets;
  uint64_t total_bytes = 0;
  for (const ChangedRange& range : ranges) {
    output_offsets.push_back(total_bytes);
    total_bytes += range.size;
  }
  Buffer output = Buffer::allocate(total_bytes);
  const auto read_range = [&](size_t index) -> Task<Result<void>> {
    const ChangedRange& range = ranges[index];
    // `content` holds memory that the other reads may be waiting for.
    const Result<Buffer> content = co_await device.read(range.offset, range.size);
    FIRN_CO_RETURN_IF_ERROR(content);
    copy_bytes(content->get_span(), output.slice(output_offsets[index], content->size()).data());
    co_return Result<void>();
  };
  const Result<void> result =
      co_await run_in_parallel(ranges.size(), kReadsInFlightMax.get(), read_range);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return output;
}

}  // namespace firn
