#include "base/random.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

class SocketSenderTest : public UringTest, public testing::WithParamInterface<bool> {
 protected:
  StreamPair connect_streams() {
    return connect_pair(*runtime, *runtime, GetParam() ? get_path("socket") : "127.0.0.1:0");
  }

  // Returns the queued text.
  std::string queue_random_pieces(Stream& stream) {
    std::string text;
    for (int index = 0; index < 300; ++index) {
      const std::string piece(random.generate_below(index % 10 == 0 ? kMiB : 5000),
                              static_cast<char>(random.generate()));
      stream.send(make_text_buffer(piece));
      text += piece;
    }
    return text;
  }

  SeededRandom random{1};
};

INSTANTIATE_TEST_SUITE_P(Transports, SocketSenderTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Unix" : "Tcp"; });

TEST_P(SocketSenderTest, KeepsOrderOfBytesInBothDirections) {
  const StreamPair pair = connect_streams();
  const std::string request = queue_random_pieces(*pair.client);
  const std::string reply = queue_random_pieces(*pair.server);
  EXPECT_TRUE(receive_text(*pair.client, reply.size()) == reply);
  EXPECT_TRUE(receive_text(*pair.server, request.size()) == request);
}

TEST_P(SocketSenderTest, BlockedStreamNeitherDelaysNorCorruptsAnother) {
  const StreamPair blocked = connect_streams();
  const StreamPair active = connect_streams();
  const std::string blocked_text = queue_random_pieces(*blocked.client);
  const std::string active_text = queue_random_pieces(*active.client);
  EXPECT_TRUE(receive_text(*active.server, active_text.size()) == active_text);
  EXPECT_GT(blocked.client->get_queued_bytes(), 0);
  EXPECT_TRUE(receive_text(*blocked.server, blocked_text.size()) == blocked_text);
}

TEST_P(SocketSenderTest, SendToClosedPeerFailsWithoutSignal) {
  StreamPair pair = connect_streams();
  pair.server.reset();
  pair.client->send(Buffer::allocate_zeroed(32 * kMiB));
  EXPECT_FALSE(runtime->run(pair.client->wait_until_sent(0)));
  EXPECT_FALSE(runtime->run(pair.client->receive(Buffer::allocate(1))));
}

TEST_P(SocketSenderTest, DestructionReleasesBuffersInFlight) {
  const Buffer source = Buffer::allocate_zeroed(32 * kMiB);
  StreamPair pair = connect_streams();
  pair.client->send(source);
  run_for(10ms);
  EXPECT_FALSE(source.is_unique());
  pair.client.reset();
  pair.server.reset();
  runtime.reset();
  EXPECT_TRUE(source.is_unique());
}

}  // namespace
}  // namespace firn
