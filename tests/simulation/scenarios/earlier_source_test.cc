// A migration whose source is an agent of an earlier release, which lacks ForwardFlushRequest.
#include "agent/client_directory.h"
#include "rpc/migration_messages.h"
#include "rpc/rpc_server.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

Task<Result<DurableEpochReply>> confirm_sync(SyncVolumeRequest /*request*/) {
  co_return DurableEpochReply{};
}

Task<Result<EmptyReply>> refuse_handover() {
  co_return make_error(ErrorCode::Busy, "the source cannot save its writes");
}

// A client is connected to the destination. The source acknowledges further flushes early after a
// sync, and only the destination's EarlyFlush marker orders them.
class EarlierSourceTest : public testing::Test, protected Scenario {
 protected:
  EarlierSourceTest() : Scenario(get_default_options(3)) {}

  void SetUp() override {
    const CreateVolumeRequest creation{.name = "log", .size_bytes = kMiB};
    ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
    const auto attached = world.run(cluster.call(source, AttachVolumeRequest{"log"})).value();
    const OpenIncomingRequest request{"log", attached.attachment_id};
    incoming = world.run(cluster.call(destination, request)).value();
    connection =
        world.run(NbdConnection::connect(client, incoming.socket_path, incoming.export_name))
            .value();

    Cluster::kill_node(source);
    earlier_agent.emplace(source.get_host().add_process("earlier_agent"), source.credentials);
    earlier_agent->add_handler<SyncVolumeRequest>(confirm_sync);
    earlier_agent->add_handler<HandOverRequest>([this](const HandOverRequest& /*request*/) {
      is_handover_requested = true;
      return refuse_handover();
    });
    ASSERT_TRUE(is_success(earlier_agent->listen(source.get_address())));
    world.run_for(3s);
  }

  void add_foreign_marker(MarkerKind kind) {
    const std::string client_id = directory.list_clients(incoming.attachment_id).value().at(0);
    const ClientMarker marker{.volume_id = 1, .attachment_id = 1, .kind = kind};
    ASSERT_TRUE(is_success(directory.add_marker(client_id, marker)));
    world.run_for(3s);
  }

  ptrdiff_t count_early_flush_markers() {
    const auto client_ids = directory.list_clients(incoming.attachment_id).value();
    EXPECT_EQ(client_ids.size(), 1);
    const auto markers = directory.list_markers(client_ids.at(0)).value();
    return std::ranges::count(markers, MarkerKind::EarlyFlush, &ClientMarker::kind);
  }

  Node& source = get_agent(0);
  Node& destination = get_agent(1);
  Process& client = destination.get_host().add_process("client");
  ClientDirectory directory{client, cluster.get_agent_options(destination).client_directory};
  AttachVolumeRequest::Reply incoming;
  std::unique_ptr<NbdConnection> connection;
  bool is_handover_requested = false;
  std::optional<RpcServer> earlier_agent;
};

TEST_F(EarlierSourceTest, StopOfTheDestinationKeepsTheEarlyFlushMarker) {
  ASSERT_TRUE(is_success(world.run(destination.agent->stop(10s))));
  EXPECT_EQ(count_early_flush_markers(), 1);
}

TEST_F(EarlierSourceTest, BarrierKeepsTheEarlyFlushMarkerUntilAWrite) {
  add_foreign_marker(MarkerKind::Barrier);
  EXPECT_EQ(count_early_flush_markers(), 1);
  add_foreign_marker(MarkerKind::Writer);
  EXPECT_EQ(count_early_flush_markers(), 0);
}

TEST_F(EarlierSourceTest, WriteToAnotherVolumeKeepsTheEarlyFlushMarkerUntilTheHandover) {
  add_foreign_marker(MarkerKind::Writer);
  const ptrdiff_t marker_count = count_early_flush_markers();
  expect_known_bug("N470", [&] { EXPECT_TRUE(marker_count == 1 || is_handover_requested); });
}

}  // namespace
}  // namespace firn::sim
