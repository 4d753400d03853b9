#include "storage/block_io.h"

#include <algorithm>

#include "format/block.h"

namespace firn::storage {

Buffer pad_to_blocks(ByteSpan bytes, size_t size_min) {
  Buffer buffer = Buffer::allocate_aligned(round_up(std::max(bytes.size(), size_min), kBlockBytes));
  copy_bytes(bytes, buffer.data());
  std::ranges::fill(buffer.get_span().subspan(bytes.size()), 0);
  return buffer;
}

Task<BlockSet> read_each_block(DiskFile& file, uint64_t offset, Buffer destination) {
  BlockSet unreadable_blocks;
  for (uint32_t index = 0; index < destination.size() / kBlockBytes; ++index) {
    const size_t block_offset = size_t{index} * kBlockBytes;
    const Buffer block = destination.slice(block_offset, kBlockBytes);
    const Result<void> block_result = co_await file.read(offset + block_offset, block);
    if (!block_result) {
      std::ranges::fill(block.get_span(), 0);
      unreadable_blocks.add({index, index + 1});
    }
  }
  co_return unreadable_blocks;
}

Task<BlockSet> read_available_blocks(DiskFile& file, uint64_t offset, Buffer destination) {
  const Result<void> result = co_await file.read(offset, destination);
  if (result) {
    co_return BlockSet();
  }
  co_return co_await read_each_block(file, offset, destination);
}

}  // namespace firn::storage
