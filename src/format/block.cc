#include "format/block.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/checksummed_move.h"

namespace firn {
namespace {

constexpr size_t kTrailerFieldBytes = kBlockBytes - kBlockDataBytes - sizeof(uint32_t);

uint32_t compute_trailer_checksum(ByteSpan block) {
  return compute_checksum(block.subspan(kBlockDataBytes, kTrailerFieldBytes));
}

Result<BlockTrailer> verify_trailer(ByteSpan block, uint64_t nonce, uint32_t block_index) {
  FIRN_CHECK(block.size() == kBlockBytes);
  const BlockTrailer trailer = *decode_value<BlockTrailer>(block.subspan(kBlockDataBytes));
  if (trailer.nonce != nonce || trailer.block_index != block_index ||
      *decode_value<uint32_t>(block.last(sizeof(uint32_t))) != compute_trailer_checksum(block) ||
      uint64_t{trailer.index_in_record} * kBlockDataBytes >= trailer.record_bytes ||
      trailer.header_bytes > trailer.record_bytes) {
    return make_error(ErrorCode::Corrupt, "invalid block trailer: block_index={}", block_index);
  }
  return trailer;
}

// `trailer` is verified.
uint32_t get_data_bytes(const BlockTrailer& trailer) {
  return std::min(trailer.record_bytes - (trailer.index_in_record * kBlockDataBytes),
                  kBlockDataBytes);
}

Result<void> verify_checksum(const BlockTrailer& trailer, uint32_t checksum) {
  if (checksum != trailer.checksum_after) {
    return make_error(ErrorCode::Corrupt,
                      "block checksum mismatch: block_index={} stored={:#x} computed={:#x}",
                      trailer.block_index, trailer.checksum_after, checksum);
  }
  return {};
}

// Writes the padding and the trailer of `block`, and advances `trailer` to the next block.
void finish_block(size_t data_bytes, BlockTrailer& trailer, std::span<uint8_t> block) {
  std::fill(block.data() + data_bytes, block.data() + kBlockDataBytes, 0);
  encode_into(trailer, block.data() + kBlockDataBytes);
  encode_into(compute_trailer_checksum(block), block.data() + kBlockDataBytes + kTrailerFieldBytes);
  ++trailer.block_index;
  ++trailer.index_in_record;
  trailer.checksum_before = trailer.checksum_after;
}

// Frames a record that consists of parts of other blocks, and verifies those. Each byte is read
// once, and both checksums follow from that pass.
class RecordGatherer {
 public:
  RecordGatherer(BlockTrailer trailer, std::span<uint8_t> blocks)
      : trailer_(trailer), blocks_(blocks) {
    FIRN_CHECK(blocks.size() == size_t{get_record_block_count(trailer.record_bytes)} * kBlockBytes);
  }

  // Does nothing if `block` is the current source, whose start the output may have overwritten.
  Result<void> select_source(ByteSpan block, uint64_t nonce, uint32_t block_index) {
    if (block.data() == source_.data()) {
      return {};
    }
    FIRN_RETURN_IF_ERROR(verify_source());
    const Result<BlockTrailer> trailer = verify_trailer(block, nonce, block_index);
    FIRN_RETURN_IF_ERROR(trailer);
    source_ = block;
    source_trailer_ = *trailer;
    source_checksum_ = trailer->checksum_before;
    source_offset_ = 0;
    return {};
  }

  // Appends the bytes [`begin`, `end`) of the source, which follow its earlier parts.
  void append_part(uint32_t begin, uint32_t end) {
    // The checksum of the source does not cover its padding.
    const uint32_t data_bytes = get_data_bytes(source_trailer_);
    skip_source(std::min(begin, data_bytes));
    source_offset_ = std::min(end, data_bytes);
    if (begin < data_bytes) {
      source_checksum_ =
          append_data(source_checksum_, source_.first(source_offset_).subspan(begin));
    }
    append_data(0, source_.first(end).subspan(std::max(begin, source_offset_)));
  }

  // Returns the checksum of the record.
  Result<uint32_t> finish_record() {
    FIRN_RETURN_IF_ERROR(verify_source());
    if (filled_bytes_ > 0) {
      finish_open_block();
    }
    return trailer_.checksum_after;
  }

 private:
  void skip_source(uint32_t end) {
    if (end != source_offset_) {
      source_checksum_ =
          extend_checksum(source_checksum_, source_.first(end).subspan(source_offset_));
    }
  }

  Result<void> verify_source() {
    if (source_.empty()) {
      return {};
    }
    skip_source(get_data_bytes(source_trailer_));
    return verify_checksum(source_trailer_, source_checksum_);
  }

  // Returns extend_checksum(`checksum`, `data`). If the same bytes extend two checksums, their
  // difference changes by a factor that depends only on the number of bytes.
  uint32_t append_data(uint32_t checksum, ByteSpan data) {
    while (!data.empty()) {
      const size_t size = std::min(data.size(), kBlockDataBytes - filled_bytes_);
      const uint32_t difference = checksum ^ trailer_.checksum_after;
      checksum = move_with_checksum(checksum, data.first(size), blocks_.data() + filled_bytes_);
      trailer_.checksum_after = combine_checksums(difference, checksum, size);
      data = data.subspan(size);
      filled_bytes_ += size;
      if (filled_bytes_ == kBlockDataBytes) {
        finish_open_block();
      }
    }
    return checksum;
  }

  void finish_open_block() {
    finish_block(filled_bytes_, trailer_, blocks_.first(kBlockBytes));
    blocks_ = blocks_.subspan(kBlockBytes);
    filled_bytes_ = 0;
  }

  BlockTrailer trailer_;
  std::span<uint8_t> blocks_;  // From the open one.
  size_t filled_bytes_ = 0;
  ByteSpan source_;
  BlockTrailer source_trailer_;
  uint32_t source_checksum_ = 0;  // Up to `source_offset_`.
  uint32_t source_offset_ = 0;
};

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
    trailer.checksum_after = move_with_checksum(trailer.checksum_before, data, blocks.data());
    finish_block(data.size(), trailer, blocks.first(kBlockBytes));
    record = record.subspan(data.size());
  }
  return trailer.checksum_after;
}

Result<uint32_t> gather_record(std::span<const CoveredRange> ranges, uint64_t source_nonce,
                               uint64_t nonce, uint32_t first_block, std::span<uint8_t> blocks) {
  BlockTrailer trailer{.nonce = nonce, .block_index = static_cast<uint16_t>(first_block)};
  for (const CoveredRange& range : ranges) {
    trailer.record_bytes += range.size;
  }
  RecordGatherer gatherer(trailer, blocks);
  for (auto [offset, size, source] : ranges) {
    for (; size > 0; source = source.subspan(kBlockBytes)) {
      FIRN_CHECK(source.size() >= kBlockBytes);
      // A device or another core has written the source, and a trailer is read before its data.
      __builtin_prefetch(&source[std::min<size_t>(source.size(), 3 * kBlockBytes) - 1]);
      FIRN_RETURN_IF_ERROR(gatherer.select_source(source.first(kBlockBytes), source_nonce,
                                                  offset / kBlockDataBytes));
      const uint32_t begin = offset % kBlockDataBytes;
      const uint32_t part_bytes = std::min(size, kBlockDataBytes - begin);
      gatherer.append_part(begin, begin + part_bytes);
      offset += part_bytes;
      size -= part_bytes;
    }
  }
  return gatherer.finish_record();
}

Result<BlockTrailer> verify_block(ByteSpan block, uint64_t nonce, uint32_t block_index) {
  Result<BlockTrailer> trailer = verify_trailer(block, nonce, block_index);
  FIRN_RETURN_IF_ERROR(trailer);
  FIRN_RETURN_IF_ERROR(verify_checksum(
      *trailer, extend_checksum(trailer->checksum_before, block.first(get_data_bytes(*trailer)))));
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
