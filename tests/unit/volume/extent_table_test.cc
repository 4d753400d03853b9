#include "volume/extents/extent_table.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(ExtentTableTest, ClampsRetainedBytes) {
  ExtentTable extents(1, kExtentBlocksMax);
  extents.add_at(0, {.retained_bytes = kRetainedBytesMax + kMiB});
  EXPECT_EQ(extents.get(0).retained_bytes, kRetainedBytesMax);

  const uint32_t index = extents.add({.open = true});
  extents.retain_live_bytes(index);
  extents.set_retained_bytes(index, extents.get_slot_bytes());
  extents.change_mapped_bytes({index, 0}, kMiB);
  EXPECT_EQ(extents.get(index).retained_bytes, kRetainedBytesMax);
}

TEST(ExtentTableTest, OpenColdExtentIsDeadAfterItsLastSnapshot) {
  ExtentTable extents(1, kExtentBlocksMax);
  const uint32_t index = extents.add({.kind = ExtentKind::Cold, .open = true});
  extents.add_retained_bytes(index, kMiB);
  extents.set_retained_bytes(index, kKiB);
  EXPECT_TRUE(extents.get(index).open);
  extents.set_retained_bytes(index, 0);
  EXPECT_EQ(extents.get_dead_bytes(), extents.get_slot_bytes());
}

}  // namespace
}  // namespace firn
