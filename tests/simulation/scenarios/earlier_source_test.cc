// A migration whose source is an agent of an earlier release, which lacks ForwardFlushRequest.
#include "agent/client_directory.h"
#include "rpc/migration_messages.h"
#include "rpc/rpc_server.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

Task<Result<DurableEpochReply>> confirm_sync(SyncVolumeRequest /*request*/) {
  co_return DurableEpochReply{};
}

// Such a source acknowledges further flushes early, and only that marker orders them.
TEST(EarlierSourceTest, StopOfTheDestinationKeepsTheEarlyFlushMarker) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  Cluster& cluster = scenario.cluster;
  Node& source = scenario.get_agent(0);
  Node& destination = scenario.get_agent(1);
  const CreateVolumeRequest creation{.name = "log", .size_bytes = kMiB};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  const auto attached = world.run(cluster.call(source, AttachVolumeRequest{"log"})).value();
  const OpenIncomingRequest request{"log", attached.attachment_id};
  const auto incoming = world.run(cluster.call(destination, request)).value();
  Process& client = destination.get_host().add_process("client");
  const auto connection =
      world.run(NbdConnection::connect(client, incoming.socket_path, incoming.export_name)).value();

  Cluster::kill_node(source);
  RpcServer earlier_agent(source.get_host().add_process("earlier_agent"), source.credentials);
  earlier_agent.add_handler<SyncVolumeRequest>(confirm_sync);
  ASSERT_TRUE(is_success(earlier_agent.listen(source.get_address())));
  world.run_for(3s);
  ASSERT_TRUE(is_success(world.run(destination.agent->stop(10s))));

  const ClientDirectory directory(client, cluster.get_agent_options(destination).client_directory);
  const auto client_ids = directory.list_clients(incoming.attachment_id).value();
  ASSERT_EQ(client_ids.size(), 1);
  const auto markers = directory.list_markers(client_ids[0]).value();
  EXPECT_EQ(std::ranges::count(markers, MarkerKind::EarlyFlush, &ClientMarker::kind), 1);
}

}  // namespace
}  // namespace firn::sim
