// Expected failures of the operator's procedures. The README lists the bugs.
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

TEST(KnownDoubleFaultTest, AgentThatRestartsWithoutTheMetadataStoreServesItsGuest) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_TRUE(scenario.raise_credit());
  scenario.world.get_metadata_service().set_available(false);
  Cluster::kill_node(scenario.get_agent(0));
  scenario.cluster.start_node(scenario.get_agent(0));
  scenario.world.run_for(1min);
  expect_known_bug("N1118", [&] { EXPECT_TRUE(scenario.verify_and_sync(scenario.guest)); });
}

}  // namespace
}  // namespace firn::sim
