// Freeing space beside a snapshot or a salvage.
#include "agent/ownership.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

// The writer of an idle volume learns of free space only from its next request.
TEST(FullClusterTrimTest, SnapshotOfAnotherVolumeSucceedsAtOnce) {
  Scenario scenario(get_full_cluster_options(3), 8 * kMiB);
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  VolumeClient quiet(scenario.cluster, {.name = "quiet", .size_bytes = kMiB});
  scenario.attach_new_volume(quiet);
  VolumeClient filler(scenario.cluster, {.name = "filler", .size_bytes = kDiskBytes});
  ASSERT_TRUE(is_success(world.run(filler.create_volume())));
  Node& agent = scenario.get_agent(1);
  Guest& filler_guest = *world.run(filler.attach_volume(agent, false)).value();
  ASSERT_TRUE(is_success(world.run(filler_guest.wait_until_idle(1s))));
  ASSERT_FALSE(world.run(filler_guest.write_sequentially(20s)));
  // Ends the waiting write, which would take the space that the trim frees.
  Cluster::cut_power(agent);
  scenario.cluster.start_node(agent);
  world.run_for(1s);
  ASSERT_EQ(get_health(scenario).disks[0].status->space_state, SpaceState::Full);

  guest.submit_request({nbd::Command::Trim, 0, guest.get_sector_count()});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(5s))));
  ASSERT_TRUE(is_success(world.run(guest.sync_volume())));
  SnapshotClient snapshot(scenario.cluster, quiet, "snapshot");
  EXPECT_TRUE(is_success(world.run(snapshot.create_snapshot())));
}

TEST(FailingReclaimTest, PausesAfterTheClaimOfASalvage) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.controller.transfer_timeout = 4min;
  Scenario scenario(options);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  SnapshotClient snapshot(scenario.cluster, scenario.volume, "snapshot");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  world.run_for(10s);
  Cluster::cut_power(scenario.get_server(0));
  Cluster::cut_power(scenario.get_server(1));
  ASSERT_FALSE(world.run(snapshot.delete_snapshot()));
  world.run_for(1min);
  ASSERT_NE(scenario.volume.read_record().reclaim_request_count, 0);

  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const Result<VolumeRecord> claimed = world.run(claim_generation(metadata, "volume", {}));
  ASSERT_TRUE(is_success(claimed));
  world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().generation, claimed->generation);

  scenario.cluster.start_node(scenario.get_server(0));
  scenario.cluster.start_node(scenario.get_server(1));
  world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().reclaim_request_count, 0);
}

}  // namespace
}  // namespace firn::sim
