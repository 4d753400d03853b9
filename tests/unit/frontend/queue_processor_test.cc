#include "frontend/vhost_user/queue_processor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/uring/uring_runtime.h"
#include "simulation/sim/world.h"
#include "unit/frontend/memory_device.h"
#include "unit/frontend/virtio_guest.h"

namespace firn::vhost_user {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QueueProcessorTest : public testing::Test {
 protected:
  QueueProcessorTest() { restart_processor(); }

  void restart_processor(uint64_t features = VirtioGuest::kFeatures) {
    const auto record_failure = [this](const Error& error) { failures.push_back(error.code); };
    processor.emplace(*runtime, device, guest.backend_memory, guest.list_queues(),
                      QueueProcessor::Options{features, "serial", record_failure});
    run_event_loop();
  }

  // A kick, a batch and its interrupt take at most one iteration each. The sleep enables kicks,
  // unless the thread is preempted.
  void run_event_loop() {
    const auto run_iterations = [](Clock& clock) -> Task<> {
      for (int index = 0; index < 8; ++index) {
        co_await clock.yield();
      }
      co_await clock.sleep_for(1ms);
    };
    runtime->run(run_iterations(*runtime));
  }

  void add_write(size_t queue_index, uint16_t head, uint64_t sector, uint8_t value) {
    guest.add_request(queue_index, head, VIRTIO_BLK_T_OUT, sector, 1024).data.fill(value);
    run_event_loop();
  }

  uint8_t run_zeroing(uint32_t type, virtio_blk_discard_write_zeroes range) {
    auto& request = guest.add_request(0, 0, type, 0, sizeof(range));
    copy_bytes(get_object_bytes(range), request.data.data());
    run_event_loop();
    return request.status;
  }

  uint8_t run_request(uint32_t type, uint64_t sector = 0, uint32_t data_bytes = 0) {
    const auto& request = guest.add_request(0, 0, type, sector, data_bytes);
    run_event_loop();
    return request.status;
  }

  std::unique_ptr<UringRuntime> runtime = UringRuntime::create().value();
  MemoryDevice device{64 * kSectorBytes};
  VirtioGuest guest;
  std::vector<ErrorCode> failures;
  std::optional<QueueProcessor> processor;
};

TEST_F(QueueProcessorTest, ExecutesEveryOperation) {
  add_write(1, 0, 2, 7);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_FLUSH), VIRTIO_BLK_S_OK);
  EXPECT_EQ(run_zeroing(VIRTIO_BLK_T_DISCARD, {3, 1, 0}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(run_zeroing(VIRTIO_BLK_T_WRITE_ZEROES, {60, 4, 1}), VIRTIO_BLK_S_OK);
  EXPECT_THAT(device.admitted_operations,
              ElementsAre("write 1024+1024", "flush", "zero 1536+512", "zero 30720+2048"));
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 2, 1024), VIRTIO_BLK_S_OK);
  const std::span<const uint8_t> data = guest.get_queue().requests[0].data;
  EXPECT_EQ(std::ranges::count(data.first(512), 7), 512);
  EXPECT_EQ(std::ranges::count(data.last(512), 0), 512);
  EXPECT_EQ(guest.get_queue().elements[3].len, 1025U);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_GET_ID, 0, 20), VIRTIO_BLK_S_OK);
  EXPECT_EQ(as_string_view(data.first(7)), std::string_view("serial\0", 7));
}

TEST_F(QueueProcessorTest, WritesThroughForADriverThatCannotFlush) {
  restart_processor(make_feature_mask(VIRTIO_RING_F_EVENT_IDX));
  add_write(0, 0, 0, 1);
  EXPECT_THAT(device.admitted_operations, ElementsAre("write 0+1024 fua"));
}

TEST_F(QueueProcessorTest, AnswersInvalidRequestsWithAnError) {
  EXPECT_EQ(run_request(VIRTIO_BLK_T_OUT, 63, 1024), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_OUT, uint64_t{1} << 55U, 512), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, UINT64_MAX, 512), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 100), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_DISCARD, 0, 15), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_DISCARD, 0, 32), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(run_request(99), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(run_zeroing(VIRTIO_BLK_T_DISCARD, {0, 65, 0}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_zeroing(VIRTIO_BLK_T_DISCARD, {0, 1, 1}), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(device.started_write_count + device.started_read_count, 0U);
  EXPECT_THAT(failures, IsEmpty());
}

TEST_F(QueueProcessorTest, ChargesTheRequestsThatDoNotReachTheDevice) {
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 512), VIRTIO_BLK_S_OK);
  EXPECT_THAT(device.overheads, IsEmpty());
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, UINT64_MAX, 512), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_GET_ID, 0, 20), VIRTIO_BLK_S_OK);
  EXPECT_EQ(run_request(99), VIRTIO_BLK_S_UNSUPP);
  EXPECT_THAT(
      device.overheads,
      testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::Gt(2U), true))));
}

TEST_F(QueueProcessorTest, StopsAtAnInvalidChainUntilTheGuestResetsIt) {
  using Queue = VirtioGuest::QueueMemory;
  const std::vector<void (*)(Queue&)> corruptions{
      [](Queue& queue) { queue.heads[0] = 8; },
      [](Queue& queue) { queue.available_index = 9; },
      [](Queue& queue) { queue.descriptors[0].addr = 0; },
      [](Queue& queue) { queue.descriptors[0].len = UINT32_MAX; },
      [](Queue& queue) { queue.descriptors[0].len = 32; },
      [](Queue& queue) { queue.requests[0].descriptors[1].next = 0; },
      [](Queue& queue) { queue.requests[0].descriptors[1].addr = UINT64_MAX - 8; },
      [](Queue& queue) { queue.requests[0].descriptors[1].len = 1 * kMiB; },
      [](Queue& queue) { queue.requests[0].descriptors[1] = queue.descriptors[0]; },
      [](Queue& queue) { queue.requests[0].descriptors[0].flags |= VRING_DESC_F_WRITE; },
      [](Queue& queue) { queue.requests[0].descriptors[2].len = 0; }};
  for (size_t index = 0; index < corruptions.size(); ++index) {
    guest.add_request(0, 0, VIRTIO_BLK_T_OUT, 0, 512);
    corruptions[index](guest.get_queue());
    run_event_loop();
    add_write(1, 0, 0, 1);
    EXPECT_THAT(std::exchange(failures, {}), ElementsAre(ErrorCode::Corrupt)) << index;
    EXPECT_EQ(device.started_write_count, 0U) << index;
    std::ranges::fill(guest.get_bytes(), 0);
    restart_processor();
  }
  EXPECT_EQ(run_request(VIRTIO_BLK_T_FLUSH), VIRTIO_BLK_S_OK);
}

TEST_F(QueueProcessorTest, CompletesOnlyThePendingRequestsOfADisabledQueue) {
  device.holds_writes = true;
  add_write(1, 0, 0, 1);
  processor.reset();
  device.holds_writes = false;
  guest.add_request(1, 1, VIRTIO_BLK_T_FLUSH);
  guest.settings[0].is_enabled = true;
  restart_processor(VirtioGuest::kFeatures | kFeatureProtocolFeatures);
  add_write(0, 0, 2, 2);
  EXPECT_THAT(device.admitted_operations, ElementsAre("write 0+1024", "write 1024+1024"));
}

TEST_F(QueueProcessorTest, RepeatsPendingRequestsInTheirOrderAcrossQueues) {
  device.holds_writes = true;
  add_write(1, 3, 0, 1);
  add_write(0, 2, 2, 2);
  add_write(1, 1, 4, 3);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 512), VIRTIO_BLK_S_OK);
  processor.reset();
  guest.add_request(0, 4, VIRTIO_BLK_T_FLUSH);
  device.release_operations();
  restart_processor();
  EXPECT_THAT(device.admitted_operations,
              ElementsAre("write 0+1024", "write 1024+1024", "write 2048+1024", "flush"));
  EXPECT_EQ(device.started_read_count, 1U);
  EXPECT_THAT(guest.list_used_heads(0), ElementsAre(0, 2, 4));
  EXPECT_THAT(guest.list_used_heads(1), ElementsAre(3, 1));
}

TEST_F(QueueProcessorTest, HoldsAnOverlappingWriteAndItsSuccessorsButNotReads) {
  device.holds_writes = true;
  add_write(0, 1, 0, 1);
  add_write(0, 2, 2, 2);
  add_write(1, 1, 1, 3);
  add_write(0, 3, 8, 4);
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 512), VIRTIO_BLK_S_OK);
  EXPECT_EQ(device.started_write_count, 2U);
  device.release_operations();
  run_event_loop();
  EXPECT_THAT(device.admitted_operations,
              ElementsAre("write 0+1024", "write 1024+1024", "write 512+1024", "write 4096+1024"));
}

TEST_F(QueueProcessorTest, InterruptsOnlyAtTheGuestsEventIndex) {
  EXPECT_TRUE(guest.take_interrupt());  // For the completions of a predecessor.
  guest.get_queue().used_event = 1;
  for (const bool expects_interrupt : {false, true, false}) {
    EXPECT_EQ(run_request(VIRTIO_BLK_T_FLUSH), VIRTIO_BLK_S_OK);
    EXPECT_EQ(guest.take_interrupt(), expects_interrupt);
  }
}

TEST_F(QueueProcessorTest, InterruptsDuringAnEndlessBacklog) {
  device.holds_writes = true;
  for (uint16_t head = 1; head < 8; ++head) {
    add_write(0, head, 0, 1);
  }
  guest.take_interrupt();
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 512), VIRTIO_BLK_S_OK);
  run_event_loop();
  EXPECT_TRUE(guest.take_interrupt());
}

// In simulated time, because a preemption would end the delay of an interrupt.
TEST(QueueProcessorInterruptTest, CompletionsOfABacklogShareAnInterrupt) {
  sim::World world;
  MemoryDevice device{64 * kSectorBytes};
  device.holds_writes = true;
  VirtioGuest guest;
  for (uint16_t head = 0; head < 8; ++head) {
    guest.add_request(0, head, VIRTIO_BLK_T_OUT, 0, 512);
  }
  const QueueProcessor processor(world.add_process("agent"), device, guest.backend_memory,
                                 guest.list_queues(), {make_feature_mask(VIRTIO_BLK_F_FLUSH)});
  world.run_for(1ms);
  guest.take_interrupt();
  device.release_operations();
  world.run_for(1ms);
  EXPECT_EQ(guest.list_used_heads().size(), 8U);
  EXPECT_THAT(guest.take_interrupt_count(), testing::AllOf(testing::Ge(1U), testing::Le(4U)));
}

TEST_F(QueueProcessorTest, ReportsUnreadableDataButNotTheEndOfTheAttachment) {
  device.result = make_error(ErrorCode::DataLoss, "no valid copy");
  EXPECT_EQ(run_request(VIRTIO_BLK_T_IN, 0, 512), VIRTIO_BLK_S_IOERR);
  device.result = make_error(ErrorCode::Fenced, "a newer writer exists");
  EXPECT_EQ(run_request(VIRTIO_BLK_T_OUT, 0, 512), UINT8_MAX);
  EXPECT_THAT(failures, ElementsAre(ErrorCode::Closed));
  EXPECT_THAT(guest.list_used_heads(), ElementsAre(0));
}

TEST_F(QueueProcessorTest, LogsEveryPageThatItChanges) {
  const FileDescriptor file(::memfd_create("log", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(file.get(), 4096), 0);
  const auto log = PeerMapping::create(file, 0, 4096).value();
  ASSERT_TRUE(guest.backend_memory.set_log(file, {4096, 0}));
  guest.backend_memory.set_logging(true);
  std::ranges::fill(device.bytes, 9);
  // The rings, the data and the status byte are in pages 256, 259 and 260, and 258.
  auto& request = guest.add_request(0, 7, VIRTIO_BLK_T_IN, 0, 1024);
  request.descriptors[1].addr = VirtioGuest::kBaseAddress + (4 * 4096) - 512;
  ASSERT_EQ(guest.get_address(&request.status) / 4096, 258U);
  run_event_loop();
  EXPECT_EQ(request.status, VIRTIO_BLK_S_OK);
  EXPECT_EQ(log->get_bytes()[256 / 8], 0b11101);
  EXPECT_EQ(std::ranges::count(log->get_bytes(), 0), 4095);
}

TEST_F(QueueProcessorTest, LogsThePagesThatADeviceFillsItselfAlsoAfterAnError) {
  const FileDescriptor file(::memfd_create("log", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(file.get(), 4096), 0);
  const auto log = PeerMapping::create(file, 0, 4096).value();
  ASSERT_TRUE(guest.backend_memory.set_log(file, {4096, 0}));
  guest.backend_memory.set_logging(true);
  device.fills_outputs = true;
  std::ranges::fill(device.bytes, 9);
  const uint64_t data_address = VirtioGuest::kBaseAddress + (4 * 4096) - 512;
  for (const uint8_t status : {VIRTIO_BLK_S_OK, VIRTIO_BLK_S_IOERR}) {
    std::ranges::fill(log->get_bytes(), 0);
    auto& request = guest.add_request(0, 7, VIRTIO_BLK_T_IN, 0, 1024);
    request.descriptors[1].addr = data_address;
    run_event_loop();
    EXPECT_EQ(request.status, status);
    EXPECT_EQ(log->get_bytes()[256 / 8], 0b11101);
    EXPECT_EQ(std::ranges::count(guest.backend_memory.find_guest_range(data_address, 1024), 9),
              1024);
    device.result = make_error(ErrorCode::DataLoss, "injected");
  }
}

TEST_F(QueueProcessorTest, SurvivesAMemoryFileThatShrinksDuringARead) {
  device.holds_reads = true;
  guest.add_request(1, 0, VIRTIO_BLK_T_IN, 0, 512);
  run_event_loop();
  ASSERT_EQ(::ftruncate(guest.file.get(), 4096), 0);
  device.release_operations();
  run_event_loop();
  EXPECT_THAT(failures, ElementsAre(ErrorCode::Io));
}

}  // namespace
}  // namespace firn::vhost_user
