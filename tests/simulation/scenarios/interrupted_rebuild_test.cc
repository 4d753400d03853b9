// A controller's rebuild that has restored every record and still waits for silent disks.
#include "controller/metadata_rebuild.h"
#include "metadata/rebuild_state.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// server3 and server4 are registered, hold no column, and are down.
class InterruptedRebuildTest : public testing::Test, protected Scenario {
 protected:
  InterruptedRebuildTest() : Scenario(get_options()) {}

  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(5);
    options.late_server_count = 2;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(2s);
    Cluster::kill_node(controller);
    start_empty_servers();
    Cluster::kill_node(get_server(3));
    Cluster::kill_node(get_server(4));
    const KeyValueList snapshot = world.get_metadata_service().list_values("");
    ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(0), true))));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    volume.allow_ends();
    world.get_metadata_service().restore_values(snapshot);
    cluster.start_node(controller);
    world.run_for(1min);
    ASSERT_GE(volume.read_record().generation, 1U << 16);
    ASSERT_FALSE(volume.read_record().is_outdated);
    ASSERT_TRUE(is_incomplete());
  }

  void start_empty_servers() {
    cluster.start_node(get_server(3));
    cluster.start_node(get_server(4));
    world.run_for(2s);
  }

  bool is_incomplete() { return world.run(is_rebuild_incomplete(metadata)).value(); }

  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  Node& controller = cluster.get_node(Role::Controller, 0);
};

TEST_F(InterruptedRebuildTest, RunningControllerCompletesTheRebuild) {
  start_empty_servers();
  world.run_for(2min);
  EXPECT_FALSE(is_incomplete());
}

TEST_F(InterruptedRebuildTest, RestartedControllerCompletesTheRebuild) {
  Cluster::kill_node(controller);
  cluster.start_node(controller);
  start_empty_servers();
  world.run_for(2min);
  EXPECT_FALSE(is_incomplete());
  EXPECT_FALSE(world.run(metadata.get(kControllerRebuildKey)).value().value);
}

TEST_F(InterruptedRebuildTest, NextLeaderDoesNotRepeatARebuildThatTheOperatorHasCompleted) {
  Cluster::kill_node(controller);
  start_empty_servers();
  ASSERT_TRUE(world.run(rebuild_metadata(cluster.get_client(), metadata, cluster.get_rpc(), {}))
                  .value()
                  .is_complete);
  Cluster::kill_node(get_server(3));
  Cluster::kill_node(get_server(4));
  cluster.start_node(controller);
  world.run_for(1min);
  EXPECT_FALSE(is_incomplete());
  EXPECT_FALSE(world.run(metadata.get(kControllerRebuildKey)).value().value);
}

}  // namespace
}  // namespace firn::sim
