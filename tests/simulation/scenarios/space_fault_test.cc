// Random faults that stay in place on a well-filled cluster.
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

void run_fault_scenario(int seed) {
  World draws(seed);
  const size_t server_count = draws.draw_integer(3, 5);
  const uint64_t live_percent = draws.draw_integer(45, server_count == 5 ? 66 : 76);
  const size_t server_index = draws.draw_integer(0, server_count - 1);
  const bool is_power_loss = draws.draw_boolean(0.5);
  ClusterOptions options = get_full_cluster_options(server_count);
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  options.controller.rebalance_interval = 0s;
  options.volume.cleaning = draws.draw_boolean(0.5) ? CleaningMode::Server : CleaningMode::Agent;
  SCOPED_TRACE(fmt::format("server_count={} live_percent={} is_power_loss={}", server_count,
                           live_percent, is_power_loss));
  const uint64_t size_bytes = get_volume_bytes(server_count, live_percent, 1);
  Scenario scenario(options, size_bytes);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, size_bytes / 3, 1s));

  Node& server = scenario.get_server(server_index);
  if (is_power_loss) {
    Cluster::cut_power(server);
  } else {
    server.disks[0]->get_conditions().write_error_probability = 1;
  }
  // The repair starts during these rounds, and competes with the cleaner for space.
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(overwrite_randomly(world, scenario.guest, size_bytes / 50, 1s));
    world.run_for(200ms);
  }
  ASSERT_TRUE(scenario.verify_recovery());
  Guest& guest = *scenario.volume.get_guest();
  ASSERT_TRUE(overwrite_randomly(world, guest, size_bytes / 8, 1s));

  // Each copy completes or is abandoned.
  world.run_for(30s);
  const VolumeRecord record = scenario.volume.read_record();
  for (const ColumnMembership& column : record.columns) {
    EXPECT_EQ(column.count_members(MemberState::Joining), 0);
  }
  ASSERT_TRUE(overwrite_randomly(world, guest, size_bytes / 8, 1s));
  EXPECT_TRUE(scenario.verify_and_sync(guest));
}

class PersistentFaultSpaceTest : public testing::TestWithParam<int> {};

TEST_P(PersistentFaultSpaceTest, CleaningRecoveryAndCopiesFinish) {
  run_fault_scenario(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PersistentFaultSpaceTest,
                         testing::Range(0, get_space_seed_count()));

// With these seeds, an underestimated column size starts a copy that does not fit.
INSTANTIATE_TEST_SUITE_P(OversizedCopies, PersistentFaultSpaceTest,
                         testing::Values(33, 68, 72, 124, 179, 259));

}  // namespace
}  // namespace firn::sim
