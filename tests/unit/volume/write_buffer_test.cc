#include "volume/log/write_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/random.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

constexpr VolumeId kVolumeId = 1;
constexpr AttachmentId kAttachmentId = 2;
constexpr uint32_t kPieceBytesMax = 4096;
constexpr const char* kPath = "/buffers/volume";

class WriteBufferTest : public testing::Test {
 protected:
  void SetUp() override {
    const VolumeOptions options{.undurable_bytes_max = 256 * kKiB,
                                .undurable_operations_max = 64,
                                .buffer_segment_bytes = 8192};
    buffer_ = WriteBuffer::create(process_, kPath, kVolumeId, kAttachmentId, options).value();
  }

  void release_free_segments() {
    while (buffer_->release_slice()) {
    }
  }

  // Returns no pieces if the buffer is full.
  BufferedPieces append_write(uint32_t sector_count, bool may_commit = true) {
    std::vector<uint8_t> payload(sector_count * kSectorBytes);
    std::ranges::generate(payload, [&] { return random_.generate(); });
    if (!buffer_->reserve(payload.size(), kPieceBytesMax)) {
      return {};
    }
    const OperationPiece operation{.sequence = buffer_->get_committed_sequence() + 1,
                                   .sector_count = sector_count,
                                   .ends_operation = true};
    if (may_commit) {
      payloads_.push_back(payload);
    }
    return buffer_->append(operation, Buffer::copy_from(payload), kPieceBytesMax,
                           [may_commit] { return may_commit; });
  }

  Result<void> reopen(AttachmentId attachment_id = kAttachmentId) {
    buffer_.reset();
    auto buffer = WriteBuffer::open(process_, kPath, kVolumeId, attachment_id, kGiB);
    FIRN_RETURN_IF_ERROR(buffer);
    buffer_ = std::move(*buffer);
    return {};
  }

  sim::World world_;
  sim::Process& process_ = world_.add_process("agent");
  SeededRandom random_{1};
  std::unique_ptr<WriteBuffer> buffer_;
  std::vector<std::vector<uint8_t>> payloads_;  // By sequence - 1.
};

TEST_F(WriteBufferTest, RecoversExactlyTheUndurableOperations) {
  std::deque<BufferedPiece> pending;
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    for (int count = 0; count < 20; ++count) {
      const BufferedPieces pieces = append_write(1 + random_.generate_below(40));
      ASSERT_FALSE(pieces.empty());
      if (restart_count % 2 == 1) {
        ASSERT_TRUE(append_write(1 + random_.generate_below(40), false).empty());
      }
      pending.insert(pending.end(), pieces.begin(), pieces.end());
      const uint64_t retained_count =
          std::min<uint64_t>(random_.generate_below(10), payloads_.size());
      buffer_->set_durable_sequence(
          std::max(buffer_->get_durable_sequence(), payloads_.size() - retained_count));
      std::erase_if(pending, [&](const BufferedPiece& buffered) {
        return buffered.piece.sequence <= buffer_->get_durable_sequence();
      });
    }
    release_free_segments();
    pending.clear();
    ASSERT_TRUE(reopen());
    std::vector<std::vector<uint8_t>> actual(payloads_.size());
    for (const BufferedPiece& buffered : buffer_->take_recovered_pieces()) {
      std::ranges::copy(buffered.payload.get_span(),
                        std::back_inserter(actual[buffered.piece.sequence - 1]));
      pending.push_back(buffered);
    }
    for (size_t index = 0; index < actual.size(); ++index) {
      ASSERT_EQ(actual[index], index < buffer_->get_durable_sequence() ? std::vector<uint8_t>{}
                                                                       : payloads_[index]);
    }
  }
}

TEST_F(WriteBufferTest, PinnedSegmentDoesNotBlockReuseOfOthers) {
  const BufferedPieces pinned = append_write(8);
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(append_write(40).empty());
    buffer_->set_durable_sequence(buffer_->get_committed_sequence());
  }
  EXPECT_TRUE(std::ranges::equal(pinned[0].payload.get_span(), payloads_[0]));
}

TEST_F(WriteBufferTest, OpensAgainWhileAnEarlierPayloadIsPinned) {
  const BufferedPieces pinned = append_write(8);
  buffer_->set_durable_sequence(1);
  const std::weak_ptr<WriteBuffer::Mapping> mapping = buffer_->get_mapping();
  const auto open = [&] {
    return WriteBuffer::open(process_, kPath, kVolumeId, kAttachmentId, kGiB, mapping);
  };
  EXPECT_TRUE(has_error_code(open(), ErrorCode::Conflict));
  ASSERT_TRUE(has_error_code(reopen(), ErrorCode::Conflict));
  buffer_ = open().value();
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(append_write(40).empty());
    buffer_->set_durable_sequence(buffer_->get_committed_sequence());
  }
  EXPECT_TRUE(std::ranges::equal(pinned[0].payload.get_span(), payloads_[0]));
}

TEST_F(WriteBufferTest, MemoryAllocatedAheadServesWritesAndIsReleased) {
  const VolumeOptions options{.buffer_segment_bytes = 256 * kKiB};
  buffer_.reset();
  buffer_ = WriteBuffer::create(process_, kPath, kVolumeId, kAttachmentId, options).value();
  sim::SharedMemoryFileSystem& file_system = process_.get_host().get_shared_memory();
  const uint64_t initial_bytes = file_system.get_allocated_bytes();
  // Ends inside the fourth segment.
  file_system.set_capacity(initial_bytes + (640 * kKiB));
  world_.run(buffer_->allocate_ahead(700 * kKiB));
  EXPECT_EQ(file_system.get_allocated_bytes(), initial_bytes + (256 * kKiB));
  world_.run(buffer_->allocate_ahead(kGiB));
  EXPECT_EQ(file_system.get_allocated_bytes(), initial_bytes + (512 * kKiB));
  EXPECT_TRUE(append_write(1600).empty());
  EXPECT_FALSE(append_write(1400).empty());
  buffer_->set_durable_sequence(1);
  release_free_segments();
  EXPECT_EQ(file_system.get_allocated_bytes(), initial_bytes);
}

TEST_F(WriteBufferTest, WriteTakesSegmentsDuringTheirPrefault) {
  const uint64_t target_bytes = buffer_->get_allocated_bytes() + (64 * kKiB);
  BufferedPieces pieces;
  const auto write_during_prefault = [&]() -> Task<> {
    TaskScope allocation;
    allocation.spawn(buffer_->allocate_ahead(target_bytes));
    pieces = append_write(40);
    co_await allocation.join();
  };
  world_.run(write_during_prefault());
  EXPECT_EQ(buffer_->get_allocated_bytes(), target_bytes);
  pieces.clear();
  ASSERT_TRUE(reopen());
  std::vector<uint8_t> actual;
  for (const BufferedPiece& buffered : buffer_->take_recovered_pieces()) {
    std::ranges::copy(buffered.payload.get_span(), std::back_inserter(actual));
  }
  EXPECT_EQ(actual, payloads_.at(0));
}

TEST_F(WriteBufferTest, PartlyReleasedSegmentIsReusedAndRecovered) {
  const VolumeOptions options{.buffer_segment_bytes = 256 * kKiB};
  buffer_.reset();
  buffer_ = WriteBuffer::create(process_, kPath, kVolumeId, kAttachmentId, options).value();
  const sim::SharedMemoryFileSystem& file_system = process_.get_host().get_shared_memory();
  ASSERT_FALSE(append_write(1400).empty());
  buffer_->set_durable_sequence(1);
  const uint64_t initial_bytes = file_system.get_allocated_bytes();
  // Ends inside the second free segment.
  for (uint64_t slice_count = 1; slice_count <= 5; ++slice_count) {
    ASSERT_TRUE(buffer_->release_slice());
    EXPECT_EQ(file_system.get_allocated_bytes(), initial_bytes - (slice_count * 64 * kKiB));
  }
  ASSERT_FALSE(append_write(1400).empty());
  EXPECT_EQ(file_system.get_allocated_bytes(), initial_bytes);
  ASSERT_TRUE(reopen());
  std::vector<uint8_t> actual;
  for (const BufferedPiece& buffered : buffer_->take_recovered_pieces()) {
    std::ranges::copy(buffered.payload.get_span(), std::back_inserter(actual));
  }
  EXPECT_EQ(actual, payloads_[1]);
}

TEST_F(WriteBufferTest, RefusesDamagedPayload) {
  append_write(8)[0].payload.data()[100] ^= 1;
  EXPECT_TRUE(has_error_code(reopen(), ErrorCode::Corrupt));
}

TEST_F(WriteBufferTest, RefusesDamagedRecordHeader) {
  *(append_write(8)[0].payload.data() - kBufferRecordHeaderBytes + 8) ^= 1;
  EXPECT_TRUE(has_error_code(reopen(), ErrorCode::Corrupt));
}

TEST_F(WriteBufferTest, RefusesOtherAttachment) {
  EXPECT_TRUE(has_error_code(reopen(kAttachmentId + 1), ErrorCode::Corrupt));
}

TEST_F(WriteBufferTest, IgnoresOperationWithoutCommitMark) {
  uint8_t* const file = append_write(1)[0].payload.data() - kBufferRecordHeaderBytes - 4096;
  {
    const BufferedPieces uncommitted = append_write(40);
    encode_into(encode_sequence_mark(1), file + BufferFileHeader::kCommittedMarkOffset);
    encode_into(encode_sequence_mark(1), file + BufferFileHeader::kDurableMarkOffset);
  }
  ASSERT_TRUE(reopen());
  EXPECT_TRUE(buffer_->take_recovered_pieces().empty());
  // The sequence number is assigned again, and the old pieces must not reappear with it.
  append_write(1);
  ASSERT_TRUE(reopen());
  EXPECT_EQ(buffer_->take_recovered_pieces().size(), 1);
}

// Each reservation is exact, because no other segment is free.
TEST_F(WriteBufferTest, RecoversWritesWithZeroBlocksAndDoesNotStoreThose) {
  constexpr size_t kBlockSectors = WritePayload::kZeroBlockBytes / kSectorBytes;
  for (uint64_t sequence = 1; sequence <= 1000; ++sequence) {
    const uint64_t first_sector = random_.generate_below(2 * kBlockSectors);
    std::vector<uint8_t> bytes((1 + random_.generate_below(80)) * kSectorBytes);
    for (uint64_t count = random_.generate_below(8); count > 0; --count) {
      bytes[random_.generate_below(bytes.size())] = 1;
    }
    size_t expected_stored_bytes = bytes.size();
    for (size_t offset = (-first_sector % kBlockSectors) * kSectorBytes;
         offset + WritePayload::kZeroBlockBytes <= bytes.size();
         offset += WritePayload::kZeroBlockBytes) {
      const ByteSpan block = ByteSpan(bytes).subspan(offset, WritePayload::kZeroBlockBytes);
      expected_stored_bytes -= std::ranges::count(block, 1) == 0 ? block.size() : 0;
    }
    std::vector<ByteSpan> segments;
    for (ByteSpan rest = bytes; !rest.empty(); rest = rest.subspan(segments.back().size())) {
      segments.push_back(rest.first(std::min(rest.size(), random_.generate_below(6000))));
    }
    release_free_segments();
    ASSERT_TRUE(buffer_->reserve(bytes.size(), kPieceBytesMax));
    buffer_->append({sequence, 1, first_sector, static_cast<uint32_t>(bytes.size() / kSectorBytes),
                     OperationKind::Write, true, true},
                    {segments, bytes.size()}, kPieceBytesMax);
    ASSERT_TRUE(reopen());

    std::vector<uint8_t> recovered_bytes;
    size_t stored_bytes = 0;
    for (const auto& [piece, payload, checksum] : buffer_->take_recovered_pieces()) {
      const size_t offset = recovered_bytes.size();
      ASSERT_EQ(piece.sector, first_sector + (offset / kSectorBytes));
      recovered_bytes.resize(offset + (piece.sector_count * kSectorBytes));
      std::ranges::copy(payload.get_span(), &recovered_bytes[offset]);
      stored_bytes += payload.size();
      ASSERT_EQ(piece.ends_operation, recovered_bytes.size() == bytes.size());
      ASSERT_EQ(piece.ends_epoch, piece.ends_operation);
    }
    ASSERT_EQ(recovered_bytes, bytes);
    ASSERT_EQ(stored_bytes, expected_stored_bytes);
    buffer_->set_durable_sequence(sequence);
  }
}

}  // namespace
}  // namespace firn
