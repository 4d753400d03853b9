// Reads are hedged when one member is slow, and not when all are.
#include "simulation/scenarios/scenario.h"
#include "volume/extents/hedge_policy.h"

namespace firn::sim {
namespace {

class HedgingTest : public testing::Test {
 protected:
  HedgingTest() {
    guest.submit_request({nbd::Command::Write, 0, kSectorsPerMiB});
    EXPECT_TRUE(scenario.verify_and_sync(guest));
  }

  // Makes `read_count` reads, one at a time, and returns the number of hedged requests.
  uint64_t count_hedges(int read_count, uint32_t sector, uint32_t sector_count) {
    const uint64_t previous_count = world.run(guest.get_status()).value().hedged_read_count;
    for (int index = 0; index < read_count; ++index) {
      guest.submit_request({nbd::Command::Read, sector, sector_count});
      EXPECT_TRUE(world.run(guest.wait_until_idle(10s)));
      world.run_for(2ms);  // Ends the preference for the previous member.
    }
    return world.run(guest.get_status()).value().hedged_read_count - previous_count;
  }

  Scenario scenario{Scenario::get_default_options(4)};
  World& world = scenario.world;
  Guest& guest = scenario.guest;
};

TEST_F(HedgingTest, ReadsOfUnwrittenSectorsDoNotShortenTheDelay) {
  count_hedges(1000, 2 * kSectorsPerMiB, 8);
  EXPECT_LE(count_hedges(20, 0, 8), 2U);
}

TEST_F(HedgingTest, SlowLinksDoNotDuplicateLargeReads) {
  world.get_network().get_conditions().latency = {15ms, 16ms};
  EXPECT_GT(count_hedges(200, 0, kSectorsPerMiB), 0U);
  // A read has at least 4 requests, so this is 6% of them.
  EXPECT_LE(count_hedges(100, 0, kSectorsPerMiB), 24U);
}

TEST_F(HedgingTest, ASmallReadAvoidsAPausedServerBeforeTheRedirectDeadline) {
  count_hedges(500, 0, 8);
  guest.take_latency_max();
  uint64_t hedge_count = 0;
  for (size_t index = 0; index < 4; ++index) {
    scenario.get_server(index).process.pause();
    hedge_count += count_hedges(5, 0, 8);
    scenario.get_server(index).process.resume();
    world.run_for(100ms);
  }
  EXPECT_GT(hedge_count, 0U);
  EXPECT_LT(guest.take_latency_max(), VolumeOptions().redirect_deadline_min);
}

TEST_F(HedgingTest, ADeepQueueAvoidsAPausedServerBeforeTheRedirectDeadline) {
  const auto read_at_depth = [this] {
    for (uint32_t index = 0; index < 32; ++index) {
      guest.submit_request({nbd::Command::Read, index * 32, 32});
    }
    EXPECT_TRUE(world.run(guest.wait_until_idle(10s)));
  };
  for (int count = 0; count < 100; ++count) {
    read_at_depth();
  }
  guest.take_latency_max();
  for (size_t index = 0; index < 4; ++index) {
    scenario.get_server(index).process.pause();
    read_at_depth();
    scenario.get_server(index).process.resume();
    world.run_for(100ms);
  }
  EXPECT_LT(guest.take_latency_max(), 10ms);
}

TEST(HedgeBudgetTest, AllowsABurstAndThenAFixedFraction) {
  HedgeBudget budget;
  EXPECT_TRUE(budget.try_hedge(2 * kMiB));
  int hedge_count = 0;
  for (int count = 0; count < 3200; ++count) {
    budget.record_read(16 * kKiB);
    hedge_count += budget.try_hedge(16 * kKiB) ? 1 : 0;
  }
  EXPECT_EQ(hedge_count, 100);
}

}  // namespace
}  // namespace firn::sim
