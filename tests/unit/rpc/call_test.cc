#include <deque>

#include "rpc/relay_messages.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/rpc/rpc_fixture.h"

namespace firn {
namespace {

using testing::ElementsAre;
using CallTest = RpcTest;

// Sends concurrent calls with payloads of all size classes, and compares every reply only after
// all have arrived, so that the reuse of a receive buffer that is still referenced would show.
Task<> verify_echoed_payloads(RpcClient& client, std::string address) {
  constexpr size_t kCallCount = 600;
  SeededRandom random(1);
  std::vector<Buffer> requests;
  std::vector<Buffer> replies(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    const size_t size =
        index == 100 ? kRpcPayloadBytesMax : random.generate_below(1 << random.generate_below(20));
    requests.push_back(Buffer::allocate(size));
    for (uint8_t& byte : requests.back().get_span()) {
      byte = random.generate();
    }
  }
  const auto call_echo = [&](size_t index) -> Task<Result<void>> {
    const size_t half_size = requests[index].size() / 2;
    const BufferChain payload{requests[index].slice(0, half_size),
                              requests[index].slice(half_size)};
    const EchoRequest request{index, static_cast<uint32_t>(index % 2)};
    const auto reply = co_await client.call_with_payload(address, request, payload);
    FIRN_CO_RETURN_IF_ERROR(reply);
    EXPECT_EQ(reply->fields.value, index);
    replies[index] = reply->payload;
    co_return Result<void>{};
  };
  Task<Result<void>> calls = run_in_parallel(kCallCount, 32, call_echo);
  const Result<void> result = co_await calls;
  EXPECT_TRUE(result);
  for (size_t index = 0; index < kCallCount; ++index) {
    EXPECT_TRUE(std::ranges::equal(requests[index].get_span(), replies[index].get_span())) << index;
  }
}

TEST_F(CallTest, EchoesPayloadsInSimulation) {
  world.run(verify_echoed_payloads(client, address));
  EXPECT_TRUE(std::ranges::is_sorted(service->started_values));
}

TEST(UringCallTest, EchoesPayloadsOverTcp) {
  const auto runtime = UringRuntime::create().value();
  const RpcCredentials credentials{1, "key"};
  EchoService service(*runtime, credentials);
  RpcClient client(*runtime, credentials);
  runtime->run(verify_echoed_payloads(client, service.get_server().listen("127.0.0.1:0").value()));
  EXPECT_TRUE(std::ranges::is_sorted(service.started_values));
}

TEST_F(CallTest, SlowHandlerDoesNotBlockLaterCalls) {
  const BackgroundTask slow_call(call_echo(1, 60'000));
  EXPECT_EQ(world.run(call_echo(2)).value().value, 2);
  EXPECT_FALSE(slow_call.is_finished());
  EXPECT_THAT(service->started_values, ElementsAre(1, 2));
}

TEST_F(CallTest, ReplyToCancelledCallIsDiscarded) {
  {
    const BackgroundTask cancelled_call(call_echo(1, 10));
  }
  EXPECT_EQ(world.run(call_echo(2, 20)).value().value, 2);
}

TEST_F(CallTest, NotificationNeedsAConnectionAndGetsNoReply) {
  const auto notify = [&](uint64_t value) {
    return client.try_notify(address, EchoRequest::kMethod, encode_value(EchoRequest{value}), {});
  };
  EXPECT_FALSE(notify(1));
  ASSERT_TRUE(world.run(call_echo(2)));
  const uint64_t sent_bytes = world.get_network().get_sent_bytes(server_process.get_host());
  EXPECT_TRUE(notify(3));
  world.run_for(100ms);
  EXPECT_EQ(world.get_network().get_sent_bytes(server_process.get_host()), sent_bytes);
  EXPECT_TRUE(notify(4));
  ASSERT_TRUE(world.run(call_echo(5)));
  EXPECT_THAT(service->started_values, ElementsAre(2, 3, 4, 5));
}

// As a server of commit 77667fd does.
TEST_F(CallTest, ClientIgnoresTheReplyToANotification) {
  const std::string old_address = "server:7001";
  const auto listener = server_process.listen(old_address).value();
  BackgroundTask call(client.call(old_address, EchoRequest{1}));
  FrameStream stream(server_process, world.run(listener->accept()).value());
  ASSERT_TRUE(world.run(authenticate_client(server_process, stream, credentials, old_address)));
  const Frame request = world.run(stream.receive_frame()).value();
  ASSERT_TRUE(client.try_notify(old_address, EchoRequest::kMethod, {}, {}));
  for (Frame frame : {world.run(stream.receive_frame()).value(), request}) {
    frame.header.type = FrameType::Reply;
    stream.send_frame(frame.header, frame.message.fields);
  }
  EXPECT_EQ(world.run(call.take_result()).value().value, 1);
}

TEST_F(CallTest, HandlerGetsTheOnlyReferenceToALargeRequest) {
  ByteSpan allocated;
  service->get_server().set_request_allocator([&](size_t size) {
    Buffer buffer = Buffer::allocate(size);
    allocated = buffer.get_span();
    return buffer;
  });
  service->get_server().add_payload_handler<ForwardPayloadRequest>(
      [&](ForwardPayloadRequest /*request*/, Buffer payload) -> Task<Result<Message<EmptyReply>>> {
        EXPECT_TRUE(payload.is_unique());
        EXPECT_GT(payload.data(), allocated.data());
        EXPECT_LE(payload.data() + payload.size(), allocated.data() + allocated.size());
        co_return Message<EmptyReply>();
      });
  const BufferChain payload{Buffer::allocate_zeroed(kMiB)};
  EXPECT_TRUE(world.run(client.call_with_payload(address, ForwardPayloadRequest{}, payload)));
}

TEST_F(CallTest, ErrorRepliesKeepConnection) {
  service->get_server().add_encoded_handler(
      RpcMethod::Fence, [](Message<Buffer> /*request*/) -> Task<Result<Message<Buffer>>> {
        co_return make_error(ErrorCode::Unavailable, "catching up");
      });
  BackgroundTask other_call(call_echo(1, 1000));
  const auto call_method = [&](RpcMethod method) {
    bool connection_failed = true;
    const auto reply = world.run(client.call_encoded(address, method, {}, {}, &connection_failed));
    EXPECT_FALSE(connection_failed);
    return reply ? Error{} : reply.error();
  };
  EXPECT_EQ(call_method(RpcMethod::Fence).message, "catching up");
  EXPECT_THAT(call_method(RpcMethod::ListTail).message, testing::HasSubstr("unknown RPC method 4"));
  EXPECT_EQ(call_method(EchoRequest::kMethod).code, ErrorCode::Corrupt);
  EXPECT_TRUE(world.run(other_call.take_result()));
}

TEST_F(CallTest, OversizedRequestAndReplyFailOnlyTheirCall) {
  service->get_server().add_encoded_handler(
      RpcMethod::Fence, [](Message<Buffer> /*request*/) -> Task<Result<Message<Buffer>>> {
        Message<Buffer> reply{Buffer::allocate(kRpcBodyBytesMax + 1), {}};
        co_return reply;
      });
  BackgroundTask other_call(call_echo(1, 1000));
  const BufferChain payload{Buffer::allocate(kRpcPayloadBytesMax + 1)};
  EXPECT_TRUE(has_error_code(world.run(client.call_with_payload(address, EchoRequest{}, payload)),
                             ErrorCode::InvalidArgument));
  EXPECT_TRUE(has_error_code(world.run(client.call_encoded(address, RpcMethod::Fence, {}, {})),
                             ErrorCode::InvalidArgument));
  EXPECT_TRUE(world.run(other_call.take_result()));
}

TEST_F(CallTest, ServerClosesConnectionAfterOversizedFrame) {
  const auto stream = open_authenticated_stream();
  stream->get_stream().send(encode_value(FrameHeader{.version = kTaggedFrameVersion,
                                                     .type = FrameType::Request,
                                                     .payload_bytes = kRpcPayloadBytesMax + 1}));
  EXPECT_FALSE(world.run(stream->receive_frame(), 1s));
}

TEST_F(CallTest, ServerRestartFailsCallsWithoutResending) {
  BackgroundTask call(call_echo(1, 1000));
  world.run_for(100ms);
  server_process.kill();
  start_server();
  EXPECT_TRUE(has_error_code(world.run(call.take_result()), ErrorCode::Unavailable));
  EXPECT_TRUE(world.run(call_echo(2)));
  EXPECT_THAT(service->started_values, ElementsAre(2));
}

TEST_F(CallTest, DestroyingClientFailsCallButHandlerFinishes) {
  auto other_client = std::make_unique<RpcClient>(client_process, credentials);
  BackgroundTask call(other_client->call(address, EchoRequest{1, 1000}));
  world.run_for(100ms);
  other_client.reset();
  EXPECT_TRUE(has_error_code(world.run(call.take_result()), ErrorCode::Unavailable));
  world.run_for(2s);
  EXPECT_EQ(service->finished_count, 1);
}

TEST_F(CallTest, ServerStopsReadingAtHandlerLimitAndKeepsConnection) {
  std::deque<BackgroundTask<Result<EchoRequest>>> calls;
  for (size_t index = 0; index < kRpcConnectionHandlerCountMax + 10; ++index) {
    calls.emplace_back(call_echo(index, 20'000));
  }
  world.run_for(15s);
  EXPECT_EQ(service->started_values.size(), kRpcConnectionHandlerCountMax);
  for (auto& call : calls) {
    ASSERT_TRUE(world.run(call.take_result()));
  }
}

TEST_F(CallTest, ServerStopsReadingWhileRepliesAreUnread) {
  const auto stream = open_authenticated_stream();
  const Buffer payload = Buffer::allocate_zeroed(kMiB);
  constexpr size_t kCallCount = 2 * kRpcQueuedReplyBytesMax / kMiB;
  const FrameHeader header{.type = FrameType::Request,
                           .method = std::to_underlying(EchoRequest::kMethod)};
  for (size_t index = 0; index < kCallCount; ++index) {
    stream->send_frame(header, encode_value(EchoRequest{}), {payload});
  }
  world.run_for(10s);
  EXPECT_LE(service->finished_count, kCallCount / 2 + 1);
  for (size_t index = 0; index < kCallCount; ++index) {
    ASSERT_EQ(world.run(stream->receive_frame()).value().header.type, FrameType::Reply);
  }
}

TEST_F(CallTest, ClientBoundsBytesQueuedForPausedServer) {
  ASSERT_TRUE(world.run(call_echo(0)));
  server_process.pause();
  const BufferChain payload{Buffer::allocate_zeroed(8 * kMiB)};
  const auto call_with_payload = [&] {
    return client.call_with_payload(address, EchoRequest{}, payload);
  };
  for (size_t size = 0; size <= kRpcQueuedRequestBytesMax; size += payload[0].size()) {
    const BackgroundTask cancelled_call(call_with_payload());
  }
  EXPECT_TRUE(has_error_code(world.run(call_with_payload()), ErrorCode::Busy));
  EXPECT_FALSE(payload[0].is_unique());
  world.run_for(6s);
  EXPECT_TRUE(payload[0].is_unique());
}

}  // namespace
}  // namespace firn
