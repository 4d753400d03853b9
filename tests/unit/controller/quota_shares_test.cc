#include "controller/quota_shares.h"

#include <gmock/gmock.h>

#include <array>
#include <numeric>

#include "base/units.h"

namespace firn {
namespace {

using testing::ElementsAre;

constexpr QuotaDemand kIdle;
constexpr QuotaDemand kGrowing{.has_grown = true};
constexpr QuotaDemand kWaiting{.waiting_bytes = kMiB};

TEST(QuotaSharesTest, SharesNeverExceedWhatIsLeft) {
  const std::array demands{kIdle, kIdle, kGrowing, kWaiting, kIdle, kWaiting, kGrowing};
  for (uint64_t free_bytes = 0; free_bytes < kTiB; free_bytes = (3 * free_bytes) + 1) {
    for (size_t count = 0; count <= demands.size(); ++count) {
      const auto shares = compute_quota_shares(free_bytes, std::span(demands).first(count));
      EXPECT_LE(std::reduce(shares.begin(), shares.end()), free_bytes);
    }
  }
}

TEST(QuotaSharesTest, EveryVolumeKeepsAShare) {
  EXPECT_THAT(compute_quota_shares(4 * kMiB, std::array{kIdle, kGrowing}),
              ElementsAre(kMiB, 3 * kMiB));
  EXPECT_THAT(compute_quota_shares(400 * kMiB, std::vector(16, kGrowing)),
              testing::Each(25 * kMiB));
}

TEST(QuotaSharesTest, WaitingWriteGetsTheRoomThatItNeeds) {
  EXPECT_THAT(compute_quota_shares(kMiB, std::array{kGrowing, kWaiting, kWaiting}),
              ElementsAre(0, kMiB, 0));
}

}  // namespace
}  // namespace firn
