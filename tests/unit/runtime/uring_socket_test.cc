#include <fstream>

#include "base/random.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

using testing::HasSubstr;

class UringStreamTest : public UringTest, public testing::WithParamInterface<bool> {
 protected:
  std::string address = GetParam() ? get_path("socket") : "127.0.0.1:0";
  StreamPair pair = connect_pair(*runtime, *runtime, address);
};

INSTANTIATE_TEST_SUITE_P(Transports, UringStreamTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Unix" : "Tcp"; });

TEST_P(UringStreamTest, DeliversBytesInOrderAcrossShortSends) {
  SeededRandom random(1);
  std::string expected;
  // More buffers than one sendmsg takes, and more bytes than the socket holds.
  for (int index = 0; index < 3000; ++index) {
    const std::string piece(random.generate_below(index % 100 == 0 ? kMiB : 100), index % 128);
    pair.client->send(make_text_buffer(piece));
    expected += piece;
  }
  EXPECT_EQ(pair.client->get_queued_bytes(), expected.size());
  EXPECT_TRUE(receive_text(*pair.server, expected.size()) == expected);
  EXPECT_TRUE(runtime->run(pair.client->wait_until_sent(0)));
}

TEST_P(UringStreamTest, SendsOfOneIterationArriveTogether) {
  for (int index = 0; index < 100; ++index) {
    pair.client->send(make_text_buffer("x"));
  }
  EXPECT_EQ(runtime->run(pair.server->receive(Buffer::allocate(1000))).value(), 100);
}

class BatchTest : public UringTest {
 protected:
  // Sends the parts in separate iterations.
  Task<Result<void>> send_parts(size_t count, size_t size) {
    for (size_t index = 0; index < count; ++index) {
      co_await runtime->yield();
      pair.client->send(Buffer::allocate_zeroed(size));
      FIRN_CO_RETURN_IF_ERROR(co_await pair.client->wait_until_sent(0));
    }
    co_return Result<void>{};
  }

  Result<size_t> receive_batch(size_t pending_size) {
    return runtime->run(pair.server->receive_batch(Buffer::allocate(kMiB), pending_size));
  }

  StreamPair pair = connect_pair(*runtime, *runtime, "127.0.0.1:0");
};

TEST_F(BatchTest, WaitsForAllPendingBytes) {
  // A pause of the test can exceed the timeout, and then ends a batch early.
  int whole_batch_count = 0;
  for (int round = 0; round < 20; ++round) {
    const BackgroundTask sending(send_parts(8, 5000));
    size_t size = receive_batch(40'000).value();
    whole_batch_count += size == 40'000 ? 1 : 0;
    while (size < 40'000) {
      size += receive_batch(0).value();
    }
  }
  EXPECT_GT(whole_batch_count, 0);
}

TEST_F(BatchTest, ReturnsAPartAfterATimeoutAndDoesNotDelayLaterReceives) {
  const BackgroundTask first_part(send_parts(1, 100));
  EXPECT_EQ(receive_batch(kMiB).value(), 100);
  const BackgroundTask second_part(send_parts(1, 1));
  EXPECT_EQ(runtime->run(pair.server->receive(Buffer::allocate(10))).value(), 1);
}

TEST_F(BatchTest, ReportsTheEndOfTheStream) {
  BackgroundTask receiving(pair.server->receive_batch(Buffer::allocate(kMiB), kMiB));
  pair.client.reset();
  EXPECT_TRUE(has_error_code(runtime->run(receiving.take_result()), ErrorCode::Closed));
}

TEST_P(UringStreamTest, SendToClosedPeerFailsWithoutSignal) {
  pair.server.reset();
  pair.client->send(Buffer::allocate_zeroed(32 * kMiB));
  EXPECT_FALSE(runtime->run(pair.client->wait_until_sent(0)));
  EXPECT_EQ(pair.client->get_queued_bytes(), 0);
  EXPECT_FALSE(runtime->run(pair.client->receive(Buffer::allocate(1))));
}

TEST_P(UringStreamTest, CancelledOperationsKeepBuffersUntilCompletion) {
  const Buffer destination = Buffer::allocate(16);
  const Buffer source = Buffer::allocate_zeroed(32 * kMiB);
  {
    const BackgroundTask receive(pair.client->receive(destination));
    pair.client->send(source);
    run_for(10ms);
  }
  pair.client.reset();
  EXPECT_FALSE(destination.is_unique());
  EXPECT_TRUE(source.is_unique());  // Sends are synchronous.
  pair.server.reset();
  runtime.reset();
  EXPECT_TRUE(destination.is_unique());
  EXPECT_TRUE(source.is_unique());
}

TEST_P(UringStreamTest, DestructionWithPendingReceiveClosesStream) {
  {
    const BackgroundTask receive(pair.client->receive(Buffer::allocate(1)));
  }
  pair.client.reset();
  EXPECT_TRUE(
      has_error_code(runtime->run(pair.server->receive(Buffer::allocate(1))), ErrorCode::Closed));
}

TEST_P(UringStreamTest, AddressIsExclusiveUntilListenerIsDestroyed) {
  auto listener = runtime->listen(address).value();
  const std::string bound_address = listener->get_address();
  {
    const BackgroundTask accept(listener->accept());
    run_for(1ms);
    EXPECT_TRUE(has_error_code(runtime->listen(bound_address), ErrorCode::Conflict));
  }
  listener.reset();
  EXPECT_TRUE(runtime->listen(bound_address));
}

using UringListenerTest = UringTest;

TEST_F(UringListenerTest, ResolvesHostName) {
  const auto listener = runtime->listen("127.0.0.1:0").value();
  const auto get_named_address = [](const Listener& target) {
    const std::string address = target.get_address();
    return "localhost" + address.substr(address.find(':'));
  };
  // A cancelled connect may still take effect, so it has its own listener.
  const auto other_listener = runtime->listen("127.0.0.1:0").value();
  {
    const BackgroundTask cancelled_lookup(runtime->connect(get_named_address(*other_listener)));
  }
  const auto client = runtime->run(runtime->connect(get_named_address(*listener)));
  ASSERT_TRUE(client) << client.error().message;
  (*client)->send(make_text_buffer("abc"));
  EXPECT_EQ(receive_text(*runtime->run(listener->accept()).value(), 3), "abc");
}

TEST_F(UringListenerTest, ConnectWithoutListenerIsUnavailable) {
  const auto stream = runtime->run(runtime->connect(get_path("socket")));
  ASSERT_TRUE(has_error_code(stream, ErrorCode::Unavailable));
  EXPECT_THAT(stream.error().message, HasSubstr(get_path("socket")));
}

TEST_F(UringListenerTest, RejectsMalformedAddresses) {
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "a/b"}) {
    EXPECT_TRUE(has_error_code(runtime->listen(address), ErrorCode::InvalidArgument)) << address;
  }
  const auto listener = runtime->listen(get_path(std::string(108, 'a')));
  ASSERT_TRUE(has_error_code(listener, ErrorCode::InvalidArgument));
  EXPECT_THAT(listener.error().message, HasSubstr("the limit is 107"));
}

TEST_F(UringListenerTest, SocketFileIsPrivateAndRemoved) {
  using std::filesystem::perms;
  const std::string path = get_path("new/socket");
  auto listener = runtime->listen(path).value();
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(UringListenerTest, ReplacesStaleSocketButNoOtherFile) {
  auto listener = runtime->listen(get_path("socket")).value();
  std::filesystem::rename(get_path("socket"), get_path("stale"));
  listener.reset();
  EXPECT_TRUE(runtime->listen(get_path("stale")));

  std::ofstream(get_path("file")) << "data";
  EXPECT_TRUE(has_error_code(runtime->listen(get_path("file")), ErrorCode::Conflict));
  EXPECT_EQ(std::filesystem::file_size(get_path("file")), 4);
}

}  // namespace
}  // namespace firn
