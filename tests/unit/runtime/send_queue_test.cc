// The send queue by itself, and in a socket whose large sends are jobs on other threads.
#include "runtime/send_queue.h"

#include <atomic>
#include <latch>
#include <thread>

#include "base/random.h"
#include "runtime/uring/job_pool.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

// Its output depends on all earlier input, and each call adds a byte that the decoder drops.
class CountingEncoder final : public SendEncoder {
 public:
  static constexpr uint8_t kSeparator = 255;

  size_t encode_bytes(std::span<const ByteSpan> input,
                      std::span<uint8_t, kOutputBytesMax> output) override {
    thread_id = std::this_thread::get_id();
    size_t size = 0;
    for (const ByteSpan part : input) {
      for (const uint8_t byte : part) {
        output[size++] = encode_byte(byte);
      }
    }
    EXPECT_LE(size, kInputBytesMax);
    output[size++] = kSeparator;
    return size;
  }
  uint8_t encode_byte(uint8_t byte) { return (byte + byte_count_++) % kSeparator; }

  std::atomic<std::thread::id> thread_id;

 private:
  uint64_t byte_count_ = 0;
};

// Queues random pieces, and predicts the bytes that leave the queue.
class PieceGenerator {
 public:
  void send_pieces(const std::function<void(Buffer, const std::shared_ptr<SendEncoder>&)>& send) {
    for (uint64_t count = 1 + random.generate_below(4); count != 0; --count) {
      const Buffer piece = Buffer::allocate(random.generate_below(count == 4 ? 3 * kMiB : 5000));
      const bool is_encoded = random.generate_below(3) != 0;
      // The period is a prime, so a misplaced part does not match.
      uint64_t index = random.generate_below(251);
      for (uint8_t& byte : piece.get_span()) {
        byte = index++ % 251;
        expected_bytes.push_back(is_encoded ? reference_.encode_byte(byte) : byte);
      }
      send(piece, is_encoded ? encoder : nullptr);
    }
  }
  void add_output(ByteSpan bytes) {
    std::ranges::remove_copy(bytes, std::back_inserter(output_bytes), CountingEncoder::kSeparator);
  }

  SeededRandom random{1};
  std::shared_ptr<CountingEncoder> encoder = std::make_shared<CountingEncoder>();
  std::vector<uint8_t> expected_bytes;
  std::vector<uint8_t> output_bytes;

 private:
  CountingEncoder reference_;
};

TEST(SendQueueTest, KeepsTheOrderOfBytesAcrossShortWrites) {
  PieceGenerator generator;
  SendQueue queue;
  const SendQueue::Writer writer = [&](std::span<const ByteSpan> parts) -> ssize_t {
    const size_t capacity = generator.random.generate_below(4) * 100'001;
    size_t size = 0;
    for (const ByteSpan part : parts) {
      generator.add_output(part.first(std::min(part.size(), capacity - size)));
      size = std::min(size + part.size(), capacity);
    }
    return size == 0 ? -EAGAIN : static_cast<ssize_t>(size);
  };
  for (int round = 0; round < 20 || queue.get_size() != 0; ++round) {
    if (round < 20) {
      generator.send_pieces(std::bind_front(&SendQueue::push_bytes, &queue));
    }
    const size_t previous_size = queue.get_size();
    ASSERT_EQ(queue.transfer_bytes(writer).error_number, 0);
    ASSERT_LE(queue.get_size(), previous_size);
  }
  EXPECT_TRUE(generator.output_bytes == generator.expected_bytes);
}

TEST(SendQueueTest, IsNotEmptyWhileEncodedOutputRemains) {
  SendQueue queue;
  queue.push_bytes(make_text_buffer("a"), std::make_shared<CountingEncoder>());
  const SendQueue::Writer write_one_byte = [](std::span<const ByteSpan> /*parts*/) { return 1; };
  EXPECT_TRUE(queue.transfer_bytes(write_one_byte).is_blocked);
  EXPECT_EQ(queue.get_size(), 1U);
  EXPECT_FALSE(queue.transfer_bytes(write_one_byte).is_blocked);
  EXPECT_EQ(queue.get_size(), 0U);
}

TEST(SendQueueTest, ReportsAnErrorOfTheWriter) {
  SendQueue queue;
  queue.push_bytes(make_text_buffer("a"), nullptr);
  EXPECT_EQ(queue.transfer_bytes([](auto /*parts*/) { return -EPIPE; }).error_number, EPIPE);
}

class SendJobTest : public UringTest {
 protected:
  SendJobTest() {
    runtime = UringRuntime::create({.job_pool = std::make_shared<JobPool>("test", 2)}).value();
    pair = connect_pair(*runtime, *runtime, get_path("socket"));
  }

  StreamPair pair;
};

TEST_F(SendJobTest, KeepsTheOrderOfSmallAndLargeSends) {
  PieceGenerator generator;
  const Buffer destination = Buffer::allocate(300 * kKiB);
  for (int round = 0; round < 40 || generator.output_bytes.size() < generator.expected_bytes.size();
       ++round) {
    if (round < 40) {
      generator.send_pieces(std::bind_front(&Stream::send_encoded, pair.client.get()));
    }
    const size_t size = runtime->run(pair.server->receive(destination)).value();
    generator.add_output(destination.get_span().first(size));
  }
  EXPECT_TRUE(generator.output_bytes == generator.expected_bytes);
}

TEST_F(SendJobTest, EncodesOnlyALargeSendOnAnotherThread) {
  const auto encoder = std::make_shared<CountingEncoder>();
  for (const size_t size : {64 * kKiB, 128 * kKiB, 64 * kKiB}) {
    pair.client->send_encoded(Buffer::allocate_zeroed(size), encoder);
    receive_text(*pair.server, size + 1);
    ASSERT_TRUE(runtime->run(pair.client->wait_until_sent(0)));
    EXPECT_EQ(encoder->thread_id == std::this_thread::get_id(), size == 64 * kKiB);
  }
}

TEST_F(SendJobTest, AJobKeepsItsBuffersAfterTheStreamIsDestroyed) {
  std::latch released(1);
  TaskScope blockers;
  blockers.spawn(runtime->run_job([&] { released.wait(); }));
  blockers.spawn(runtime->run_job([&] { released.wait(); }));
  const Buffer source = Buffer::allocate_zeroed(kMiB);
  pair.client->send(source);
  run_for(10ms);
  EXPECT_EQ(pair.client->get_queued_bytes(), source.size());
  pair.client.reset();
  EXPECT_FALSE(source.is_unique());
  released.count_down();
  runtime->run(blockers.join());
  EXPECT_TRUE(
      has_error_code(runtime->run(pair.server->receive(Buffer::allocate(1))), ErrorCode::Closed));
  while (!source.is_unique()) {
    run_for(1ms);
  }
}

TEST_F(SendJobTest, AFailedJobFailsTheStream) {
  pair.server.reset();
  pair.client->send(Buffer::allocate_zeroed(kMiB));
  EXPECT_TRUE(has_error_code(runtime->run(pair.client->wait_until_sent(0)), ErrorCode::Closed));
}

TEST_F(SendJobTest, TheRuntimeOutlastsACancelledJobAndDestroysIt) {
  pair = {};
  const Buffer captured = make_text_buffer("a");
  bool has_run = false;
  TaskScope().spawn(runtime->run_job([&has_run, captured] {
    std::this_thread::sleep_for(10ms);
    has_run = true;
  }));
  runtime.reset();
  EXPECT_TRUE(has_run);
  EXPECT_TRUE(captured.is_unique());
}

}  // namespace
}  // namespace firn
