#include "volume/columns/column_balance.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

// Sends 1 MiB to the first of two columns that is not ahead, and returns that column.
uint32_t send_entry(ColumnBalance& balance) {
  const uint32_t index = balance.get_excess_bytes(0) > 0 ? 1 : 0;
  balance.add_bytes(index, kMiB);
  return index;
}

TEST(ColumnBalanceTest, SkippedColumnCatchesUp) {
  ColumnBalance balance(2);
  balance.add_bytes(0, 10 * kMiB);
  int second_column_count = 0;
  for (int count = 0; count < 20; ++count) {
    second_column_count += static_cast<int>(send_entry(balance));
  }
  EXPECT_NEAR(second_column_count, 15, 1);
}

TEST(ColumnBalanceTest, BurstAfterLongOutageIsBounded) {
  ColumnBalance balance(2);
  for (int count = 0; count < 10'000; ++count) {
    balance.add_bytes(0, kMiB);
  }
  int burst_count = 0;
  while (send_entry(balance) == 1) {
    ++burst_count;
  }
  EXPECT_NEAR(burst_count, 33, 1);
}

}  // namespace
}  // namespace firn
