#include "storage/aligned_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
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

}  // namespace
}  // namespace firn::storage
