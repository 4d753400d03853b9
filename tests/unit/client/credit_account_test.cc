#include "client/credit_account.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

// The credit of one disk that a volume gets while other disks supply `other_used_bytes`.
double get_available_fraction(uint64_t disk_bytes, uint64_t other_used_bytes) {
  constexpr uint32_t kHolderCount = 3;
  const TimePoint now;
  CreditAccount account(kAssumedDiskBytes);
  account.set_grant(CreditGrant{disk_bytes / kHolderCount, kHolderCount}, now);
  return static_cast<double>(account.get_available_bytes(0, now, UINT64_MAX, other_used_bytes)) /
         static_cast<double>(account.get_available_bytes(0, now));
}

TEST(CreditAccountTest, OnlyAFractionOfASlowDisksCreditAddsToThatOfOtherDisks) {
  EXPECT_EQ(get_available_fraction(kAssumedDiskBytes, kGiB), 1);
  EXPECT_NEAR(get_available_fraction(kAssumedDiskBytes / 4, kGiB), 0.25, 0.01);
  EXPECT_NEAR(get_available_fraction(kAssumedDiskBytes / 4, kAssumedDiskBytes / 24), 0.5, 0.01);
}

TEST(CreditAccountTest, TheShareForALoneCommitDoesNotAddToTheCreditOfOtherDisks) {
  constexpr uint32_t kHolderCount = 16;
  const TimePoint now;
  CreditAccount account(512 * kKiB);
  account.set_grant(CreditGrant{kAssumedDiskBytes / kHolderCount, kHolderCount}, now);
  EXPECT_GE(account.get_available_bytes(0, now), 72 * kKiB);
  EXPECT_LE(account.get_available_bytes(0, now, UINT64_MAX, 72 * kKiB), 512 * kKiB / kHolderCount);
}

}  // namespace
}  // namespace firn
