// The block framing of extents. docs/internals/format.md has the byte layout.
//
// An extent is a sequence of 4096-byte blocks, each with 4064 data bytes and a trailer. A record
// starts at a block boundary and fills consecutive blocks. Every block can be verified alone, given
// the extent's nonce and the block's index, and is identical on all replicas.
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/scatter_list.h"
#include "base/units.h"

namespace firn {

inline constexpr uint32_t kBlockBytes = 4096;
inline constexpr uint32_t kBlockDataBytes = 4064;
inline constexpr uint32_t kExtentBlocksMax = 2048;

struct BlockTrailer {
  uint64_t nonce = 0;
  uint16_t block_index = 0;      // Within the extent.
  uint16_t index_in_record = 0;  // 0 for the first block of a record.
  uint32_t record_bytes = 0;
  uint32_t header_bytes = 0;     // The prefix of the record that a tail listing returns.
  uint32_t checksum_before = 0;  // Of the record's bytes before this block.
  uint32_t checksum_after = 0;   // Of the record's bytes up to the end of this block.
  FIRN_FIELDS(nonce, block_index, index_in_record, record_bytes, header_bytes, checksum_before,
              checksum_after)
};

constexpr uint32_t get_record_block_count(uint64_t record_bytes) {
  return static_cast<uint32_t>(divide_rounding_up(record_bytes, kBlockDataBytes));
}

// The total size of the trailers of a record.
constexpr size_t get_trailer_bytes(uint64_t record_bytes) {
  return size_t{get_record_block_count(record_bytes)} * (kBlockBytes - kBlockDataBytes);
}

// Writes `record` to `blocks`, which holds get_record_block_count(record.size()) blocks. Returns
// the checksum of `record`. The two may overlap if `record` starts at least get_trailer_bytes()
// after `blocks`.
uint32_t frame_record(ByteSpan record, uint32_t header_bytes, uint64_t nonce, uint32_t first_block,
                      std::span<uint8_t> blocks);

// Data bytes of an extent, and exactly the blocks that cover them.
struct CoveredRange {
  uint32_t offset = 0;
  uint32_t size = 0;
  ByteSpan blocks;
};

// Like frame_record, for a record without a header that is the concatenation of `ranges`. Fails
// like verify_block unless their blocks are of the extent with `source_nonce`. If `ranges` are
// ascending and disjoint in one buffer of blocks, then `blocks` may be a prefix of that buffer.
Result<uint32_t> gather_record(std::span<const CoveredRange> ranges, uint64_t source_nonce,
                               uint64_t nonce, uint32_t first_block, std::span<uint8_t> blocks);

// Returns ErrorCode::Corrupt unless `block` is intact and was written at `block_index` with
// `nonce`.
Result<BlockTrailer> verify_block(ByteSpan block, uint64_t nonce, uint32_t block_index);

// Verifies `blocks`, which start at `first_block`, and copies the data bytes that start
// `skipped_bytes` into the first block to `output`. `blocks` must be exactly the covering blocks.
// No byte is copied before its block is verified.
Result<void> extract_data(ByteSpan blocks, uint64_t nonce, uint32_t first_block,
                          size_t skipped_bytes, ScatterList output);

}  // namespace firn
