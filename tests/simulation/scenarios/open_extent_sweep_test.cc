// A small volume whose snapshots keep all of its data in one open extent.
#include "simulation/cluster/filler_column.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

TEST(OpenExtentSweepTest, FreesGarbageOfOpenExtentOnFullDisks) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.server.extent_blocks = 8 * kMiB / kBlockBytes;
  options.disk_bytes = 512 * kMiB;
  Scenario scenario(options, kMiB);
  World& world = scenario.world;
  SnapshotClient older(scenario.cluster, scenario.volume, "older");
  SnapshotClient newer(scenario.cluster, scenario.volume, "newer");
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
    ASSERT_TRUE(round != 0 || world.run(older.create_snapshot()));
  }
  ASSERT_TRUE(is_success(world.run(newer.create_snapshot())));
  ASSERT_GT(world.run(scenario.guest.get_status()).value().stored_bytes, 6 * kMiB);
  for (size_t index = 0; index < options.server_count; ++index) {
    const Node& server = scenario.get_server(index);
    ASSERT_TRUE(is_success(world.run(create_filler_column(scenario.cluster, server))));
  }
  world.run_for(2s);
  ASSERT_TRUE(is_success(world.run(older.delete_snapshot())));
  world.run_for(10s);
  EXPECT_LT(world.run(scenario.guest.get_status()).value().stored_bytes, 2 * kMiB);
  EXPECT_TRUE(is_success(world.run(newer.verify_content(scenario.get_agent(1)))));
}

}  // namespace
}  // namespace firn::sim
