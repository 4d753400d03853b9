#include "base/checksummed_move.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/random.h"

namespace firn {
namespace {

TEST(ChecksummedMoveTest, EqualsAChecksumAndAMoveAtEverySize) {
  constexpr size_t kSizeMax = 4200;
  SeededRandom random(1);
  std::vector<uint8_t> bytes((2 * kSizeMax) + 100);
  std::ranges::generate(bytes, [&] { return random.generate(); });
  for (size_t size = 0; size <= kSizeMax; ++size) {
    for (const size_t distance : {size_t{0}, size_t{1 + random.generate_below(300)}, kSizeMax}) {
      const size_t offset = random.generate_below(64);
      const auto initial_checksum = static_cast<uint32_t>(random.generate());
      std::vector<uint8_t> expected = bytes;
      std::memmove(&expected[offset], &expected[offset + distance], size);
      std::vector<uint8_t> actual = bytes;
      ASSERT_EQ(
          move_with_checksum(initial_checksum, {&actual[offset + distance], size}, &actual[offset]),
          extend_checksum(initial_checksum, {&bytes[offset + distance], size}))
          << "size=" << size << " distance=" << distance;
      ASSERT_TRUE(actual == expected) << "size=" << size << " distance=" << distance;
    }
  }
}

}  // namespace
}  // namespace firn
