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

}  // namespace

uint32_t frame_record(ByteSpan record, uint32_t header_bytes, uint64_t nonce, uint32_t first_block,
                      std::span<uint8_t> blocks) {
  const size_t block_count = get_record_block_count(record.size());
  FIRN_CHECK(blocks.size() == block_count * kBlockBytes);
  BlockTrailer trailer{.nonce = nonce,
                       .record_bytes = static_cast<uint32_t>(record.size()),
                       .header_bytes = header_bytes};
  for (size_t index = 0; index < block_count; ++index) {
    const std::span<uint8_t> block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    const ByteSpan data = record.first(std::min<size_t>(record.size(), kBlockDataBytes));
    record = record.subspan(data.size());
    trailer.block_index = static_cast<uint16_t>(first_block + index);
    trailer.index_in_record = static_cast<uint16_t>(index);
    trailer.checksum_before = trailer.checksum_after;
    trailer.checksum_after = extend_checksum(trailer.checksum_before, data);
    // The checksum has loaded `data` into the L1 cache. Reading the copy would wait for its stores.
    std::fill(copy_bytes(data, block.data()), block.data() + kBlockDataBytes, 0);
    encode_into(trailer, block.data() + kBlockDataBytes);
    encode_into(compute_trailer_checksum(block),
                block.data() + kBlockDataBytes + kTrailerFieldBytes);
  }
  return trailer.checksum_after;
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
                          size_t skipped_bytes, std::span<uint8_t> output) {
  const size_t block_count = get_record_block_count(skipped_bytes + output.size());
  if (blocks.size() != block_count * kBlockBytes) {
    return make_error(ErrorCode::Corrupt, "block range size mismatch: expected={} actual={}",
                      block_count * kBlockBytes, blocks.size());
  }
  for (size_t index = 0; index < block_count; ++index) {
    const ByteSpan block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    FIRN_RETURN_IF_ERROR(verify_block(block, nonce, first_block + index));
    const size_t size = std::min(output.size(), kBlockDataBytes - skipped_bytes);
    std::memcpy(output.data(), block.data() + skipped_bytes, size);
    output = output.subspan(size);
    skipped_bytes = 0;
  }
  return {};
}

}  // namespace firn
