// Encrypted TCP streams whose large receives are jobs on other threads.
#include <latch>

#include "base/codec.h"
#include "base/random.h"
#include "rpc/ocb_records.h"
#include "rpc/tls_stream.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

class ReceiveJobTest : public UringTest {
 protected:
  static constexpr size_t kMessageBytes = kMiB;

  ReceiveJobTest() {
    // Sends stay on the loop, so that they continue while the only thread is blocked.
    const UringOptions options{.job_pool = std::make_shared<JobPool>("test", 1),
                               .job_load_thresholds = {.large_send = 100, .small_send = 100}};
    runtime = UringRuntime::create(options).value();
    StreamPair pair = connect_pair(*runtime, *runtime, "127.0.0.1:0");
    client_socket = pair.client.get();
    const Buffer key = Buffer::allocate_zeroed(32);
    client = TlsStream::create(std::move(pair.client), {TlsRole::Client, key, 5});
    server = TlsStream::create(std::move(pair.server), {TlsRole::Server, key});
    BackgroundTask server_handshake(server->run_handshake());
    EXPECT_TRUE(runtime->run(client->run_handshake()));
    EXPECT_TRUE(runtime->run(server_handshake.take_result()));
  }

  Task<Result<void>> receive_message(Buffer destination) {
    while (!destination.empty()) {
      const Result<size_t> size = co_await server->receive_batch(destination, destination.size());
      FIRN_CO_RETURN_IF_ERROR(size);
      destination = destination.slice(*size);
    }
    co_return Result<void>();
  }

  Stream* client_socket = nullptr;
  std::unique_ptr<TlsStream> client;
  std::unique_ptr<TlsStream> server;
};

TEST_F(ReceiveJobTest, DeliversMessagesOfAllSizesAcrossKeyUpdates) {
  SeededRandom random{1};
  std::vector<Buffer> messages;
  for (size_t index = 0; index < 30; ++index) {
    const Buffer& message = messages.emplace_back(
        Buffer::allocate(1 + random.generate_below(index % 3 == 0 ? 300 : 2 * kMiB)));
    // The period is a prime, so a misplaced part does not match.
    std::ranges::generate(message.get_span(), [value = index]() mutable { return value++ % 251; });
    client->send(message);
  }
  for (const Buffer& message : messages) {
    const Buffer received = Buffer::allocate(message.size());
    ASSERT_TRUE(runtime->run(receive_message(received)));
    ASSERT_TRUE(std::ranges::equal(received.get_span(), message.get_span()));
  }
}

TEST_F(ReceiveJobTest, RefusesAnInsertedRecord) {
  client->send(Buffer::allocate_zeroed(32 * kKiB));
  client_socket->send(encode_value(uint32_t{1}));  // The header of a record of one byte.
  client_socket->send(Buffer::allocate_zeroed(1 + kOcbTagBytes));
  client->send(Buffer::allocate_zeroed(kMessageBytes));
  const Buffer destination = Buffer::allocate(kMessageBytes);
  EXPECT_TRUE(has_error_code(runtime->run(receive_message(destination)), ErrorCode::Corrupt));
  EXPECT_TRUE(has_error_code(runtime->run(receive_message(destination)), ErrorCode::Corrupt));
}

TEST_F(ReceiveJobTest, ReportsTheEndOfTheStreamWithinAMessage) {
  client->send(Buffer::allocate_zeroed(32 * kKiB));
  ASSERT_TRUE(runtime->run(client->wait_until_sent(0)));
  client.reset();
  EXPECT_TRUE(has_error_code(runtime->run(receive_message(Buffer::allocate(kMessageBytes))),
                             ErrorCode::Closed));
}

TEST_F(ReceiveJobTest, AJobKeepsItsDestinationAfterTheStreamIsDestroyed) {
  std::latch released(1);
  TaskScope blocker;
  blocker.spawn(runtime->run_job([&] { released.wait(); }));
  client->send(Buffer::allocate_zeroed(kMessageBytes));
  const Buffer destination = Buffer::allocate(kMessageBytes);
  {
    BackgroundTask receiving(receive_message(destination));
    // The second call follows the timeout of the batch, however late the first one ends.
    run_for(50ms);
    run_for(50ms);
    EXPECT_FALSE(receiving.is_finished());
  }
  server.reset();
  EXPECT_FALSE(destination.is_unique());
  released.count_down();
  runtime->run(blocker.join());
  while (!destination.is_unique()) {
    run_for(1ms);
  }
}

}  // namespace
}  // namespace firn
