#include "runtime/fault/fault_runtime.h"

#include <thread>

#include "unit/runtime/uring_fixture.h"

namespace firn {
namespace {

class FaultRuntimeTest : public UringTest {
 protected:
  Duration measure_write(DiskFile& target) {
    const TimePoint start_time = runtime->get_time();
    EXPECT_TRUE(runtime->run(target.write(0, block)));
    return runtime->get_time() - start_time;
  }

  FaultControl control;
  FaultRuntime faulty{*runtime, control};
  std::string path = get_path("disk");
  std::unique_ptr<DiskFile> disk = faulty.open_disk(path, kMiB).value();
  Buffer block = make_filled_buffer(4096, 1);
};

TEST_F(FaultRuntimeTest, EarlierTimerExpiresBeforeArmedTimer) {
  TaskScope scope;
  scope.spawn(sleep_task(faulty, 1h));
  run_for(1ms);
  const TimePoint start_time = faulty.get_time();
  runtime->run(sleep_task(faulty, 20ms));
  EXPECT_GE(faulty.get_time() - start_time, 20ms);
  EXPECT_FALSE(scope.empty());
}

TEST_F(FaultRuntimeTest, StallHoldsOneDiskUntilHealedFromAnotherThread) {
  const auto other_disk = faulty.open_disk(get_path("other"), kMiB).value();
  control.stall_disk(path, runtime->get_time() + 1h);
  BackgroundTask write(disk->write(0, block));
  EXPECT_TRUE(runtime->run(other_disk->write(0, block)));
  run_for(50ms);
  EXPECT_FALSE(write.is_finished());
  const std::jthread healer([&] { control.heal(); });
  EXPECT_TRUE(runtime->run(write.take_result()));
}

TEST_F(FaultRuntimeTest, StallAndSlownessDelayWrites) {
  const TimePoint end_time = runtime->get_time() + 50ms;
  control.stall_disk(path, end_time);
  measure_write(*disk);
  EXPECT_GE(runtime->get_time(), end_time);
  control.slow_disk(path, 30ms);
  EXPECT_GE(measure_write(*disk), 30ms);
}

TEST_F(FaultRuntimeTest, ConcurrentWritesShareTheThrottledBandwidth) {
  control.throttle_disk(path, 5s);
  const TimePoint start_time = runtime->get_time();
  BackgroundTask first_write(disk->write(0, block));
  EXPECT_TRUE(runtime->run(disk->write(block.size(), block)));
  EXPECT_TRUE(runtime->run(first_write.take_result()));
  EXPECT_GE(runtime->get_time() - start_time, 40ms);
}

TEST_F(FaultRuntimeTest, FailsOnlySelectedOperations) {
  control.fail_disk(path, /*fail_writes=*/true, /*fail_syncs=*/false);
  EXPECT_TRUE(has_error_code(runtime->run(disk->write(0, block)), ErrorCode::Io));
  EXPECT_TRUE(runtime->run(disk->sync()));
  EXPECT_TRUE(is_filled_with(read_disk(*disk, 0, 4096).get_span(), 0));
  control.fail_disk(path, /*fail_writes=*/false, /*fail_syncs=*/true);
  EXPECT_TRUE(runtime->run(disk->write(0, block)));
  EXPECT_TRUE(has_error_code(runtime->run(disk->sync()), ErrorCode::Io));
}

TEST_F(FaultRuntimeTest, JitterDelaysBytesAndKeepsOrder) {
  const StreamPair pair = connect_pair(faulty, *runtime, "127.0.0.1:0");
  control.set_jitter(40ms);
  const TimePoint start_time = runtime->get_time();
  std::string expected;
  for (int index = 0; index < 200; ++index) {
    if (index == 100) {
      control.heal();
    }
    expected += std::to_string(index);
    pair.client->send(make_text_buffer(std::to_string(index)));
  }
  EXPECT_TRUE(runtime->run(pair.client->wait_until_sent(0)));
  EXPECT_EQ(receive_text(*pair.server, expected.size()), expected);
  // The probability that 100 uniform delays are all below half the maximum is 2^-100.
  EXPECT_GE(runtime->get_time() - start_time, 20ms);
}

TEST_F(FaultRuntimeTest, JitterDoesNotCountASendBufferOfBytesAsQueued) {
  const StreamPair pair = connect_pair(faulty, *runtime, "127.0.0.1:0");
  control.set_jitter(40ms);
  pair.client->send(make_text_buffer(std::string(5 * kMiB, 'a')));
  EXPECT_EQ(pair.client->get_queued_bytes(), kMiB);
}

TEST_F(FaultRuntimeTest, PartitionHoldsTcpTrafficUntilHealed) {
  const StreamPair pair = connect_pair(*runtime, faulty, "127.0.0.1:0");
  StreamPair closing_pair = connect_pair(faulty, *runtime, "127.0.0.1:0");
  const auto listener = runtime->listen("127.0.0.1:0").value();
  BackgroundTask incoming(pair.server->receive(Buffer::allocate(1)));
  BackgroundTask outgoing(pair.client->receive(Buffer::allocate(1)));
  BackgroundTask close(closing_pair.server->receive(Buffer::allocate(1)));
  BackgroundTask accept(listener->accept());
  control.start_partition();
  pair.client->send(make_text_buffer("a"));
  pair.server->send(make_text_buffer("b"));
  closing_pair.client.reset();
  const BackgroundTask connect(faulty.connect(listener->get_address()));
  run_for(50ms);
  EXPECT_FALSE(incoming.is_finished());
  EXPECT_FALSE(outgoing.is_finished());
  EXPECT_FALSE(close.is_finished());
  EXPECT_FALSE(accept.is_finished());
  control.heal();
  EXPECT_TRUE(runtime->run(incoming.take_result()));
  EXPECT_TRUE(runtime->run(outgoing.take_result()));
  EXPECT_TRUE(has_error_code(runtime->run(close.take_result()), ErrorCode::Closed));
  EXPECT_TRUE(runtime->run(accept.take_result()));
}

TEST_F(FaultRuntimeTest, PartitionExemptsUnixSockets) {
  control.start_partition();
  const StreamPair pair = connect_pair(faulty, faulty, get_path("socket"));
  pair.client->send(make_text_buffer("abc"));
  EXPECT_EQ(receive_text(*pair.server, 3), "abc");
}

}  // namespace
}  // namespace firn
