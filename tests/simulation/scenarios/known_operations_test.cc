// Expected failures of the operator's procedures. The README lists the bugs.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "metadata/record_store.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// The simulated network resolves every host's name, so the test changes the registered one.
TEST(KnownTakeoverTest, DeadHostWhoseNameDoesNotResolveIsTakenOver) {
  Scenario scenario(Scenario::get_default_options(4));
  World& world = scenario.world;
  Node& owner = scenario.get_agent(0);
  scenario.volume.allow_ends();
  world.get_network().isolate_host(owner.get_host());
  Cluster::cut_power(owner);
  world.run_for(1min);
  const auto withdraw_name = [](std::optional<AgentRecord>& agent) -> Result<void> {
    std::ranges::fill(agent.value().shard_addresses, "withdrawn:7000");
    return {};
  };
  MetadataStore& store = scenario.cluster.get_client().get_metadata_store();
  ASSERT_TRUE(
      is_success(world.run(update_record<AgentRecord>(store, owner.get_name(), withdraw_name))));
  world.run_for(1min);
  const AttachVolumeRequest request{.name = "volume", .takeover_after_ms = 30'000};
  expect_known_bug("N1211", [&] {
    EXPECT_TRUE(is_success(world.run(scenario.cluster.call(scenario.get_agent(1), request))));
  });
}

TEST(KnownDrainTest, AutomaticDrainThatIsCancelledAtOnceStaysCancelled) {
  ClusterOptions options = Scenario::get_default_options(5);
  options.controller.lost_grace_period = 20s;
  Scenario scenario(options);
  World& world = scenario.world;
  const auto is_draining = [&] {
    return std::ranges::any_of(scenario.cluster.list_records<DiskRecord>(), &DiskRecord::draining);
  };
  const auto wait_for_drain = [&](Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && !is_draining(); elapsed += 10ms) {
      world.run_for(10ms);
    }
    return is_draining();
  };
  for (int count = 0; !wait_for_drain(5s); ++count) {
    ASSERT_LT(count, 10) << "the disk is not drained";
    world.get_network().isolate_host(scenario.get_server(0).get_host());
    world.run_for(17s);
    world.get_network().heal_partitions();
  }
  MetadataStore& store = scenario.cluster.get_client().get_metadata_store();
  const DiskId disk_id = scenario.get_server(0).disk_ids[0];
  ASSERT_TRUE(is_success(world.run(set_disk_draining(store, disk_id, false))));
  ASSERT_FALSE(is_draining());
  expect_known_bug("N1109", [&] { EXPECT_FALSE(wait_for_drain(15s)); });
}

TEST(KnownDoubleFaultTest, AgentThatRestartsWithoutTheMetadataStoreServesItsGuest) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_TRUE(scenario.raise_credit());
  scenario.world.get_metadata_service().set_available(false);
  Cluster::kill_node(scenario.get_agent(0));
  scenario.cluster.start_node(scenario.get_agent(0));
  scenario.world.run_for(1min);
  expect_known_bug("N1118", [&] { EXPECT_TRUE(scenario.verify_and_sync(scenario.guest)); });
}

TEST(KnownDoubleFaultTest, NewLeaderCreatesAVolumeWhileTwoServersAreDown) {
  ClusterOptions options = Scenario::get_default_options(7);
  options.saves_history = true;
  Scenario scenario(options);
  Cluster& cluster = scenario.cluster;
  const auto create_volume = [&](const std::string& name) {
    const CreateVolumeRequest request{.name = name, .size_bytes = kMiB};
    return is_success(scenario.world.run(cluster.call_controller(request, 1min)));
  };
  scenario.world.run_for(1min);
  Cluster::kill_node(scenario.get_server(0));
  Cluster::kill_node(scenario.get_server(1));
  scenario.world.run_for(10s);
  ASSERT_TRUE(create_volume("before"));
  Node& controller = cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  cluster.start_node(controller);
  expect_known_bug("K15", [&] { EXPECT_TRUE(create_volume("after")); });
}

// A copy needs both sources, and server0 reaches no other server.
TEST(KnownRepairTest, SourceThatBlocksARepairIsReported) {
  constexpr size_t kServerCount = 6;
  ClusterOptions options = Scenario::get_default_options(kServerCount);
  options.controller.lost_grace_period = 20s;
  Scenario scenario(options);
  ASSERT_TRUE(scenario.raise_credit());
  const Node& source = scenario.get_server(0);
  for (size_t index = 1; index < kServerCount; ++index) {
    const Host& host = scenario.get_server(index).get_host();
    scenario.world.get_network().block_link(source.get_host(), host);
    scenario.world.get_network().block_link(host, source.get_host());
  }
  Cluster::cut_power(scenario.get_server(2));
  scenario.world.run_for(10min);
  const ClusterHealth health = scenario.world.run(scenario.cluster.get_health()).value();
  const bool is_reported = std::ranges::any_of(health.problems, [&](const ClusterProblem& problem) {
    return problem.message.contains(source.get_name());
  });
  expect_known_bug("N334", [&] { EXPECT_TRUE(health.degraded_column_count == 0 || is_reported); });
}

}  // namespace
}  // namespace firn::sim
