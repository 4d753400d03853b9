#include "runtime/uring/receive_thread.h"

#include <sys/socket.h>

#include "base/random.h"
#include "runtime/uring/socket_stream.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

// The period is a prime, so a misplaced block or request does not match.
constexpr size_t kPatternPeriod = 1'000'003;

class ReceiveThreadTest : public testing::Test {
 protected:
  ReceiveThreadTest() {
    std::array<int, 2> descriptors{};
    FIRN_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) == 0);
    sender = FileDescriptor(descriptors[0]);
    receiver = std::make_shared<FileDescriptor>(descriptors[1]);
    for (size_t index = 0; index < pattern.size(); ++index) {
      pattern[index] = index < kPatternPeriod ? random.generate() : pattern[index - kPatternPeriod];
    }
  }

  ByteSpan get_expected_bytes(uint64_t offset, size_t size) const {
    return ByteSpan(pattern).subspan(offset % kPatternPeriod, size);
  }
  bool is_expected(uint64_t offset, const Buffer& bytes) const {
    return as_string_view(bytes.get_span()) ==
           as_string_view(get_expected_bytes(offset, bytes.size()));
  }
  // Returns false if nothing was sent.
  bool send_bytes(size_t size_max, int flags) {
    const ssize_t size = ::send(sender.get(), get_expected_bytes(sent_bytes, size_max).data(),
                                size_max, flags | MSG_NOSIGNAL);
    sent_bytes += std::max<ssize_t>(size, 0);
    return size > 0;
  }

  Task<> wait_for_queue(const std::shared_ptr<ReceiveQueue>& queue) const {
    Ring::Operation operation(*ring, queue);
    co_await operation;
  }
  template <typename T>
  void run_until_finished(const BackgroundTask<T>& task) {
    for (ring->finish_iteration(); !task.is_finished(); ring->finish_iteration()) {
      ring->submit_and_wait(std::nullopt);
    }
  }

  Task<bool> drain_queue(std::shared_ptr<ReceiveQueue> queue, uint64_t& offset) const {
    while (!queue->is_drained()) {
      co_await wait_for_queue(queue);
      const Buffer bytes = queue->take_bytes(1000);
      EXPECT_TRUE(is_expected(offset, bytes)) << "offset=" << offset;
      offset += bytes.size();
    }
    co_return true;
  }

  // Reads up to the end of the stream or `size_max`, and retains some results for a while.
  Task<bool> read_stream(Stream& stream, uint64_t size_max, uint64_t& offset) {
    StreamReader reader(stream, 256 * kKiB);
    std::array<std::pair<uint64_t, Buffer>, 64> retained;
    while (offset < size_max) {
      const size_t size = random.generate_below(random.generate_below(50) == 0 ? 2 * kMiB : 70'000);
      const Result<Buffer> bytes = co_await reader.read(size);
      if (!bytes) {
        EXPECT_EQ(bytes.error().code, ErrorCode::Closed);
        EXPECT_GT(offset + size, sent_bytes);
        break;
      }
      auto& [old_offset, old_bytes] = retained[random.generate_below(retained.size())];
      EXPECT_TRUE(is_expected(offset, *bytes)) << "offset=" << offset;
      EXPECT_TRUE(is_expected(old_offset, old_bytes)) << "old_offset=" << old_offset;
      old_offset = offset;
      old_bytes = *bytes;
      offset += size;
    }
    co_return true;
  }

  std::jthread start_sender(uint64_t size) {
    return std::jthread([this, size] {
      while (sent_bytes < size && send_bytes(kMiB, 0)) {
      }
      ::shutdown(sender.get(), SHUT_WR);
    });
  }

  SeededRandom random{1};
  std::vector<uint8_t> pattern = std::vector<uint8_t>(kPatternPeriod + (2 * kMiB));
  FileDescriptor sender;
  std::shared_ptr<FileDescriptor> receiver;
  std::atomic<uint64_t> sent_bytes = 0;
  std::unique_ptr<Ring> ring =
      Ring::create({.send_thread_count = 1, .poll_duration = 200us}).value();
};

TEST_F(ReceiveThreadTest, FullQueueStopsReceivingAndRetainedBytesSurviveReuse) {
  const auto poster = CompletionPoster::create(-1);
  ReceiveQueue queue(receiver, receiver->get());
  std::vector<std::pair<uint64_t, Buffer>> retained;
  for (uint64_t offset = 0; offset < 32 * kMiB;) {
    for (bool progressed = true; progressed;) {
      progressed = send_bytes(100'000, MSG_DONTWAIT) || queue.fill(*poster) > 0;
    }
    ASSERT_LE(sent_bytes - offset, 8 * kMiB);
    const Buffer bytes = queue.take_bytes(1 + random.generate_below(kMiB));
    ASSERT_FALSE(bytes.empty());
    ASSERT_TRUE(is_expected(offset, bytes)) << "offset=" << offset;
    if (random.generate_below(4) == 0) {
      retained.emplace_back(offset, bytes);
    }
    offset += bytes.size();
  }
  for (const auto& [offset, bytes] : retained) {
    EXPECT_TRUE(is_expected(offset, bytes)) << "offset=" << offset;
  }
}

TEST_F(ReceiveThreadTest, IdleSocketReturnsToTheEventLoop) {
  ASSERT_TRUE(send_bytes(5000, 0));
  uint64_t offset = 0;
  const BackgroundTask task(
      drain_queue(ring->start_receiving_ahead(receiver, receiver->get()), offset));
  run_until_finished(task);
  EXPECT_EQ(offset, 5000);
  EXPECT_FALSE(ring->is_receiving_ahead());
}

TEST_F(ReceiveThreadTest, QueueKeepsTheSocketOpenUntilTheThreadHasLeftIt) {
  const std::weak_ptr<FileDescriptor> socket = receiver;
  ring->start_receiving_ahead(receiver, receiver->get());
  receiver.reset();
  EXPECT_FALSE(socket.expired());
  ring.reset();
  EXPECT_TRUE(socket.expired());
}

// The socket moves between the loop and the thread as the machine's speed allows.
TEST_F(ReceiveThreadTest, FastStreamArrivesIntactUpToItsEnd) {
  const auto stream = create_socket_stream(*ring, std::move(*receiver), AF_UNIX);
  const std::jthread thread = start_sender(256 * kMiB);
  uint64_t offset = 0;
  const BackgroundTask task(read_stream(*stream, UINT64_MAX, offset));
  run_until_finished(task);
  EXPECT_GE(offset, 254 * kMiB);
}

TEST_F(ReceiveThreadTest, DestroyingAFastStreamEndsItsSender) {
  auto stream = create_socket_stream(*ring, std::move(*receiver), AF_UNIX);
  std::jthread thread = start_sender(UINT64_MAX);
  uint64_t offset = 0;
  const BackgroundTask task(read_stream(*stream, 64 * kMiB, offset));
  run_until_finished(task);
  stream.reset();
  ring.reset();
  thread.join();
  EXPECT_LE(sent_bytes, offset + (16 * kMiB));
}

}  // namespace
}  // namespace firn
