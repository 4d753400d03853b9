#include "storage/space_ledger.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "base/saturating.h"

namespace firn::storage {
namespace {

constexpr SpaceLayout kLayout{
    .capacity_bytes = 8 * kGiB, .unit_bytes = 256 * kKiB, .extent_bytes = 8 * kMiB};
constexpr uint64_t kWritePoolBytes = 256 * kMiB;
constexpr uint64_t kJobPoolBytes = 64 * kMiB;
constexpr uint64_t kMarginBytes = 128 * kMiB;

struct ManualClock : Clock {
  TimePoint get_time() const override { return time; }
  TimePoint time;
};

ColumnId get_column_id(uint64_t index) {
  return {index + 1, 0};
}

class SpaceLedgerTest : public testing::Test {
 protected:
  // Like a heartbeat. Returns the grant.
  uint64_t renew_account(uint64_t index) {
    ledger_.renew_account(get_column_id(index), kGiB, /*reserves_jobs=*/true);
    return ledger_.renew_grant(get_column_id(index));
  }

  bool allocate_space(uint64_t index, uint64_t size_bytes, SpaceUse use) {
    if (size_bytes > ledger_.get_available_bytes(get_column_id(index), use)) {
      return false;
    }
    ledger_.charge_space(get_column_id(index), size_bytes, use);
    free_bytes_ -= size_bytes;
    return true;
  }

  // Returns the allocated bytes.
  uint64_t allocate_all_space(uint64_t index, SpaceUse use) {
    const uint64_t previous_bytes = free_bytes_;
    while (allocate_space(index, kLayout.unit_bytes, use)) {
    }
    return previous_bytes - free_bytes_;
  }

  bool reserve_space(uint64_t index, SpaceUse use, uint64_t size_bytes) {
    return ledger_.reserve_space(get_column_id(index), {use, static_cast<uint32_t>(size_bytes)});
  }

  void advance_time(int second_count) {
    for (int count = 0; count < second_count; ++count) {
      clock_.time += 1s;
      ledger_.expire_holds();
    }
  }

  ManualClock clock_;
  uint64_t free_bytes_ = kLayout.capacity_bytes;
  SpaceLedger ledger_{clock_, kLayout, [this] { return free_bytes_; }};
};

TEST_F(SpaceLedgerTest, ColumnWhoseWriterHasEndedHoldsNothing) {
  const uint64_t reserve_bytes = ledger_.get_reserve_bytes();
  for (uint64_t index = 0; index < 1000; ++index) {
    renew_account(index);
  }
  EXPECT_GT(ledger_.get_reserve_bytes(), reserve_bytes);
  advance_time(10);
  EXPECT_EQ(ledger_.get_reserve_bytes(), reserve_bytes);
  EXPECT_EQ(ledger_.get_shared_bytes(), free_bytes_ - ledger_.get_reserve_bytes());
}

TEST_F(SpaceLedgerTest, BusyColumnGetsMostOfThePoolBesideIdleOnes) {
  for (int round_index = 0; round_index < 2; ++round_index) {
    for (uint64_t index = 0; index < 1000; ++index) {
      renew_account(index);
    }
  }
  ASSERT_TRUE(allocate_space(0, 16 * kMiB, SpaceUse::Data));
  EXPECT_GE(renew_account(0), kWritePoolBytes * 3 / 4);
  EXPECT_GE(renew_account(999), 128 * kKiB);
}

TEST_F(SpaceLedgerTest, GrantRemainsWhenAnotherColumnTakesAllThatItCan) {
  const uint64_t granted_bytes = renew_account(0);
  renew_account(1);
  for (const SpaceUse use : {SpaceUse::Data, SpaceUse::Reclamation, SpaceUse::Checkpoint}) {
    allocate_all_space(1, use);
    allocate_all_space(2, use);
  }
  EXPECT_GE(allocate_all_space(0, SpaceUse::Data), granted_bytes);
}

TEST_F(SpaceLedgerTest, JobPoolServesOnlyWholeReservations) {
  for (uint64_t index = 0; index < 8; ++index) {
    renew_account(index);
  }
  for (uint64_t index = 0; index < 8; ++index) {
    allocate_all_space(index, SpaceUse::Reclamation);
  }
  ASSERT_GE(free_bytes_, kJobPoolBytes);
  for (uint64_t index = 0; index < 6; ++index) {
    EXPECT_TRUE(reserve_space(index, SpaceUse::Reclamation, 8 * kMiB));
  }
  EXPECT_FALSE(reserve_space(6, SpaceUse::Reclamation, 8 * kMiB));
  EXPECT_EQ(allocate_all_space(6, SpaceUse::Reclamation), 0);
  EXPECT_TRUE(reserve_space(7, SpaceUse::Checkpoint, 16 * kMiB));
  for (uint64_t index = 0; index < 6; ++index) {
    EXPECT_EQ(allocate_all_space(index, SpaceUse::Data), 0);
    EXPECT_EQ(allocate_all_space(index, SpaceUse::Reclamation), 8 * kMiB);
  }
}

TEST_F(SpaceLedgerTest, CopyLeavesTheReserveAndTheMarginHoweverLongItWaits) {
  allocate_all_space(0, SpaceUse::Repair);
  ledger_.record_waiting_copy(kMiB, 1min);
  EXPECT_EQ(allocate_all_space(0, SpaceUse::Repair), 0);
  EXPECT_EQ(ledger_.get_shared_bytes(), kMarginBytes);
  EXPECT_EQ(ledger_.get_demand_bytes(), kMarginBytes + kMiB);
}

TEST_F(SpaceLedgerTest, GrowthOfAllReservedWritesFitsIntoTheSharedSpace) {
  renew_account(0);
  renew_account(1);
  free_bytes_ = ledger_.get_reserve_bytes() + (40 * kMiB);
  const auto reserve_write = [&](uint64_t index, uint32_t growth_bytes) {
    return ledger_.reserve_space(get_column_id(index), {SpaceUse::Data, 32 * kMiB, growth_bytes});
  };
  ASSERT_TRUE(reserve_write(0, 32 * kMiB));
  EXPECT_FALSE(reserve_write(1, 9 * kMiB));
  EXPECT_TRUE(reserve_write(1, 8 * kMiB));
  ASSERT_TRUE(allocate_space(0, 32 * kMiB, SpaceUse::Data));
  EXPECT_FALSE(reserve_write(0, kMiB));
  EXPECT_TRUE(reserve_write(0, 0));
}

TEST_F(SpaceLedgerTest, OverwritesHaveAMarginOnlyWhileCleaningIsExpensive) {
  const auto clean_extents = [&](uint64_t copied_bytes, uint64_t deleted_bytes) {
    renew_account(0);
    ASSERT_TRUE(allocate_space(0, copied_bytes, SpaceUse::Reclamation));
    ledger_.refund_space(get_column_id(0), deleted_bytes);
  };
  clean_extents(600 * kMiB, 1000 * kMiB);
  EXPECT_EQ(ledger_.get_overwrite_margin_bytes(), 0);
  advance_time(30);
  clean_extents(900 * kMiB, 1030 * kMiB);
  EXPECT_EQ(ledger_.get_overwrite_margin_bytes(), 40 * kMiB);
  clean_extents(2 * kGiB, 2 * kGiB);
  EXPECT_EQ(ledger_.get_overwrite_margin_bytes(), kMarginBytes);
  EXPECT_EQ(ledger_.get_demand_bytes(), kMarginBytes);
  ledger_.open_copy(get_column_id(1), kGiB);
  EXPECT_EQ(ledger_.get_overwrite_margin_bytes(), kMarginBytes / 2);
  advance_time(15);
  EXPECT_EQ(ledger_.get_overwrite_margin_bytes(), 0);
}

TEST_F(SpaceLedgerTest, NextStepOfACopyIsDemandUntilItIsAllocatedOrTheCopyEnds) {
  ledger_.open_copy(get_column_id(0), kGiB);
  advance_time(10);
  EXPECT_EQ(ledger_.get_demand_bytes(), kMarginBytes / 2);
  ASSERT_TRUE(allocate_space(0, kGiB - kMiB, SpaceUse::Repair));
  EXPECT_EQ(ledger_.get_demand_bytes(), kMiB);
  ledger_.open_copy(get_column_id(1), 2 * kMiB);
  EXPECT_EQ(ledger_.get_demand_bytes(), 3 * kMiB);
  ledger_.close_copy(get_column_id(0));
  ledger_.close_copy(get_column_id(1));
  EXPECT_EQ(ledger_.get_demand_bytes(), 0);
}

TEST_F(SpaceLedgerTest, LargeOverwriteGetsTheShareOfABusyColumn) {
  renew_account(0);
  renew_account(1);
  ASSERT_TRUE(allocate_space(0, ledger_.get_shared_bytes(), SpaceUse::Data));
  renew_account(0);
  int second_count = 0;
  for (; !reserve_space(1, SpaceUse::Data, 100 * kMiB) && second_count < 10; ++second_count) {
    renew_account(0);
    renew_account(1);
    advance_time(1);
  }
  EXPECT_GT(second_count, 0);
  EXPECT_LE(second_count, 5);
}

// After each reply, a column can allocate what it was promised, whatever the others have done.
TEST_F(SpaceLedgerTest, RandomRequestsKeepEveryPromise) {
  constexpr uint64_t kColumnCount = 12;
  SeededRandom random(1);
  std::map<uint64_t, uint64_t> granted_bytes;
  std::map<uint64_t, uint64_t> used_bytes;
  for (int step = 0; step < 200'000; ++step) {
    const uint64_t index = random.generate_below(kColumnCount);
    const auto use = static_cast<SpaceUse>(random.generate_below(4));
    const uint64_t size_bytes = kLayout.unit_bytes << random.generate_below(8);
    if (const uint64_t action = random.generate_below(100); action < 30) {
      granted_bytes[index] = renew_account(index);
    } else if (action < 75 && allocate_space(index, size_bytes, use)) {
      used_bytes[index] += size_bytes;
      granted_bytes[index] = subtract_saturating(granted_bytes[index], size_bytes);
    } else if (action >= 75 && action < 85) {
      reserve_space(index, use, size_bytes);
    } else if (action >= 85 && action < 98 && used_bytes[index] >= size_bytes) {
      used_bytes[index] -= size_bytes;
      free_bytes_ += size_bytes;
      ledger_.refund_space(get_column_id(index), size_bytes);
    } else if (action == 98) {
      ledger_.close_account(get_column_id(index));
      granted_bytes.erase(index);
    } else if (action == 99) {
      advance_time(1);
      for (auto& [other_index, other_bytes] : granted_bytes) {
        ledger_.renew_account(get_column_id(other_index), kGiB, /*reserves_jobs=*/true);
      }
    }
    const Result<void> checked = ledger_.check_invariants();
    ASSERT_TRUE(checked) << checked.error().message;
    for (const auto& [other_index, other_bytes] : granted_bytes) {
      ASSERT_GE(ledger_.get_available_bytes(get_column_id(other_index), SpaceUse::Data),
                other_bytes);
    }
  }
  EXPECT_LT(free_bytes_, 2 * ledger_.get_reserve_bytes());
}

}  // namespace
}  // namespace firn::storage
