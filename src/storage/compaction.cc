#include "storage/compaction.h"

#include "storage/block_io.h"
#include "storage/compaction_source.h"

namespace firn::storage {
namespace {

// Reading a gap of this size costs about as much as a further request. journal/cleaning.md
constexpr uint32_t kGapBlocksMax = 8;
constexpr uint32_t kReadBlocksMax = 128;
constexpr size_t kReadsInFlightMax = 16;
// Gathering less takes about as long as the hand-off of a job.
constexpr uint32_t kJobBytesMin = 192 * kKiB;

// Few, large and disjoint reads, whose blocks are consecutive in one buffer.
struct ReadPlan {
  struct Read {
    BlockRange blocks;
    uint32_t buffer_block_index = 0;
  };
  std::vector<Read> reads;
  std::vector<BlockRange> buffer_blocks;  // By source range.
  uint32_t block_count = 0;
};

BlockRange get_covering_blocks(const SourceRange& range) {
  return {range.offset / kBlockDataBytes, get_record_block_count(range.offset + range.size)};
}

ReadPlan plan_reads(std::span<const SourceRange> ranges) {
  ReadPlan plan;
  uint32_t end_block = 0;  // Of the last read. The next range may start in its last block.
  for (const SourceRange& range : ranges) {
    const BlockRange blocks = get_covering_blocks(range);
    if (plan.reads.empty() || blocks.begin > end_block + kGapBlocksMax ||
        blocks.end > std::max(plan.reads.back().blocks.begin + kReadBlocksMax, end_block)) {
      end_block = std::max(blocks.begin, end_block);
      plan.reads.push_back({{end_block, end_block}, plan.block_count});
    }
    plan.block_count += blocks.end - end_block;
    end_block = plan.reads.back().blocks.end = blocks.end;
    plan.buffer_blocks.push_back({plan.block_count - blocks.get_block_count(), plan.block_count});
  }
  return plan;
}

}  // namespace

Result<uint32_t> validate_source(const CompactionSource& source, uint32_t extent_blocks) {
  uint64_t total_bytes = 0;
  uint64_t end_offset = 0;
  for (const SourceRange& range : source.ranges) {
    if (range.size == 0 || range.offset < end_offset) {
      return make_error(ErrorCode::InvalidArgument,
                        "source range is empty or out of order: offset={} size={}", range.offset,
                        range.size);
    }
    end_offset = uint64_t{range.offset} + range.size;
    total_bytes += range.size;
  }
  if (total_bytes == 0 || total_bytes > kCompactionBytesMax ||
      source.ranges.size() > kCompactionRangeCountMax ||
      end_offset > uint64_t{extent_blocks} * kBlockDataBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid compaction: range_count={} size={} end_offset={} extent_blocks={}",
                      source.ranges.size(), total_bytes, end_offset, extent_blocks);
  }
  return total_bytes;
}

Task<Result<CompactedRecord>> build_compacted_record(Runtime& runtime, Disk& disk,
                                                     PeerClient& peers, const Column& column,
                                                     const CompactRequest& request,
                                                     uint32_t record_bytes) {
  const CompactionSource& source = request.source;
  const ExtentIdentity identity{.id = source.extent_id, .nonce = source.nonce};
  const ReadPlan plan = plan_reads(source.ranges);
  const Buffer buffer = disk.allocate_blocks(plan.block_count);
  const auto slice_buffer = [&](BlockRange range) {
    return slice_blocks(buffer, {0, plan.block_count}, range);
  };
  const auto execute_read = [&](size_t index) {
    const auto& [blocks, first_index] = plan.reads[index];
    return read_source_blocks(disk, peers, column, identity, blocks.begin,
                              slice_buffer({first_index, first_index + blocks.get_block_count()}));
  };
  const Result<void> result =
      co_await run_in_parallel(plan.reads.size(), kReadsInFlightMax, execute_read);
  FIRN_CO_RETURN_IF_ERROR(result);
  std::vector<CoveredRange> ranges;
  ranges.reserve(source.ranges.size());
  for (const SourceRange& range : source.ranges) {
    ranges.push_back(
        {range.offset, range.size, slice_buffer(plan.buffer_blocks[ranges.size()]).get_span()});
  }
  // The record replaces the source blocks that were just verified, and are therefore cached.
  CompactedRecord record{slice_buffer({0, get_record_block_count(record_bytes)})};
  const auto checksum = std::make_shared<Result<uint32_t>>();
  // `blocks` keeps all of `buffer` allocated, also after a cancellation.
  auto gather = [checksum, ranges = std::move(ranges), blocks = record.blocks,
                 source_nonce = source.nonce, nonce = request.nonce,
                 first_block = request.first_block] {
    *checksum = gather_record(ranges, source_nonce, nonce, first_block, blocks.get_span());
  };
  if (record_bytes < kJobBytesMin) {
    gather();
  } else {
    Task<> gathering = runtime.run_job(std::move(gather));
    co_await gathering;
  }
  FIRN_CO_RETURN_IF_ERROR(*checksum);
  record.checksum = **checksum;
  co_return record;
}

}  // namespace firn::storage
