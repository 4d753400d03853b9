#include "format/block.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace firn {
namespace {

constexpr size_t kTrailerFieldBytes = kBlockBytes - kBlockDataBytes - sizeof(uint32_t);

uint32_t compute_trailer_checksum(ByteSpan block) {
  return compute_checksum(block.subspan(kBlockDataBytes, kTrailerFieldBytes));
}

void advance_checksum(ByteSpan data, BlockTrailer& trailer) {
  trailer.checksum_before = trailer.checksum_after;
  trailer.checksum_after = extend_checksum(trailer.checksum_before, data);
}

// Writes the padding and the trailer of `block`, and advances `trailer` to the next block.
void finish_block(size_t data_bytes, BlockTrailer& trailer, std::span<uint8_t> block) {
  std::fill(block.data() + data_bytes, block.data() + kBlockDataBytes, 0);
  encode_into(trailer, block.data() + kBlockDataBytes);
  encode_into(compute_trailer_checksum(block), block.data() + kBlockDataBytes + kTrailerFieldBytes);
  ++trailer.block_index;
  ++trailer.index_in_record;
}

// Frames a record that arrives in parts. Each block is checksummed while it is in the L1 cache.
class RecordFramer {
 public:
  RecordFramer(BlockTrailer trailer, std::span<uint8_t> blocks)
      : trailer_(trailer), blocks_(blocks) {
    FIRN_CHECK(blocks.size() == size_t{get_record_block_count(trailer.record_bytes)} * kBlockBytes);
  }

  void append_data(ByteSpan data) {
    while (!data.empty()) {
      const size_t size = std::min(data.size(), kBlockDataBytes - filled_bytes_);
      std::memmove(blocks_.data() + filled_bytes_, data.data(), size);
      data = data.subspan(size);
      filled_bytes_ += size;
      if (filled_bytes_ == kBlockDataBytes) {
        finish_open_block();
      }
    }
  }

  // Returns the checksum of the record.
  uint32_t finish_record() {
    if (filled_bytes_ > 0) {
      finish_open_block();
    }
    return trailer_.checksum_after;
  }

 private:
  void finish_open_block() {
    advance_checksum(blocks_.first(filled_bytes_), trailer_);
    finish_block(filled_bytes_, trailer_, blocks_.first(kBlockBytes));
    blocks_ = blocks_.subspan(kBlockBytes);
    filled_bytes_ = 0;
  }

  BlockTrailer trailer_;
  std::span<uint8_t> blocks_;  // From the open one.
  size_t filled_bytes_ = 0;
};

// Prefetches the first block of `blocks`, if any. Without `always_inline`, g++ removes the call,
// which has no visible effect.
[[gnu::always_inline]] inline void prefetch_block(ByteSpan blocks) {
  constexpr size_t kCacheLineBytes = 64;
  const size_t size = std::min<size_t>(blocks.size(), kBlockBytes);
#pragma GCC unroll 8
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(blocks.data() + offset);
  }
}

}  // namespace

uint32_t frame_record(ByteSpan record, uint32_t header_bytes, uint64_t nonce, uint32_t first_block,
                      std::span<uint8_t> blocks) {
  FIRN_CHECK(blocks.size() == size_t{get_record_block_count(record.size())} * kBlockBytes);
  BlockTrailer trailer{.nonce = nonce,
                       .block_index = static_cast<uint16_t>(first_block),
                       .record_bytes = static_cast<uint32_t>(record.size()),
                       .header_bytes = header_bytes};
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    const ByteSpan data = record.first(std::min<size_t>(record.size(), kBlockDataBytes));
    // The checksum loads `data` into the L1 cache. Reading the copy would wait for its stores.
    advance_checksum(data, trailer);
    std::memmove(blocks.data(), data.data(), data.size());
    finish_block(data.size(), trailer, blocks.first(kBlockBytes));
    record = record.subspan(data.size());
  }
  return trailer.checksum_after;
}

// A device or another core has written the source, so it is not cached (journal/cleaning-cost.md).
Result<uint32_t> gather_record(std::span<const CoveredRange> ranges, uint64_t source_nonce,
                               uint64_t nonce, uint32_t first_block, std::span<uint8_t> blocks) {
  BlockTrailer trailer{.nonce = nonce, .block_index = static_cast<uint16_t>(first_block)};
  for (const CoveredRange& range : ranges) {
    trailer.record_bytes += range.size;
  }
  RecordFramer framer(trailer, blocks);
  const uint8_t* verified_block = nullptr;  // The output may have overwritten its start.
  for (size_t index = 0; index < ranges.size(); ++index) {
    auto [offset, size, source] = ranges[index];
    const ByteSpan next_source = index + 1 < ranges.size() ? ranges[index + 1].blocks : ByteSpan();
    while (size > 0) {
      FIRN_CHECK(source.size() >= kBlockBytes);
      const ByteSpan block = source.first(kBlockBytes);
      source = source.subspan(kBlockBytes);
      prefetch_block(source.empty() ? next_source : source);
      if (std::exchange(verified_block, block.data()) != block.data()) {
        FIRN_RETURN_IF_ERROR(verify_block(block, source_nonce, offset / kBlockDataBytes));
      }
      const uint32_t part_bytes = std::min(size, kBlockDataBytes - (offset % kBlockDataBytes));
      framer.append_data(block.subspan(offset % kBlockDataBytes, part_bytes));
      offset += part_bytes;
      size -= part_bytes;
    }
  }
  return framer.finish_record();
}

Result<BlockTrailer> verify_block(ByteSpan block, uint64_t nonce, uint32_t block_index) {
  FIRN_CHECK(block.size() == kBlockBytes);
  const BlockTrailer trailer = *decode_value<BlockTrailer>(block.subspan(kBlockDataBytes));
  const uint64_t preceding_bytes = uint64_t{trailer.index_in_record} * kBlockDataBytes;
  if (trailer.nonce != nonce || trailer.block_index != block_index ||
      *decode_value<uint32_t>(block.last(sizeof(uint32_t))) != compute_trailer_checksum(block) ||
      preceding_bytes >= trailer.record_bytes || trailer.header_bytes > trailer.record_bytes) {
    return make_error(ErrorCode::Corrupt, "invalid block trailer: block_index={}", block_index);
  }
  const size_t data_bytes =
      std::min<uint64_t>(trailer.record_bytes - preceding_bytes, kBlockDataBytes);
  const uint32_t checksum = extend_checksum(trailer.checksum_before, block.first(data_bytes));
  if (checksum != trailer.checksum_after) {
    return make_error(ErrorCode::Corrupt,
                      "block checksum mismatch: block_index={} stored={:#x} computed={:#x}",
                      block_index, trailer.checksum_after, checksum);
  }
  return trailer;
}

Result<void> extract_data(ByteSpan blocks, uint64_t nonce, uint32_t first_block,
                          size_t skipped_bytes, ScatterList output) {
  const size_t block_count = get_record_block_count(skipped_bytes + output.size());
  if (blocks.size() != block_count * kBlockBytes) {
    return make_error(ErrorCode::Corrupt, "block range size mismatch: expected={} actual={}",
                      block_count * kBlockBytes, blocks.size());
  }
  for (size_t index = 0; index < block_count; ++index) {
    const ByteSpan block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    FIRN_RETURN_IF_ERROR(verify_block(block, nonce, first_block + index));
    const size_t size = std::min(output.size(), kBlockDataBytes - skipped_bytes);
    output.write_bytes(block.subspan(skipped_bytes, size));
    skipped_bytes = 0;
  }
  return {};
}

}  // namespace firn
