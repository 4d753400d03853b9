// Runs ReadWorkers on real threads and sockets, so that ThreadSanitizer covers them.
#include "client/read_workers.h"

#include <gtest/gtest.h>

#include "format/block.h"
#include "rpc/rpc_server.h"
#include "runtime/fault/fault_worker_loop.h"
#include "runtime/uring/worker_thread.h"

namespace firn {
namespace {

constexpr uint64_t kNonce = 7;
constexpr std::string_view kContent = "content";

class ReadWorkersTest : public testing::Test {
 protected:
  ReadWorkersTest() {
    frame_record(as_byte_span(kContent), 0, kNonce, 0, block.get_span());
    server->add_handler<ProbeDiskRequest>(
        [this](ProbeDiskRequest /*request*/) { return handle_probe(); });
    server->add_payload_handler<ReadBatchRequest>(
        [this](const ReadBatchRequest& /*request*/, const Buffer& /*payload*/) {
          return handle_read();
        });
    address = server->listen("127.0.0.1:0").value();
    const auto start_worker = [this]() -> Result<std::unique_ptr<WorkerLoop>> {
      return create_fault_worker_loop(start_worker_thread(*runtime, {}).value(), worker_faults);
    };
    workers->start_workers({2, start_worker}, credentials);
  }

  Task<Result<DiskStatus>> handle_probe() {
    ++probe_count;
    co_return DiskStatus();
  }

  Task<Result<Message<EmptyReply>>> handle_read() {
    Message<EmptyReply> reply{{}, block};
    co_return reply;
  }

  struct Read {
    std::array<uint8_t, kContent.size()> output{};
    std::shared_ptr<BlockRead> request = std::make_shared<BlockRead>(1);
  };

  Read& start_read() {
    Read& read = reads.emplace_back();
    read.request->add_part({.block_count = 1}, kNonce, 0, read.output);
    read.request->address = address;
    tasks.spawn(workers->execute_read(read.request));
    return read;
  }

  Read& start_busy_read() {
    workers->record_append(kMiB);
    return start_read();
  }

  void run_for(Duration duration) {
    runtime->run([](Clock& clock, Duration delay) -> Task<> { co_await clock.sleep_for(delay); }(
                                                      *runtime, duration));
  }

  // Returns with a read that the partitioned worker holds.
  Read& start_read_on_partitioned_worker() {
    while (true) {
      worker_faults.heal();
      start_busy_read();
      runtime->run(tasks.join());
      run_for(20ms);
      worker_faults.start_partition();
      Read& read = start_busy_read();
      run_for(200ms);
      if (!tasks.empty()) {
        return read;
      }
    }
  }

  const RpcCredentials credentials{1, "key", true};
  std::unique_ptr<UringRuntime> runtime = UringRuntime::create().value();
  Buffer block = Buffer::allocate(kBlockBytes);
  int probe_count = 0;
  std::optional<RpcServer> server{std::in_place, *runtime, credentials};
  std::string address;
  RpcClient rpc{*runtime, credentials};
  FaultControl worker_faults;
  std::deque<Read> reads;
  std::optional<ReadWorkers> workers{std::in_place, rpc};
  TaskScope tasks;
};

TEST_F(ReadWorkersTest, ALightLoadOpensNoConnectionOfAWorker) {
  for (int count = 0; count < 20; ++count) {
    const Read& read = start_read();
    runtime->run(tasks.join());
    EXPECT_EQ(as_string_view(read.output), kContent);
  }
  run_for(20ms);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(ReadWorkersTest, NoReadWaitsForTheHandshakeOfAWorker) {
  worker_faults.start_partition();
  const Read& read = start_busy_read();
  runtime->run(tasks.join());
  EXPECT_EQ(as_string_view(read.output), kContent);
}

TEST_F(ReadWorkersTest, ADeepQueueUsesAllWorkers) {
  for (int extra_round_count = 0; extra_round_count < 10;) {
    for (int count = 0; count < 100; ++count) {
      start_read();
    }
    runtime->run(tasks.join());
    extra_round_count += probe_count == 2 ? 1 : 0;
  }
  for (const Read& read : reads) {
    ASSERT_TRUE(read.request->revoke_outputs());
    ASSERT_EQ(as_string_view(read.output), kContent);
  }
}

TEST_F(ReadWorkersTest, AWorkerLeavesARevokedOutputUnchanged) {
  const Read& read = start_read_on_partitioned_worker();
  EXPECT_FALSE(read.request->revoke_outputs());
  worker_faults.heal();
  runtime->run(tasks.join());
  EXPECT_EQ(std::ranges::count(read.output, 0), std::ssize(kContent));
  EXPECT_EQ(as_string_view(read.request->blocks.value().get_span()),
            as_string_view(block.get_span()));
}

TEST_F(ReadWorkersTest, AWorkerCopiesNothingOfACorruptBlock) {
  block.data()[0] ^= 1;
  const Read& read = start_read_on_partitioned_worker();
  worker_faults.heal();
  runtime->run(tasks.join());
  EXPECT_FALSE(read.request->has_filled_outputs);
  EXPECT_EQ(std::ranges::count(read.output, 0), std::ssize(kContent));
  EXPECT_EQ(read.request->blocks.value().size(), kBlockBytes);
}

TEST_F(ReadWorkersTest, ReportsTheFailedConnectionOfAWorker) {
  const Read& read = start_read_on_partitioned_worker();
  server.reset();
  worker_faults.heal();
  runtime->run(tasks.join());
  EXPECT_TRUE(read.request->connection_failed);
  EXPECT_TRUE(has_error_code(read.request->blocks, ErrorCode::Unavailable));
}

TEST_F(ReadWorkersTest, EndsWithReadsInFlight) {
  const Read& read = start_read_on_partitioned_worker();
  tasks.cancel();
  workers.reset();
  worker_faults.heal();
  run_for(20ms);
  EXPECT_FALSE(read.request->revoke_outputs());
  EXPECT_EQ(read.request.use_count(), 1);
}

}  // namespace
}  // namespace firn
