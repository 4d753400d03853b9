#include "transfer/chunk.h"

#include <isa-l/mem_routines.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"

namespace firn {

void remove_zero_blocks(Chunk& chunk, uint64_t offset) {
  size_t kept_bytes = 0;
  for (size_t position = 0; position < chunk.data.size(); position += kZeroBlockBytes) {
    const size_t size = std::min(kZeroBlockBytes, chunk.data.size() - position);
    if (::isal_zero_detect(chunk.data.data() + position, size) == 0) {
      continue;
    }
    if (chunk.ranges.empty() ||
        chunk.ranges.back().offset + chunk.ranges.back().size != offset + position) {
      chunk.ranges.push_back({offset + position, 0, true});
    }
    chunk.ranges.back().size += size;
    if (kept_bytes != position) {
      std::memmove(chunk.data.data() + kept_bytes, chunk.data.data() + position, size);
    }
    kept_bytes += size;
  }
  chunk.data = chunk.data.slice(0, kept_bytes);
}

std::vector<ChangedRange> fill_gaps(const Chunk& chunk) {
  std::vector<ChangedRange> ranges;
  uint64_t offset = chunk.offset;
  for (const ChangedRange& range : chunk.ranges) {
    if (range.offset > offset) {
      ranges.push_back({offset, range.offset - offset, false});
    }
    ranges.push_back(range);
    offset = range.offset + range.size;
  }
  if (chunk.end_offset > offset) {
    ranges.push_back({offset, chunk.end_offset - offset, false});
  }
  return ranges;
}

uint32_t extend_image_checksum(uint32_t checksum, const Chunk& chunk) {
  checksum = extend_checksum(checksum, encode_value(chunk.end_offset).get_span());
  checksum = extend_checksum(checksum, encode_value(chunk.ranges).get_span());
  // Blocks that end with their own CRC32C, like ext4's metadata, all have the same CRC32C.
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(chunk.data.data(), chunk.data.size(), digest.data());
  return extend_checksum(checksum, digest);
}

}  // namespace firn
