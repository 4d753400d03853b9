// Attachments whose metadata store is lost and rebuilt.
#include "controller/metadata_rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class MetadataLossTest : public testing::Test, protected Scenario {
 protected:
  MetadataLossTest() : Scenario(get_default_options(3)) { world.run_for(2s); }

  void restart_node(Node& node) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }

  void erase_and_rebuild_metadata() {
    world.get_metadata_service().erase_values();
    for (size_t index = 0; index < 3; ++index) {
      restart_node(get_server(index));
    }
    world.run(cluster.wait_until_registered());
    Process& client = cluster.get_client();
    const auto report =
        world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}));
    ASSERT_TRUE(report.value().restored_volumes.at(0).is_attached());
  }

  Node& owner = get_agent(0);
};

TEST_F(MetadataLossTest, StoppedAgentResumesWithItsUndurableWrites) {
  world.get_network().isolate_host(owner.get_host());
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  Cluster::kill_node(owner);
  world.get_network().heal_partitions();
  erase_and_rebuild_metadata();
  cluster.start_node(owner);
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(MetadataLossTest, RunningWriterIsFencedUntilItsAgentRestarts) {
  guest.allow_end();
  world.get_network().isolate_host(owner.get_host());
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  erase_and_rebuild_metadata();
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_FALSE(guest.is_ready());
  restart_node(owner);
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(verify_recovery());
}

}  // namespace
}  // namespace firn::sim
