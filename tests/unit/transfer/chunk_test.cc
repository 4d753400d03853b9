#include "transfer/chunk.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/checksum.h"

namespace firn {
namespace {

Chunk make_chunk_with_trailing_checksum(uint8_t value) {
  constexpr size_t kBodyBytes = 512 - sizeof(uint32_t);
  Buffer data = Buffer::allocate(512);
  std::memset(data.data(), value, kBodyBytes);
  const uint32_t checksum = compute_checksum(data.get_span().first(kBodyBytes));
  std::memcpy(data.data() + kBodyBytes, &checksum, sizeof(checksum));
  return {0, 512, {{0, 512, true}}, compute_checksum(data.get_span()), data};
}

TEST(ChunkTest, ImageChecksumDistinguishesBlocksThatEndWithTheirChecksum) {
  const Chunk first = make_chunk_with_trailing_checksum(1);
  const Chunk second = make_chunk_with_trailing_checksum(2);
  ASSERT_EQ(first.data_checksum, second.data_checksum);
  EXPECT_NE(extend_image_checksum(0, first), extend_image_checksum(0, second));
}

}  // namespace
}  // namespace firn
