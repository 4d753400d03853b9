// The cost of volumes that write little, and the lag that pays for it.
#include <gtest/gtest.h>

#include <deque>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kWriteSectors = 4 * kKiB / kSectorBytes;

VolumeStatus get_status(Scenario& scenario) {
  return scenario.world.run(scenario.guest.get_status()).value();
}

// Commits 4 KiB every 2 ms for 2 s. Each entry adds one block, so the result counts the entries.
uint64_t commit_and_count_entries(Scenario& scenario) {
  constexpr uint32_t kCommitCount = 1000;
  const uint64_t initial_bytes = get_status(scenario).appended_bytes;
  for (uint32_t index = 0; index < kCommitCount; ++index) {
    scenario.guest.submit_request(
        {nbd::Command::Write, index % 64 * kWriteSectors, kWriteSectors, /*flush=*/true});
    scenario.world.run_for(2ms);
  }
  scenario.world.run_for(50ms);
  return ((get_status(scenario).appended_bytes - initial_bytes) / kBlockBytes) - kCommitCount;
}

TEST(EntryDelayTest, EarlyFlushesShareEntriesWithinTheLagTarget) {
  Scenario scenario({.server_count = 6, .disk_bytes = 64 * kGiB}, kMiB);
  scenario.world.run_for(2s);
  EXPECT_LE(commit_and_count_entries(scenario), 2s / 13ms);
  EXPECT_LE(get_status(scenario).durability_lag_max_seconds, 0.025);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(EntryDelayTest, DoesNotDelayADurableFlush) {
  Scenario scenario({.server_count = 6, .disk_bytes = 64 * kGiB}, kMiB, FlushMode::Durable);
  scenario.world.run_for(2s);
  scenario.guest.take_latency_max();
  EXPECT_EQ(commit_and_count_entries(scenario), 1000);
  EXPECT_LE(to_seconds(scenario.guest.take_latency_max()), 0.008);
}

}  // namespace
}  // namespace firn::sim
