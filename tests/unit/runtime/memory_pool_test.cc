#include "runtime/memory_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

class MemoryPoolTest : public testing::Test {
 protected:
  Task<> hold_requests(MemoryPool& pool, uint64_t bytes_max, uint64_t& request_count) {
    while (true) {
      const uint64_t bytes = 1 + random_.generate_below(bytes_max);
      const MemoryPool::Reservation reservation = co_await pool.reserve(bytes);
      used_bytes_ += bytes;
      peak_bytes_ = std::max(peak_bytes_, used_bytes_);
      co_await process_.sleep_for(Duration(random_.generate_below(20'000'000)));
      used_bytes_ -= bytes;
      ++request_count;
    }
  }

  sim::World world_;
  sim::Process& process_ = world_.add_process("agent");
  SeededRandom random_{1};
  uint64_t used_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
};

TEST_F(MemoryPoolTest, AllPoolsProgressWithinTheLimit) {
  constexpr size_t kPoolCount = 12;
  for (const uint64_t limit_bytes : {uint64_t{0}, 16 * kMiB, 256 * kMiB}) {
    const auto budget = std::make_shared<MemoryBudget>(limit_bytes);
    std::deque<MemoryPool> pools;
    std::array<uint64_t, kPoolCount> request_counts{};
    TaskScope tasks;
    used_bytes_ = peak_bytes_ = 0;
    for (uint64_t& request_count : request_counts) {
      MemoryPool& pool = pools.emplace_back(process_, budget, OverdraftKind::ReadReply);
      const uint64_t bytes_max = (64 * kKiB) << random_.generate_below(10);
      for (int index = 0; index < 64; ++index) {
        tasks.spawn(hold_requests(pool, bytes_max, request_count));
      }
    }
    world_.run_for(3s);
    EXPECT_LE(peak_bytes_, limit_bytes + MemoryBudget::kOverdraftBytes +
                               (kPoolCount * MemoryPool::kGuaranteedBytes));
    EXPECT_GE(peak_bytes_, limit_bytes / 2);
    EXPECT_GE(std::ranges::min(request_counts), 10);
  }
}

TEST_F(MemoryPoolTest, IdlePoolReturnsItsAllowance) {
  const auto budget = std::make_shared<MemoryBudget>(8 * kMiB);
  MemoryPool pool(process_, budget, OverdraftKind::ReadReply);
  Buffer bytes = world_.run(pool.reserve(4 * kMiB)).allocate_buffer(16);
  world_.run_for(1s);
  EXPECT_LE(MemoryBudget::Account(*budget).update(0, 8 * kMiB), 4 * kMiB);
  bytes = {};
  world_.run_for(1s);
  EXPECT_EQ(MemoryBudget::Account(*budget).update(0, 8 * kMiB), 8 * kMiB);
}

TEST_F(MemoryPoolTest, OverdraftsAreGrantedInOrderPerKind) {
  const auto budget = std::make_shared<MemoryBudget>(0);
  const TimePoint now(1s);
  std::optional<MemoryBudget::Overdraft> first(std::in_place, budget, OverdraftKind::ReadReply,
                                               kMiB);
  EXPECT_TRUE(first->try_cover(8 * kMiB, now));
  MemoryBudget::Overdraft large(budget, OverdraftKind::ReadReply, 30 * kMiB);
  MemoryBudget::Overdraft small(budget, OverdraftKind::ReadReply, kMiB);
  EXPECT_FALSE(large.try_cover(30 * kMiB, now));
  EXPECT_FALSE(small.try_cover(kMiB, now));
  EXPECT_FALSE(first->try_cover(9 * kMiB, now));
  EXPECT_TRUE(first->is_contended());
  EXPECT_TRUE(
      MemoryBudget::Overdraft(budget, OverdraftKind::WriteBuffer, kMiB).try_cover(kMiB, now));
  first.reset();
  EXPECT_TRUE(large.try_cover(30 * kMiB, now));
  EXPECT_TRUE(small.try_cover(kMiB, now));
}

TEST_F(MemoryPoolTest, StalledOverdraftDelaysNoSmallRequestAndLargeOnesForALimitedTime) {
  const auto budget = std::make_shared<MemoryBudget>(0);
  const TimePoint now(1s);
  MemoryBudget::Overdraft stalled(budget, OverdraftKind::ReadReply, 32 * kMiB);
  ASSERT_TRUE(stalled.try_cover(32 * kMiB, now));
  MemoryBudget::Overdraft large(budget, OverdraftKind::ReadReply, 32 * kMiB);
  EXPECT_FALSE(large.try_cover(32 * kMiB, now));
  MemoryBudget::Overdraft small(budget, OverdraftKind::ReadReply, kMiB);
  EXPECT_TRUE(small.try_cover(kMiB, now + 100ms));
  EXPECT_FALSE(large.try_cover(32 * kMiB, now + 100ms));
  EXPECT_TRUE(large.try_cover(32 * kMiB, now + MemoryBudget::kClaimLifetime));
}

TEST_F(MemoryPoolTest, StalledPayloadCountsAsItsReceivedBytesAndWaitsToResume) {
  const auto budget = std::make_shared<MemoryBudget>(0);
  TimePoint now(1s);
  std::list<MemoryBudget::Overdraft> claims;
  for (int index = 0; index < 3; ++index) {
    auto& claim = claims.emplace_back(budget, OverdraftKind::ReceivedPayload, 32 * kMiB);
    EXPECT_EQ(claim.try_cover(32 * kMiB, now), index == 0);
    now += 100ms;
    ASSERT_TRUE(claim.try_cover(32 * kMiB, now));
    ASSERT_TRUE(claim.try_continue(16 * kMiB, false, now));
  }
  now += 100ms;
  EXPECT_FALSE(MemoryBudget::Overdraft(budget, OverdraftKind::ReceivedPayload, 17 * kMiB)
                   .try_cover(17 * kMiB, now));
  auto& active = claims.emplace_back(budget, OverdraftKind::ReceivedPayload, 16 * kMiB);
  EXPECT_TRUE(active.try_cover(16 * kMiB, now));
  EXPECT_TRUE(active.try_continue(16 * kMiB, true, now));
  now += 1s;
  EXPECT_FALSE(claims.front().try_continue(16 * kMiB, false, now));
  claims.pop_back();
  EXPECT_TRUE(claims.front().try_continue(16 * kMiB, false, now));
}

}  // namespace
}  // namespace firn
