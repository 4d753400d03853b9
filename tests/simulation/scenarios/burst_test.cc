// The memory and the checkpoints of a volume during and after a burst of writes.
#include "simulation/scenarios/scenario.h"
#include "volume/common/work_scheduler.h"

namespace firn::sim {
namespace {

VolumeStatus write_for(Scenario& scenario, Duration duration) {
  constexpr uint32_t kWriteSectors = 128;
  World& world = scenario.world;
  const uint32_t block_count = scenario.guest.get_sector_count() / kWriteSectors;
  for (Duration elapsed = 0ns; elapsed < duration; elapsed += 1ms) {
    const auto index = static_cast<uint32_t>(world.draw_integer(0, block_count - 1));
    scenario.guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    world.run_for(1ms);
  }
  return world.run(scenario.guest.get_status()).value();
}

TEST(BurstTest, BufferGrowsAheadAndIsReleasedAfterAMinute) {
  ClusterOptions options = Scenario::get_default_options(6);
  options.volume.buffer_segment_bytes = 256 * kKiB;
  Scenario scenario(options);
  const uint64_t burst_bytes = write_for(scenario, 150ms).buffer_memory_bytes;
  // The writes of 64 ms have 4 MiB.
  EXPECT_GE(burst_bytes, 3 * kMiB);
  scenario.world.run_for(50s);
  EXPECT_GE(scenario.world.run(scenario.guest.get_status())->buffer_memory_bytes, burst_bytes);
  scenario.world.run_for(15s);
  EXPECT_LE(scenario.world.run(scenario.guest.get_status())->buffer_memory_bytes, 512 * kKiB);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(BurstTest, AnIdleBufferKeepsItsShareOfTheIdleBudget) {
  ClusterOptions options = Scenario::get_default_options(6);
  options.volume.buffer_segment_bytes = 256 * kKiB;
  options.volume.idle_buffer_budget = std::make_shared<MemoryBudget>(2 * kMiB);
  Scenario scenario(options);
  const auto get_buffer_bytes_after = [&](Duration duration) {
    scenario.world.run_for(duration);
    return scenario.world.run(scenario.guest.get_status())->buffer_memory_bytes;
  };
  EXPECT_GE(write_for(scenario, 150ms).buffer_memory_bytes, 3 * kMiB);
  EXPECT_EQ(get_buffer_bytes_after(2min), 2 * kMiB);
  MemoryBudget::Account other_volume(*options.volume.idle_buffer_budget);
  other_volume.update(0, 2 * kMiB);
  EXPECT_EQ(get_buffer_bytes_after(3s), kMiB);
  EXPECT_EQ(other_volume.update(0, 2 * kMiB), kMiB);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(BurstTest, CheckpointsTakeAtMostTwoPercentOfTheThread) {
  constexpr Duration kDuration = 500ms;
  ClusterOptions options = Scenario::get_default_options(24);
  options.volume.checkpoint_bytes_min = 4 * kKiB;
  Scenario scenario(options);
  const VolumeStatus status = write_for(scenario, kDuration);
  // The first one ends the attach, and the interval of the last one has not elapsed.
  const auto spaced_count = static_cast<int64_t>(status.checkpoint_count) - 2;
  EXPECT_GT(spaced_count, 1);
  EXPECT_LE(spaced_count * status.whole_column_count * kColumnRequestCost, kDuration / 50);
  EXPECT_TRUE(scenario.verify_recovery());
}

}  // namespace
}  // namespace firn::sim
