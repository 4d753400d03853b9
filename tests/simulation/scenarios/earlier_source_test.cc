// A migration whose source is an agent of release 77667fd, which ignores FlushScope.
#include "agent/ownership.h"
#include "rpc/rpc_server.h"
#include "simulation/scenarios/cross_volume_fixture.h"

namespace firn::sim {
namespace {

// The source's guest has `log` and `data`. The destination's process has the incoming attachment of
// `log`, and `added`. A mock replaces the source's agent.
class EarlierSourceTest : public CrossVolumeTest {
 protected:
  void SetUp() override {
    const CreateVolumeRequest creation{.name = added_volume.name, .size_bytes = kMiB};
    ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
    attach(added_volume, 1);
    for (const VolumeRecord& record : cluster.list_records<VolumeRecord>()) {
      if (record.attachment && record.attachment->agent_name == get_agent(0).get_name()) {
        statuses[record.name] = get_status({record.name});
      }
    }
    open_log_destination();
    Node& source = get_agent(0);
    Cluster::kill_node(source);
    earlier_agent.emplace(add_process("earlier_agent"), source.credentials);
    add_handler<ForwardFlushRequest>();
    add_handler<SyncVolumeRequest>();
    add_handler<GetVolumeStatusRequest>();
    add_handler<HandOverRequest>();
    ASSERT_TRUE(is_success(earlier_agent->listen(source.get_address())));
    world.run_for(3s);
  }

  template <typename Request>
  void add_handler() {
    earlier_agent->add_handler<Request>(
        [this](Request request) { return handle_request(std::move(request)); });
  }

  Task<Result<ForwardFlushRequest::Reply>> handle_request(ForwardFlushRequest /*request*/) {
    co_return decode_value<ForwardFlushRequest::Reply>(encode_value(EmptyReply()).get_span());
  }

  Task<Result<DurableEpochReply>> handle_request(SyncVolumeRequest request) {
    if (!statuses.contains(request.name)) {
      co_return make_error(ErrorCode::NotFound, "volume {} is not attached", request.name);
    }
    while (request.name == data_volume.name && has_unsaved_data) {
      co_await client.sleep_for(10ms);
    }
    co_return DurableEpochReply{};
  }

  Task<Result<VolumeStatus>> handle_request(GetVolumeStatusRequest request) {
    if (!statuses.contains(request.name)) {
      co_return make_error(ErrorCode::NotFound, "volume {} is not attached", request.name);
    }
    co_return statuses.at(request.name);
  }

  Task<Result<EmptyReply>> handle_request(HandOverRequest request) {
    const Result<bool> transferred =
        co_await transfer_volume(cluster.get_client().get_metadata_store(), request.name,
                                 statuses.at(request.name), request.incoming_id);
    FIRN_CO_RETURN_IF_ERROR(transferred);
    co_return EmptyReply{};
  }

  const Outcome& start_waiting_write() {
    const Outcome& written = start(write_counter(added_volume, 1));
    world.run_for(5s);
    EXPECT_FALSE(written);
    return written;
  }

  void expect_write_waits_for_data() {
    has_unsaved_data = true;
    const Outcome& written = start_waiting_write();
    has_unsaved_data = false;
    world.run_for(5s);
    EXPECT_TRUE(has_succeeded(written));
  }

  CounterVolume added_volume{"added"};
  std::map<std::string, VolumeStatus> statuses;  // Of the mock's attachments.
  bool has_unsaved_data = false;
  std::optional<RpcServer> earlier_agent;
};

TEST_F(EarlierSourceTest, EachWriteWaitsForTheOtherVolumesOfTheSource) {
  connect(added_volume, destination_client);
  EXPECT_TRUE(has_succeeded(start(flush(log_volume))));
  ASSERT_TRUE(has_succeeded(start(write_counter(added_volume, 1))));
  expect_write_waits_for_data();
}

TEST_F(EarlierSourceTest, WriteWaitsAfterAStopOfTheDestination) {
  connect(added_volume, destination_client);
  ASSERT_TRUE(is_success(world.run(get_agent(1).agent->stop(10s))));
  Cluster::kill_node(get_agent(1));
  cluster.start_node(get_agent(1));
  world.run_for(3s);
  connect(added_volume, destination_client);
  expect_write_waits_for_data();
}

TEST_F(EarlierSourceTest, WriteWaitsAfterACancellation) {
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  connect(added_volume, destination_client);
  expect_write_waits_for_data();
}

TEST_F(EarlierSourceTest, WriteWaitsAfterTheCloseOfTheIncomingAttachment) {
  connect(added_volume, destination_client);
  has_unsaved_data = true;
  log_volume.connection.reset();
  world.run_for(100ms);
  expect_write_waits_for_data();
}

TEST_F(EarlierSourceTest, WriteWaitsForALossThatTheSourceHasNotNoticedOrReports) {
  connect(added_volume, destination_client);
  attach(data_volume, 1);
  has_unsaved_data = true;
  const Outcome& written = start_waiting_write();
  has_unsaved_data = false;
  statuses.erase("data");
  statuses.at("log").closed_volume_flushes = "lost";
  world.run_for(10s);
  EXPECT_FALSE(written);
}

TEST_F(EarlierSourceTest, LossOfAnotherGuestDelaysNoWrite) {
  connect(added_volume, destination_client);
  attach(data_volume, 1);
  statuses.erase("data");
  EXPECT_TRUE(has_succeeded(start(write_counter(added_volume, 1))));
}

TEST_F(EarlierSourceTest, VolumeThatMigratesNeedsNoSaveOfTheSourceHost) {
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(data_volume, destination_client);
  has_unsaved_data = true;
  const Outcome& written = start(write_counter(log_volume, 1));
  world.run_for(5s);
  ASSERT_TRUE(has_succeeded(written));
  EXPECT_TRUE(has_succeeded(start(write_counter(log_volume, 2))));
}

}  // namespace
}  // namespace firn::sim
