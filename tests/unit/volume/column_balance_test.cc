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

// Returns how many of them the second column has received.
int send_entries(ColumnBalance& balance, int entry_count) {
  int second_column_count = 0;
  for (int count = 0; count < entry_count; ++count) {
    second_column_count += static_cast<int>(send_entry(balance));
  }
  return second_column_count;
}

TEST(ColumnBalanceTest, SkippedColumnCatchesUp) {
  ColumnBalance balance(2);
  balance.add_bytes(0, 10 * kMiB);
  EXPECT_NEAR(send_entries(balance, 200), 105, 1);
}

TEST(ColumnBalanceTest, ColumnReceivesNoBurstAfterALongOutage) {
  ColumnBalance balance(2);
  for (int count = 0; count < 10'000; ++count) {
    balance.add_bytes(0, kMiB);
  }
  EXPECT_LE(send_entries(balance, 6), 5);
  EXPECT_NEAR(send_entries(balance, 90), 50, 1);
  send_entries(balance, 200);
  EXPECT_NEAR(send_entries(balance, 100), 50, 1);
}

}  // namespace
}  // namespace firn
