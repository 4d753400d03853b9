#include "base/scatter_list.h"

#include <gtest/gtest.h>

#include <array>

namespace firn {
namespace {

TEST(ScatterListTest, PrefixesCoverTheirPartsOfTheSegments) {
  std::array<uint8_t, 12> memory{};
  memory.fill('-');
  const std::span bytes(memory);
  const std::array<ScatterList::Segment, 4> segments{bytes.subspan(8, 3), bytes.subspan(7, 0),
                                                     bytes.subspan(0, 2), bytes.subspan(3, 4)};
  ScatterList list(segments, 8);
  ScatterList first = list.take_prefix(2);
  ScatterList second = list.take_prefix(4);
  EXPECT_EQ(list.size(), 2U);
  list.write_bytes(as_byte_span("gh"));
  second.write_bytes(as_byte_span("c"));
  second.write_bytes(as_byte_span("def"));
  first.write_bytes(as_byte_span("ab"));
  EXPECT_TRUE(first.empty() && second.empty() && list.empty());
  EXPECT_EQ(as_string_view(memory), "de-fgh--abc-");
}

TEST(ScatterListTest, ZerosEndWithThePrefix) {
  std::array<uint8_t, 3> memory{1, 2, 3};
  ScatterList(memory).take_prefix(2).write_zeros(2);
  EXPECT_EQ(memory, (std::array<uint8_t, 3>{0, 0, 3}));
}

}  // namespace
}  // namespace firn
