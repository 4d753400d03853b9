#include "unit/rpc/rpc_fixture.h"

namespace firn {
namespace {

class KeepaliveTest : public RpcTest {
 protected:
  // Returns how long a call takes to fail with ErrorCode::Unavailable.
  Duration measure_failing_call() {
    const Duration start_time = world.get_elapsed_time();
    EXPECT_TRUE(has_error_code(world.run(call_echo(1)), ErrorCode::Unavailable));
    return world.get_elapsed_time() - start_time;
  }

  static auto is_about_five_seconds() {
    return testing::AllOf(testing::Ge(5s), testing::Lt(5200ms));
  }
};

TEST_F(KeepaliveTest, LongHandlerKeepsConnection) {
  EXPECT_TRUE(world.run(call_echo(1, 600'000)));
}

TEST_F(KeepaliveTest, ShortServerPauseKeepsConnection) {
  BackgroundTask call(call_echo(1, 20'000));
  for (const Duration running_time : {0ms, 900ms, 1999ms}) {
    world.run_for(running_time);
    server_process.pause();
    world.run_for(3500ms);
    server_process.resume();
  }
  EXPECT_TRUE(world.run(call.take_result()));
}

TEST_F(KeepaliveTest, PausedClientDoesNotBlameServer) {
  for (Duration running_time = 0ms; running_time < 5s; running_time += 330ms) {
    BackgroundTask call(call_echo(1, 100));
    server_process.pause();
    world.run_for(running_time);
    client_process.pause();
    server_process.resume();
    world.run_for(8s);
    client_process.resume();
    EXPECT_TRUE(world.run(call.take_result())) << to_seconds(running_time);
  }
}

TEST_F(KeepaliveTest, SilentServerFailsCall) {
  ASSERT_TRUE(world.run(call_echo(0)));
  world.run_for(10s);
  server_process.pause();
  EXPECT_THAT(measure_failing_call(), is_about_five_seconds());
  server_process.resume();
  EXPECT_TRUE(world.run(call_echo(2)));
}

TEST_F(KeepaliveTest, ConnectTimesOut) {
  world.get_network().isolate_host(server_process.get_host());
  EXPECT_THAT(measure_failing_call(), is_about_five_seconds());
}

TEST_F(KeepaliveTest, SlowTransferOfLargeFramesKeepsConnection) {
  world.get_network().set_extra_delay(server_process.get_host(), {200ms, 200ms});
  const BufferChain payload{Buffer::allocate_zeroed(kRpcPayloadBytesMax)};
  const Duration start_time = world.get_elapsed_time();
  EXPECT_TRUE(world.run(client.call_with_payload(address, EchoRequest{}, payload)));
  EXPECT_GT(world.get_elapsed_time() - start_time, 12s);
}

TEST_F(KeepaliveTest, IdleConnectionCausesNoEvents) {
  ASSERT_TRUE(world.run(call_echo(0)));
  world.run_for(2s);
  const uint64_t event_count = world.get_event_count();
  world.run_for(25s);
  EXPECT_EQ(world.get_event_count(), event_count);
  world.run_for(10min);
  EXPECT_TRUE(world.run(call_echo(1)));
}

TEST_F(KeepaliveTest, ARelayConnectionStaysOpenForAnHourWhileItsPeerAnswers) {
  world.get_network().set_extra_delay(server_process.get_host(), {100ms, 100ms});
  const auto needs_handshake_after = [&](Duration idle_time) {
    world.run_for(idle_time);
    const Duration start_time = world.get_elapsed_time();
    bool connection_failed = true;
    std::ignore = world.run(
        client.call_encoded(address, RpcMethod::ForwardPayload, {}, {}, &connection_failed));
    EXPECT_FALSE(connection_failed);
    return world.get_elapsed_time() - start_time > 300ms;
  };
  EXPECT_TRUE(needs_handshake_after(0s));
  EXPECT_FALSE(needs_handshake_after(55min));
  EXPECT_TRUE(needs_handshake_after(65min));
  server_process.pause();
  world.run_for((2 * kRpcClientIdleTimeout) + 1s);
  server_process.resume();
  EXPECT_TRUE(needs_handshake_after(0s));
}

TEST_F(KeepaliveTest, ServerDropsSilentClient) {
  const auto stream = open_authenticated_stream();
  const Duration start_time = world.get_elapsed_time();
  EXPECT_FALSE(world.run(stream->receive_frame(), 2 * kRpcServerIdleTimeout + 1s));
  EXPECT_GT(world.get_elapsed_time() - start_time, kRpcClientIdleTimeout);
}

}  // namespace
}  // namespace firn
