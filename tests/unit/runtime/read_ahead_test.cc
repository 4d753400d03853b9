// A Unix socket whose client sends faster than the event loop receives.
#include "runtime/uring/read_ahead.h"

#include <poll.h>

#include "base/random.h"
#include "runtime/uring/unix_socket.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

class ReadAheadTest : public UringTest {
 protected:
  ReadAheadTest() {
    runtime = UringRuntime::create({.job_pool = pool}).value();
    pair = connect_pair(*runtime, *runtime, get_path("socket"));
  }

  // The period is a prime, so a misplaced or reused part does not match.
  void send_pattern(size_t size) {
    const Buffer bytes = Buffer::allocate(size);
    std::ranges::generate(bytes.get_span(), [this] { return sent_size++ % 251; });
    pair.client->send(bytes);
  }
  void add_received_bytes(ByteSpan bytes) {
    ASSERT_TRUE(
        std::ranges::all_of(bytes, [this](uint8_t byte) { return byte == received_size++ % 251; }));
  }
  bool receive_pattern(size_t size_max = kMiB) {
    const Result<size_t> size = runtime->run(pair.server->receive(destination.slice(0, size_max)));
    add_received_bytes(destination.get_span().first(size.value_or(0)));
    return size.has_value();
  }
  bool is_reading_ahead() { return !pool->try_reserve_thread(); }
  // Checking the pattern would take longer than the interval between two large receives.
  void start_reading_ahead() {
    while (!is_reading_ahead()) {
      pair.client->send(Buffer::allocate_zeroed(4 * kMiB));
      for (size_t size = 4 * kMiB; size != 0;) {
        size -= runtime->run(pair.server->receive(destination.slice(0, 80 * kKiB))).value();
      }
    }
  }

  std::shared_ptr<JobPool> pool = std::make_shared<JobPool>("test", 2);
  StreamPair pair;
  const Buffer destination = Buffer::allocate(kMiB);
  uint64_t sent_size = 0;
  uint64_t received_size = 0;
};

TEST_F(ReadAheadTest, KeepsTheOrderOfBytesWhileItStartsAndEnds) {
  SeededRandom random(1);
  for (int round = 0; round < 4; ++round) {
    start_reading_ahead();
    send_pattern(5 * kMiB);
    while (received_size < sent_size || is_reading_ahead()) {
      if (received_size == sent_size) {
        run_for(2ms);
        send_pattern(100);
      }
      ASSERT_TRUE(receive_pattern(1 + random.generate_below(300 * kKiB)));
    }
  }
}

TEST_F(ReadAheadTest, DeliversReceivedBytesBeforeTheEnd) {
  start_reading_ahead();
  send_pattern(100 * kKiB);
  ASSERT_TRUE(runtime->run(pair.client->wait_until_sent(0)));
  pair.client.reset();
  while (receive_pattern()) {
  }
  EXPECT_EQ(received_size, sent_size);
  EXPECT_FALSE(is_reading_ahead());
}

TEST_F(ReadAheadTest, SuspensionLeavesTheUnreturnedBytesInTheSocket) {
  start_reading_ahead();
  send_pattern(3 * kMiB);
  ASSERT_TRUE(receive_pattern(80 * kKiB));
  const FileDescriptor socket = duplicate_descriptor(pair.server->keep_socket_open());
  pair.server->suspend_receiving();
  while (receive_pattern()) {
  }
  pair.server->send(make_text_buffer("reply"));
  EXPECT_EQ(receive_text(*pair.client, 5), "reply");
  pair.server.reset();
  send_pattern(1);
  for (bool is_sent = false; !is_sent || has_poll_event(socket, POLLIN); run_for(1ms)) {
    const size_t size = receive_with_descriptors(socket.get(), destination.get_span()).value().size;
    add_received_bytes(destination.get_span().first(size));
    is_sent = pair.client->get_queued_bytes() == 0;
  }
  EXPECT_EQ(received_size, sent_size);
}

TEST_F(ReadAheadTest, BoundsTheBytesThatItReceivesAndReturnsItsThread) {
  start_reading_ahead();
  pair.client->send(Buffer::allocate_zeroed(64 * kMiB));
  ASSERT_TRUE(runtime->run(pair.server->receive(destination)));
  run_for(100ms);
  EXPECT_GT(pair.client->get_queued_bytes(), 48 * kMiB);
  pair.server.reset();
  while (is_reading_ahead()) {
    run_for(1ms);
  }
}

}  // namespace
}  // namespace firn
