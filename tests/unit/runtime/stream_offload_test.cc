// Streams that move between real threads, and the assignment of streams to workers.
#include <poll.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/random.h"
#include "runtime/offload/offloaded_stream.h"
#include "runtime/uring/unix_socket.h"
#include "runtime/uring/worker_thread.h"
#include "simulation/sim/world.h"
#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

// Reports the utilization that a test sets.
class BusyClock {
 public:
  Duration read_busy_time(const Clock& clock) {
    const TimePoint now = clock.get_time();
    return busy_time_ += std::chrono::duration_cast<Duration>(
               (now - std::exchange(previous_time_, now)) * utilization);
  }

  double utilization = 0;

 private:
  Duration busy_time_{};
  TimePoint previous_time_;
};

// Counts the moves of a stream.
class AttachCountingStream final : public Stream {
 public:
  AttachCountingStream(std::unique_ptr<Stream> base, std::atomic<int>& attach_count)
      : base_(std::move(base)), attach_count_(attach_count) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    return base_->receive(std::move(destination));
  }
  void send(Buffer bytes) override { base_->send(std::move(bytes)); }
  size_t get_queued_bytes() const override { return base_->get_queued_bytes(); }
  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    return base_->wait_until_sent(queued_bytes_max);
  }
  void suspend_receiving() override { base_->suspend_receiving(); }
  bool try_detach() override { return base_->try_detach(); }
  void attach(Runtime& runtime) override {
    base_->attach(runtime);
    ++attach_count_;
  }

 private:
  std::unique_ptr<Stream> base_;
  std::atomic<int>& attach_count_;
};

class OffloadedStreamTest : public UringTest {
 protected:
  OffloadedStreamTest() {
    pair.server = create_offloaded_stream(
        offloader, std::make_unique<AttachCountingStream>(std::move(pair.server), attach_count));
  }

  // Sends random bytes in both directions, and checks what arrives.
  void exchange_bytes() {
    for (Stream* sender : {pair.client.get(), pair.server.get()}) {
      Stream& receiver = sender == pair.client.get() ? *pair.server : *pair.client;
      std::string text;
      for (uint64_t count = 1 + random.generate_below(4); count != 0; --count) {
        std::string piece(1 + random.generate_below(count == 4 ? 3 * kMiB : 5000), '\0');
        // The period is a prime, so a misplaced or reused block does not match.
        std::ranges::generate(piece, [index = random.generate_below(251)]() mutable {
          return static_cast<char>(index++ % 251);
        });
        sender->send(make_text_buffer(piece));
        text += piece;
      }
      ASSERT_TRUE(receive_text(receiver, text.size()) == text);
    }
  }

  void exchange_until_attached(double utilization) {
    busy_clock.utilization = utilization;
    for (const int count = attach_count; attach_count == count && !HasFailure();) {
      exchange_bytes();
    }
  }

  SeededRandom random{1};
  std::atomic<int> attach_count = 0;
  BusyClock busy_clock;
  StreamOffloader offloader{*runtime,
                            {1, [this] { return start_worker_thread(*runtime, {}); },
                             [this] { return busy_clock.read_busy_time(*runtime); }}};
  StreamPair pair = connect_pair(*runtime, *runtime, get_path("socket"));
  Stream* server_base = pair.server.get();
};

TEST_F(OffloadedStreamTest, KeepsTheOrderOfBytesWhileItMoves) {
  for (int round = 0; round < 3; ++round) {
    exchange_until_attached(1);
    exchange_until_attached(-1);  // Cancels the worker's share of the demand.
  }
  exchange_bytes();
}

TEST_F(OffloadedStreamTest, DeliversReceivedBytesBeforeTheEnd) {
  exchange_until_attached(1);
  pair.client->send(make_text_buffer("last"));
  ASSERT_TRUE(runtime->run(pair.client->wait_until_sent(0)));
  pair.client.reset();
  EXPECT_EQ(receive_text(*pair.server, 4), "last");
  EXPECT_TRUE(
      has_error_code(runtime->run(pair.server->receive(Buffer::allocate(1))), ErrorCode::Closed));
}

TEST_F(OffloadedStreamTest, SuspensionLeavesTheUnreturnedBytesInTheSocket) {
  exchange_until_attached(1);
  const Buffer sent = Buffer::allocate_zeroed(3 * kMiB / 2);
  pair.client->send(sent);
  EXPECT_EQ(receive_text(*pair.server, 1).size(), 1);
  const FileDescriptor socket = duplicate_descriptor(server_base->keep_socket_open());
  pair.server->suspend_receiving();
  const Buffer destination = Buffer::allocate(kMiB);
  size_t size = 1;
  while (const Result<size_t> part = runtime->run(pair.server->receive(destination))) {
    size += *part;
  }
  pair.server->send(make_text_buffer("reply"));
  EXPECT_EQ(receive_text(*pair.client, 5), "reply");
  pair.server.reset();
  pair.client->send(make_text_buffer("x"));
  for (bool is_sent = false; !is_sent || has_poll_event(socket, POLLIN); run_for(1ms)) {
    size += receive_with_descriptors(socket.get(), destination.get_span()).value().size;
    is_sent = pair.client->get_queued_bytes() == 0;
  }
  EXPECT_EQ(size, sent.size() + 1);
}

TEST_F(OffloadedStreamTest, BoundsTheBytesThatItReceivesAhead) {
  exchange_until_attached(1);
  pair.client->send(Buffer::allocate_zeroed(64 * kMiB));
  run_for(100ms);
  EXPECT_GT(pair.client->get_queued_bytes(), 48 * kMiB);
}

TEST_F(OffloadedStreamTest, DestructionClosesTheStreamAndThenReleasesItsBuffers) {
  exchange_until_attached(1);
  const Buffer source = Buffer::allocate_zeroed(64 * kMiB);
  pair.server->send(source);
  run_for(10ms);
  EXPECT_EQ(pair.server->get_queued_bytes(), source.size());
  pair.server.reset();
  EXPECT_FALSE(source.is_unique());
  while (runtime->run(pair.client->receive(Buffer::allocate(kMiB))) || !source.is_unique()) {
    run_for(1ms);
  }
}

TEST_F(OffloadedStreamTest, RunsJobsOnAWorkerOnlyWhileTheLoopIsSaturated) {
  std::thread::id thread_id;
  const auto record_thread = [&] { thread_id = std::this_thread::get_id(); };
  runtime->run(offloader.run_job(record_thread));
  EXPECT_EQ(thread_id, std::this_thread::get_id());
  exchange_until_attached(1);
  runtime->run(offloader.run_job(record_thread));
  EXPECT_NE(thread_id, std::this_thread::get_id());
}

class AssignmentTest : public testing::Test {
 protected:
  // A worker's utilization is the sum of the loads of its streams.
  struct FakeWorker final : WorkerLoop {
    explicit FakeWorker(AssignmentTest& owner) : test(owner) {}
    void post_to_worker(Function /*function*/) override {}
    void post_to_owner(Function /*function*/) override {}
    Runtime& get_runtime() override { return test.process; }
    Duration get_busy_time() override {
      clock.utilization = test.sum_loads(this);
      return clock.read_busy_time(test.process);
    }
    AssignmentTest& test;
    BusyClock clock;
  };

  struct FakeStream final : StreamOffloader::Member {
    void set_worker(WorkerLoop* assigned) override { worker = assigned; }
    WorkerLoop* get_worker() const override { return worker; }
    WorkerLoop* worker = nullptr;
    double load = 0;
  };

  double sum_loads(const WorkerLoop* worker) const {
    double sum = 0;
    for (const FakeStream& stream : streams) {
      sum += stream.worker == worker ? stream.load : 0;
    }
    return sum;
  }

  // Returns the utilization of each loop that has a stream after a second at `loads`.
  std::map<WorkerLoop*, double> run_loads(const std::vector<double>& loads) {
    for (size_t index = 0; index < loads.size(); ++index) {
      if (index == streams.size()) {
        offloader.add_member(streams.emplace_back());
      }
      streams[index].load = loads[index];
    }
    for (int step = 0; step < 1000; ++step) {
      world.run_for(1ms);
      for (FakeStream& stream : streams) {
        stream.weight += stream.worker != nullptr ? stream.load * kMiB : 0;
        offloader.update_assignment(stream);
      }
    }
    std::map<WorkerLoop*, double> utilizations;
    for (const FakeStream& stream : streams) {
      utilizations[stream.worker] += stream.load;
    }
    return utilizations;
  }

  sim::World world;
  sim::Process& process = world.add_process("agent");
  BusyClock owner_clock;
  StreamOffloader offloader{process,
                            {4, [this] { return std::make_unique<FakeWorker>(*this); },
                             [this] {
                               owner_clock.utilization = 0.2 + sum_loads(nullptr);
                               return owner_clock.read_busy_time(process);
                             }}};
  std::deque<FakeStream> streams;
};

TEST_F(AssignmentTest, UsesWorkersOnlyWhileTheLoopWouldBeSaturated) {
  EXPECT_TRUE(run_loads({0.15, 0.15}).contains(nullptr));
  const auto utilizations = run_loads({0.25, 0.25});
  EXPECT_FALSE(utilizations.contains(nullptr));
  EXPECT_EQ(utilizations.size(), 2U);
  EXPECT_TRUE(run_loads({0.15, 0.15}).contains(nullptr));
}

TEST_F(AssignmentTest, AddsAndRemovesWorkersWithTheLoad) {
  std::vector<double> loads(32, 0.019);
  loads[0] = loads[1] = 0.45;
  for (const auto& [worker, utilization] : run_loads(loads)) {
    EXPECT_LE(utilization, StreamOffloader::kUtilizationMax);
  }
  std::ranges::fill(loads, 0.015);
  EXPECT_LE(run_loads(loads).size(), 2U);
}

}  // namespace
}  // namespace firn
