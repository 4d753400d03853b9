#include "volume/log/write_stager.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <list>
#include <map>

#include "base/random.h"
#include "daemon/thread_fill_pool.h"
#include "runtime/uring/uring_runtime.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Bytes = std::vector<uint8_t>;

constexpr uint64_t kSegmentBytes = 64 * kKiB;
constexpr uint32_t kPieceBytesMax = 32 * kKiB;
constexpr const char* kPath = "/buffers/volume";

// Leaves the steps of each fill to the test.
struct ManualFillPool final : FillPool {
  bool accepts_write(size_t /*payload_bytes*/, bool has_backlog) override {
    return has_backlog || !requires_backlog;
  }
  void submit_fill(std::shared_ptr<PayloadFill> fill) override { fills.push_back(std::move(fill)); }
  void wait_for_fill(PayloadFill& fill) override { fill.run(); }
  Duration get_poll_interval() override { return 10us; }

  bool requires_backlog = false;
  std::vector<std::shared_ptr<PayloadFill>> fills;
};

struct TestConnection final : DeviceConnection {
  bool has_backlog() const override { return is_busy; }
  bool is_busy = true;
};

struct TestWrite {
  Buffer payload;
  StagedWrite staged;
};

class WriteStagerTest : public testing::Test {
 protected:
  WriteStagerTest() {
    const VolumeOptions options{.undurable_bytes_max = 16 * kSegmentBytes,
                                .undurable_operations_max = 64,
                                .buffer_segment_bytes = kSegmentBytes};
    buffer_ = WriteBuffer::create(process_, kPath, 1, 2, options).value();
    FIRN_CHECK(buffer_->reserve(8 * kSegmentBytes, kPieceBytesMax));
    stager_.emplace(process_, *buffer_, pool_);
  }

  Buffer generate_payload(size_t size) {
    Buffer payload = Buffer::allocate(size);
    std::ranges::generate(payload.get_span(), [&] { return random_.generate(); });
    return payload;
  }

  TestWrite& stage_write(Buffer payload) {
    TestWrite& write = writes_.emplace_back(std::move(payload));
    stager_->stage_write(write.staged, 0, write.payload, kPieceBytesMax, &connection_);
    return write;
  }

  // Returns false if the buffer is full.
  bool append_write(const Buffer& payload, StagedWrite* staged, bool may_commit = true) {
    if (!buffer_->reserve(payload.size(), kPieceBytesMax)) {
      return false;
    }
    const OperationPiece operation{
        .sequence = buffer_->get_committed_sequence() + 1,
        .sector_count = static_cast<uint32_t>(payload.size() / kSectorBytes),
        .ends_operation = true};
    std::ranges::move(
        buffer_->append(
            operation, payload, kPieceBytesMax, [may_commit] { return may_commit; }, staged),
        std::back_inserter(pieces_));
    if (may_commit) {
      payloads_.emplace_back(payload.get_span().begin(), payload.get_span().end());
    }
    return true;
  }

  void set_durable_sequence(uint64_t sequence) {
    buffer_->set_durable_sequence(sequence);
    std::erase_if(pieces_,
                  [&](const BufferedPiece& stored) { return stored.piece.sequence <= sequence; });
  }

  // Checks what a process would find if this one died now.
  void expect_exact_prefix() {
    const ByteSpan file = process_.get_host().get_shared_memory().get_file_bytes(kPath);
    const Result<BufferFileContent> content = decode_buffer_file(file, kGiB);
    ASSERT_TRUE(content) << content.error().message;
    ASSERT_EQ(content->committed_sequence, payloads_.size());
    std::map<uint64_t, Bytes> actual;
    for (const BufferRecord& record : content->undurable_records) {
      const OperationPiece& piece = record.header.piece;
      Bytes& bytes = actual[piece.sequence];
      const size_t offset = content->header.get_segment_offset(record.segment_index) +
                            record.segment_offset + kBufferRecordHeaderBytes;
      std::ranges::copy(file.subspan(offset, piece.get_payload_bytes()), std::back_inserter(bytes));
      bytes.resize((piece.sector + piece.sector_count) * kSectorBytes);
    }
    for (const auto& [sequence, bytes] : actual) {
      ASSERT_TRUE(bytes == payloads_[sequence - 1]) << sequence;
    }
  }

  // Follows Volume::submit().
  Task<> submit_write(Buffer payload, int index) {
    StagedWrite staged;
    stager_->stage_write(staged, 0, payload, kPieceBytesMax, &connection_);
    if (stager_->must_wait(staged)) {
      co_await stager_->wait_for_fills(staged);
    }
    FIRN_CHECK(append_write(payload, &staged));
    appended_indexes_.push_back(index);
    co_await stager_->wait_for_overdue_fill(staged);
    finished_indexes_.push_back(index);
  }

  sim::World world_;
  sim::Process& process_ = world_.add_process("agent");
  SeededRandom random_{1};
  std::shared_ptr<ManualFillPool> pool_ = std::make_shared<ManualFillPool>();
  TestConnection connection_;
  std::unique_ptr<WriteBuffer> buffer_;
  std::optional<WriteStager> stager_;
  std::list<TestWrite> writes_;
  std::deque<BufferedPiece> pieces_;
  std::vector<Bytes> payloads_;  // By sequence - 1.
  std::vector<int> appended_indexes_;
  std::vector<int> finished_indexes_;
  TaskScope tasks_;
};

TEST_F(WriteStagerTest, CrashAfterAnyStepLeavesExactlyTheCommittedWrites) {
  std::vector<std::shared_ptr<PayloadFill>> started_fills;
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    const uint64_t action = random_.generate_below(20);
    if (action < 5) {
      Buffer payload = generate_payload((1 + random_.generate_below(40)) * kSectorBytes);
      if (action == 0 && payload.size() >= 8 * kKiB) {
        std::fill_n(payload.data() + (4 * kKiB), 4 * kKiB, 0);
      }
      stage_write(std::move(payload));
    } else if (action < 9 && !pool_->fills.empty()) {
      random_.shuffle(pool_->fills);
      if (pool_->fills.back()->try_start()) {
        started_fills.push_back(pool_->fills.back());
      }
      pool_->fills.pop_back();
    } else if (action < 13 && !started_fills.empty()) {
      random_.shuffle(started_fills);
      if (!started_fills.back()->is_finished()) {
        started_fills.back()->run();
      }
      started_fills.pop_back();
    } else if (action < 17 && writes_.size() > 5) {
      if (append_write(writes_.front().payload, &writes_.front().staged, action != 16)) {
        writes_.pop_front();
      }
    } else if (action == 17 && !writes_.empty()) {
      writes_.erase(std::next(writes_.begin(),
                              static_cast<ptrdiff_t>(random_.generate_below(writes_.size()))));
    } else if (action == 18) {
      append_write(generate_payload(kSectorBytes), nullptr);
    } else if (action == 19 && payloads_.size() > 5) {
      set_durable_sequence(payloads_.size() - 5);
    }
    expect_exact_prefix();
  }
}

TEST_F(WriteStagerTest, AppendsTheCopyOfAFinishedFill) {
  TestWrite& write = stage_write(generate_payload(16 * kKiB));
  const Buffer original = Buffer::copy_from(write.payload.get_span());
  ASSERT_TRUE(write.staged.try_fill());
  std::ranges::fill(write.payload.get_span(), 1);
  ASSERT_TRUE(append_write(write.payload, &write.staged));
  ASSERT_EQ(pieces_.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(pieces_[0].payload.get_span(), original.get_span()));
}

// The admission has counted the zero block of the copy, which the fill did not see.
TEST_F(WriteStagerTest, IgnoresTheFillOfAPayloadThatWasReplacedByACopy) {
  const Buffer guest_memory = generate_payload(8 * kKiB);
  const std::array<ByteSpan, 1> segments{guest_memory.get_span()};
  StagedWrite staged;
  stager_->stage_write(staged, 0, {segments, guest_memory.size()}, kPieceBytesMax, &connection_);
  ASSERT_TRUE(staged.try_fill());
  std::fill_n(guest_memory.data(), 4 * kKiB, 0);
  ASSERT_TRUE(append_write(Buffer::copy_from(guest_memory.get_span()), &staged));
  ASSERT_EQ(pieces_.size(), 2U);
  EXPECT_EQ(pieces_[0].piece.kind, OperationKind::Zero);
}

TEST_F(WriteStagerTest, DoesNotStoreZeroBlocks) {
  const Buffer payload = generate_payload(12 * kKiB);
  std::fill_n(payload.data() + (4 * kKiB), 4 * kKiB, 0);
  TestWrite& write = stage_write(payload);
  ASSERT_TRUE(write.staged.try_fill());
  ASSERT_TRUE(append_write(payload, &write.staged));
  ASSERT_EQ(pieces_.size(), 3U);
  EXPECT_EQ(pieces_[1].piece.kind, OperationKind::Zero);
}

TEST_F(WriteStagerTest, DiscardedRangesLimitStagingUntilTheLogAdvances) {
  while (stage_write(generate_payload(16 * kKiB)).staged.has_range()) {
    writes_.clear();
  }
  EXPECT_EQ(pool_->fills.size() * 16 * kKiB, 4 * kSegmentBytes);
  ASSERT_TRUE(append_write(generate_payload(kSectorBytes), nullptr));
  set_durable_sequence(1);
  EXPECT_TRUE(stage_write(generate_payload(16 * kKiB)).staged.has_range());
}

TEST_F(WriteStagerTest, StagedWritesYieldTheirMemory) {
  const uint64_t allocated_bytes = buffer_->get_allocated_bytes();
  process_.get_host().get_shared_memory().set_capacity(0);
  EXPECT_TRUE(stage_write(generate_payload(16 * kKiB)).staged.has_range());
  EXPECT_TRUE(buffer_->reserve(allocated_bytes - (kSegmentBytes / 2), kPieceBytesMax));
  EXPECT_FALSE(writes_.back().staged.has_range());

  EXPECT_TRUE(stage_write(generate_payload(16 * kKiB)).staged.has_range());
  while (buffer_->release_slice()) {
  }
  EXPECT_EQ(buffer_->get_allocated_bytes(), kSegmentBytes);
}

TEST_F(WriteStagerTest, KeepsTheOrderWithoutAnyOtherThread) {
  for (int index = 0; index < 4; ++index) {
    tasks_.spawn(submit_write(generate_payload(index == 1 ? 2 * kPieceBytesMax : 4096), index));
  }
  ASSERT_TRUE(pool_->fills.back()->try_run());
  EXPECT_THAT(appended_indexes_, IsEmpty());
  world_.run_for(1ms);
  EXPECT_THAT(finished_indexes_, ElementsAre(0, 1, 2, 3));
  expect_exact_prefix();
}

TEST_F(WriteStagerTest, PreemptedFillDelaysOnlyItsOwnAcknowledgement) {
  for (int index = 0; index < 3; ++index) {
    tasks_.spawn(submit_write(generate_payload(4096), index));
  }
  ASSERT_TRUE(pool_->fills[0]->try_start());
  world_.run_for(1ms);
  EXPECT_THAT(appended_indexes_, ElementsAre(0, 1, 2));
  EXPECT_THAT(finished_indexes_, ElementsAre(1, 2));
  expect_exact_prefix();
  pool_->fills[0]->run();
  world_.run_for(1ms);
  EXPECT_THAT(finished_indexes_, ElementsAre(1, 2, 0));
  expect_exact_prefix();
}

TEST_F(WriteStagerTest, StagesOnlyDuringASustainedBacklog) {
  pool_->requires_backlog = true;
  const Buffer payload = generate_payload(32 * kKiB);
  const auto is_last_write_staged = [&](uint64_t byte_count) {
    for (uint64_t size = 0; size < byte_count; size += payload.size()) {
      writes_.clear();
      stage_write(payload);
    }
    return writes_.back().staged.has_range();
  };
  EXPECT_FALSE(is_last_write_staged(3 * kMiB));
  world_.run_for(1s);
  EXPECT_FALSE(is_last_write_staged(4 * kMiB));
  EXPECT_TRUE(is_last_write_staged(payload.size()));
  connection_.is_busy = false;
  EXPECT_FALSE(is_last_write_staged(payload.size()));
}

TEST_F(WriteStagerTest, ThreadsFillAndCancellationsWaitForThem) {
  const std::unique_ptr<UringRuntime> runtime = UringRuntime::create().value();
  stager_.emplace(*runtime, *buffer_, std::make_shared<ThreadFillPool>(2));
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    std::vector<Buffer> payloads(12);
    std::ranges::generate(payloads, [&] { return generate_payload(16 * kKiB); });
    set_durable_sequence(payloads_.size());
    for (const Buffer& payload : payloads) {
      tasks_.spawn(submit_write(payload, round));
    }
    if (round % 4 == 3) {
      tasks_.cancel();
      std::ranges::fill(payloads[0].get_span(), 0);
    }
    runtime->run(tasks_.join());
    expect_exact_prefix();
  }
  stager_.reset();
}

}  // namespace
}  // namespace firn
