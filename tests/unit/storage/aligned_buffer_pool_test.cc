#include "storage/aligned_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "format/block.h"

namespace firn::storage {
namespace {

TEST(AlignedBufferPoolTest, BuffersOfMixedSizesAreAlignedDisjointAndOutliveThePool) {
  std::vector<Buffer> buffers;
  {
    AlignedBufferPool pool;
    for (const uint32_t block_count : {64, 256, 1, 65, 200, 64, 259, 33, 256, 2048, 128}) {
      buffers.push_back(pool.allocate_blocks(block_count));
      ASSERT_EQ(buffers.back().size(), block_count * kBlockBytes);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers.back().data()) % kBlockBytes, 0);
      std::ranges::fill(buffers.back().get_span(), buffers.size());
    }
  }
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(buffers[index].get_span(), index + 1), buffers[index].size());
  }
}

TEST(AlignedBufferPoolTest, RecordBlocksOverlapOnlyAMessageWithoutOtherReferences) {
  AlignedBufferPool pool;
  for (const size_t size : {200U, kBlockDataBytes, 256 * kBlockDataBytes, 1U << 20U}) {
    Buffer message = pool.allocate_message(size);
    ASSERT_EQ(message.size(), size);
    const Buffer record = message.slice(100);
    const auto overlaps_record = [&](const Buffer& blocks) {
      EXPECT_EQ(blocks.size(), get_record_block_count(record.size()) * kBlockBytes);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(blocks.data()) % kBlockBytes, 0);
      return blocks.data() + get_trailer_bytes(record.size()) <= record.data() &&
             record.data() < blocks.data() + blocks.size();
    };
    EXPECT_FALSE(overlaps_record(pool.allocate_record_blocks(record)));
    message = {};
    EXPECT_TRUE(overlaps_record(pool.allocate_record_blocks(record)));
  }
  // This reuses the buffer of a message, but leaves no space for a trailer.
  const Buffer record = pool.allocate_blocks(1).slice(0, 100);
  EXPECT_NE(pool.allocate_record_blocks(record).data(), record.data());
  EXPECT_EQ(pool.allocate_message(9 * kMiB).size(), 9 * kMiB);
}

TEST(AlignedBufferPoolTest, KeepsBoundedMemoryAfterBuffersReturnInRandomOrder) {
  AlignedBufferPool pool;
  std::mt19937 random(1);
  for (int burst_index = 0; burst_index < 4; ++burst_index) {
    std::vector<Buffer> buffers(1000);
    std::ranges::generate(buffers, [&] { return pool.allocate_blocks(1 + (random() % 128)); });
    EXPECT_GT(pool.get_allocated_bytes(), 4 * AlignedBufferPool::kFreeBytesMax);
    std::ranges::shuffle(buffers, random);
    buffers.clear();
    EXPECT_LE(pool.get_allocated_bytes(), AlignedBufferPool::kFreeBytesMax);
  }
}

TEST(AlignedBufferPoolTest, KeepsANewSizeAfterAnotherHasFilledThePool) {
  AlignedBufferPool pool;
  std::vector<Buffer> buffers(AlignedBufferPool::kFreeBytesMax / kBlockBytes);
  const auto allocate_one_block = [&] { return pool.allocate_blocks(1); };
  std::ranges::generate(buffers, allocate_one_block);
  std::ranges::fill(buffers, Buffer());
  const size_t large_bytes = pool.allocate_blocks(kExtentBlocksMax).size();
  std::ranges::generate(buffers, allocate_one_block);
  EXPECT_EQ(pool.get_allocated_bytes(), AlignedBufferPool::kFreeBytesMax + large_bytes);
}

}  // namespace
}  // namespace firn::storage
