// The age limit of a volume whose windows shrink because other agents keep its disks busy.
#include <gmock/gmock.h>

#include "simulation/cluster/slow_disk_run.h"
#include "simulation/sim/simulated_log.h"

namespace firn::sim {
namespace {

class SharedWindowTest : public testing::TestWithParam<int> {};

TEST_P(SharedWindowTest, AnAgentWithASmallShareStoresItsCreditInTime) {
  World world(GetParam());
  const SimulatedLog log(world, spdlog::level::off);
  SlowDiskRun run(world, {.server_count = 4,
                          .agent_count = 5,
                          .volume_count = 5,
                          .replication = ReplicationMode::FanOut,
                          .disk = {.write_bytes_per_second = 20'000'000},
                          .idle_duration = 1s,
                          .start_interval = 20ms,
                          .load_duration = 5s,
                          .queue_depth = 1,
                          .write_sectors = 8});
  EXPECT_TRUE(world.run(run.run()).has_value());
  EXPECT_THAT(run.get_report().get_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedWindowTest, testing::Values(1, 46));

}  // namespace
}  // namespace firn::sim
