// Block-aligned helpers for DiskFile.
#pragma once

#include "runtime/runtime.h"
#include "storage/block_set.h"

namespace firn::storage {

// Returns `bytes` in an aligned buffer, padded with zeros to a multiple of the block size that is
// at least `size_min`.
Buffer pad_to_blocks(ByteSpan bytes, size_t size_min = 0);

// Fills unreadable blocks with zeros and returns their indexes within `destination`.
Task<BlockSet> read_each_block(DiskFile& file, uint64_t offset, Buffer destination);

// Reads with one I/O, and with read_each_block if that fails.
Task<BlockSet> read_available_blocks(DiskFile& file, uint64_t offset, Buffer destination);

}  // namespace firn::storage
