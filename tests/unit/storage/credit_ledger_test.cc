#include "storage/credit_ledger.h"

#include <gtest/gtest.h>

namespace firn::storage {
namespace {

class CreditLedgerTest : public testing::Test {
 protected:
  static constexpr uint64_t kHolderCount = 128;
  static constexpr uint64_t kIdleShareBytes = kAssumedDiskBytes / kHolderCount;

  CreditLedgerTest() {
    ledger_.get_meter().set_shown_bytes(kAssumedDiskBytes);
    for (uint64_t holder_id = 1; holder_id <= kHolderCount; ++holder_id) {
      ledger_.renew_holder(holder_id, now_);
    }
  }

  void store_entry(uint64_t holder_id, uint64_t bytes, float write_rate) {
    ledger_.renew_holder(holder_id, now_);
    ledger_.get_meter().begin_append(now_);
    now_ += 1ms;
    ledger_.get_meter().complete_append(bytes, 1ms, now_);
    ledger_.record_stored_entry({.credit_holder_id = holder_id, .write_rate = write_rate}, bytes,
                                1ms, now_);
  }
  CreditGrant get_grant(uint64_t holder_id) const {
    return ledger_.get_grant(holder_id, 0ns, now_);
  }

  CreditLedger ledger_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(CreditLedgerTest, GrantsWhatTheDiskHasShownToTheHoldersThatWrite) {
  store_entry(1, 3 * kMiB, 0);
  store_entry(2, kMiB, 0);
  EXPECT_NEAR(get_grant(1).bytes, kIdleShareBytes + (24 * kMiB), 64 * kKiB);
  EXPECT_NEAR(get_grant(2).bytes, kIdleShareBytes + (8 * kMiB), 64 * kKiB);
  EXPECT_EQ(get_grant(3).bytes, kIdleShareBytes);
  now_ += 20s;
  store_entry(2, kMiB, 0);
  EXPECT_EQ(get_grant(1).bytes, kIdleShareBytes);
}

TEST_F(CreditLedgerTest, StatesTheMeanOfTheRecentWriteRatesByBytes) {
  EXPECT_EQ(get_grant(1).mean_write_rate, 0);
  store_entry(1, 3 * kMiB, 4e6);
  store_entry(2, kMiB, 8e6);
  store_entry(3, kMiB, 0);
  EXPECT_FLOAT_EQ(get_grant(4).mean_write_rate, 5e6);
  now_ += 20s;
  ledger_.renew_holder(4, now_);
  EXPECT_EQ(get_grant(4).mean_write_rate, 0);
}

TEST_F(CreditLedgerTest, SuspendsTheGrantsWhileCreditedEntriesStarveOthers) {
  ledger_.record_stored_entry({.credit_holder_id = 1}, kMiB, 2s, now_);
  EXPECT_EQ(get_grant(3).bytes, kIdleShareBytes);
  ledger_.record_stored_entry({.credit_holder_id = 2, .is_credited = true}, kMiB, 300ms, now_);
  ledger_.record_stored_entry({.credit_holder_id = 1}, kMiB, 2s, now_);
  EXPECT_EQ(get_grant(2).bytes, 0);
  now_ += 1s;
  EXPECT_EQ(get_grant(3).bytes, kIdleShareBytes);
}

}  // namespace
}  // namespace firn::storage
