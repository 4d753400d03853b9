// A metadata rebuild that finds a volume whose creation has reached only one of three members.
#include "controller/disk_administration.h"
#include "controller/metadata_rebuild.h"
#include "metadata/record_store.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// server0 has the columns, server1 never had them, and server2 is lost together with the store.
class InterruptedCreationTest : public testing::Test, protected Scenario {
 protected:
  InterruptedCreationTest() : Scenario(get_default_options(3)) {}

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(verify_and_sync(guest));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(10s);
    Node& controller = cluster.get_node(Role::Controller, 0);
    const CreateVolumeRequest creation{.name = "unfinished", .size_bytes = kMiB};
    const auto create_volume = [&]() -> Task<> { co_await cluster.call(controller, creation); };
    const auto get_record = [&] {
      return world.get_metadata_service().get_value(get_record_key<VolumeRecord>(creation.name));
    };
    TaskScope tasks;
    tasks.spawn(create_volume());
    ASSERT_TRUE(world.run_until([&] { return get_record().value.has_value(); }, 5s));
    world.get_network().block_link(controller.get_host(), get_server(1).get_host());
    world.get_network().block_link(controller.get_host(), get_server(2).get_host());
    world.run_for(100ms);
    const VolumeRecord record = decode_record<VolumeRecord>(get_record().value.value()).value();
    ASSERT_EQ(record.lifecycle, VolumeLifecycle::Creating);
    unfinished_id = record.id;

    for (Node& node : cluster.get_nodes()) {
      Cluster::kill_node(node);
    }
    world.run_for(5s);
    world.get_metadata_service().erase_values();
    world.get_network().heal_partitions();
    cluster.start_node(get_server(0));
    cluster.start_node(get_server(1));
    world.run_for(5s);
    const DiskId lost_id = get_server(2).disk_ids[0];
    const RebuildReport report = run_rebuild();
    ASSERT_EQ(report.deferred_volumes.size(), 2);
    ASSERT_TRUE(report.required_disk_ids.contains(lost_id));
    ASSERT_TRUE(is_success(world.run(declare_disk_lost(metadata, lost_id, true))));
  }

  RebuildReport run_rebuild(const RebuildOptions& options = {}) {
    return world.run(rebuild_metadata(cluster.get_client(), metadata, cluster.get_rpc(), options))
        .value();
  }

  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  VolumeId unfinished_id = 0;
};

TEST_F(InterruptedCreationTest, RebuildDoesNotWaitForARespondingMember) {
  const RebuildReport report = run_rebuild();
  EXPECT_TRUE(report.required_disk_ids.empty());
  ASSERT_EQ(report.deferred_volumes.size(), 1);
  EXPECT_TRUE(report.deferred_volumes[0].reason.contains("--discard"));
}

TEST_F(InterruptedCreationTest, DiscardCompletesTheRebuild) {
  const RebuildReport report = run_rebuild();
  ASSERT_EQ(report.restored_volumes.size(), 1);
  ASSERT_EQ(report.deferred_volumes.size(), 1);
  ASSERT_EQ(report.deferred_volumes[0].id, unfinished_id);
  RebuildOptions options;
  options.discarded_ids = {unfinished_id};
  ASSERT_TRUE(run_rebuild(options).is_complete);
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  cluster.start_node(get_agent(0));
  cluster.start_node(get_agent(1));
  world.run_for(10s);
  EXPECT_TRUE(verify_recovery());
}

}  // namespace
}  // namespace firn::sim
