// A migration whose source is an agent of an earlier release, which lacks ForwardFlushRequest.
#include "rpc/rpc_server.h"
#include "simulation/scenarios/cross_volume_fixture.h"

namespace firn::sim {
namespace {

Task<Result<DurableEpochReply>> confirm_sync(SyncVolumeRequest /*request*/) {
  co_return DurableEpochReply{};
}

// The destination's process has the incoming attachment of `log`. After a sync, the source would
// acknowledge further flushes early.
class EarlierSourceTest : public CrossVolumeTest {
 protected:
  void SetUp() override {
    attach(data_volume, 1);
    open_log_destination();
    Node& source = get_agent(0);
    Cluster::kill_node(source);
    earlier_agent.emplace(add_process("earlier_agent"), source.credentials);
    earlier_agent->add_handler<SyncVolumeRequest>(confirm_sync);
    ASSERT_TRUE(is_success(earlier_agent->listen(source.get_address())));
    world.run_for(3s);
  }

  void expect_refusal_of_second_volume() {
    const Result<void> opened = world.run(open_connection(data_volume, destination_client));
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error().message, testing::HasSubstr("--flush-mode durable"));
  }

  std::optional<RpcServer> earlier_agent;
};

TEST_F(EarlierSourceTest, SecondVolumeIsRefusedInFastMode) {
  EXPECT_TRUE(has_succeeded(start(flush(log_volume))));
  expect_refusal_of_second_volume();
}

TEST_F(EarlierSourceTest, SecondVolumeIsRefusedAfterAStopOfTheDestination) {
  ASSERT_TRUE(is_success(world.run(get_agent(1).agent->stop(10s))));
  Cluster::kill_node(get_agent(1));
  cluster.start_node(get_agent(1));
  world.run_for(3s);
  expect_refusal_of_second_volume();
}

TEST_F(EarlierSourceTest, SecondVolumeIsAdmittedInDurableMode) {
  const auto set_mode = [](VolumeRecord& record) {
    record.flush_mode = FlushMode::Durable;
    return Result<void>();
  };
  MetadataStore& store = cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world.run(update_volume(store, log_volume.name, set_mode))));
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, destination_client))));
}

}  // namespace
}  // namespace firn::sim
