// The unit in which a disk allocates space to an extent. docs/internals/disk-format.md
#pragma once

#include <algorithm>
#include <cstdint>

namespace firn {

inline constexpr uint32_t kChunksPerExtentMax = 32;
inline constexpr uint32_t kChunkBlocksMin = 4;

// Returns a divisor of `extent_blocks`: 64 blocks by default. Part of the disk format.
constexpr uint32_t get_chunk_blocks(uint32_t extent_blocks) {
  uint32_t chunk_count = std::clamp(extent_blocks / kChunkBlocksMin, 1U, kChunksPerExtentMax);
  while (extent_blocks % chunk_count != 0) {
    --chunk_count;
  }
  return extent_blocks / chunk_count;
}

}  // namespace firn
