// Connections with mock peers of RPC protocol version 1.
#include "unit/rpc/rpc_fixture.h"

namespace firn {
namespace {

constexpr size_t kHelloBytes = 25;
constexpr size_t kChallengeBytes = 17;

using Version1Test = RpcTest;

TEST_F(Version1Test, ServerRefusesSuchAClient) {
  FrameStream stream(client_process, world.run(client_process.connect(address)).value());
  const Buffer hello = Buffer::allocate_zeroed(kHelloBytes);
  encode_into(credentials.cluster_id, hello.data());
  stream.send_frame({.type = FrameType::Hello}, hello);
  const Frame answer = world.run(stream.receive_frame(), 1s).value();
  ASSERT_EQ(answer.header.type, FrameType::Error);
  EXPECT_EQ(decode_error(answer.message.fields.get_span()).code, ErrorCode::UnsupportedVersion);
}

TEST_F(Version1Test, ClientRefusesSuchAServer) {
  const auto listener = server_process.listen("server:7002").value();
  RpcClient caller(client_process, credentials);
  BackgroundTask call(caller.call("server:7002", EchoRequest{7}));
  FrameStream stream(server_process, world.run(listener->accept()).value());
  ASSERT_TRUE(world.run(stream.receive_frame(), 1s));
  stream.send_frame({.type = FrameType::Challenge}, Buffer::allocate_zeroed(kChallengeBytes));
  EXPECT_FALSE(world.run(stream.receive_frame(), 1s)) << "the client has sent its proof";
  EXPECT_TRUE(has_error_code(world.run(call.take_result()), ErrorCode::UnsupportedVersion));
}

}  // namespace
}  // namespace firn
