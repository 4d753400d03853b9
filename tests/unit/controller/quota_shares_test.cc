#include "controller/quota_shares.h"

#include <gmock/gmock.h>

#include <array>
#include <numeric>

#include "base/units.h"

namespace firn {
namespace {

using enum QuotaDemand;
using testing::ElementsAre;

TEST(QuotaSharesTest, SharesNeverExceedWhatIsLeft) {
  const std::array demands{Idle, Idle, Growing, Waiting, Idle, Waiting, Growing};
  for (uint64_t free_bytes = 0; free_bytes < kTiB; free_bytes = (3 * free_bytes) + 1) {
    for (size_t count = 0; count <= demands.size(); ++count) {
      const auto shares = compute_quota_shares(free_bytes, std::span(demands).first(count), count);
      EXPECT_LE(std::reduce(shares.begin(), shares.end()), free_bytes);
    }
  }
}

TEST(QuotaSharesTest, IdleVolumesKeepAShareOfALargeRemainder) {
  EXPECT_THAT(compute_quota_shares(4 * kGiB, std::array{Idle, Growing}, 0),
              ElementsAre(kGiB, 3 * kGiB));
}

TEST(QuotaSharesTest, WaitingVolumesGetASmallRemainderInTurns) {
  const std::array demands{Waiting, Growing, Waiting};
  EXPECT_THAT(compute_quota_shares(kMiB, demands, 0), ElementsAre(kMiB, 0, 0));
  EXPECT_THAT(compute_quota_shares(kMiB, demands, 1), ElementsAre(0, 0, kMiB));
}

}  // namespace
}  // namespace firn
