#include "format/block.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/random.h"

namespace firn {
namespace {

constexpr uint64_t kNonce = 0x1122334455667788;
constexpr uint32_t kFirstBlock = 7;

class BlockTest : public testing::Test {
 protected:
  void SetUp() override {
    SeededRandom random(1);
    std::ranges::generate(record_, [&] { return random.generate(); });
    ASSERT_EQ(frame_record(record_, 64, kNonce, kFirstBlock, blocks_), compute_checksum(record_));
  }
  std::span<uint8_t> get_block(size_t index) {
    return std::span(blocks_).subspan(index * kBlockBytes, kBlockBytes);
  }

  std::vector<uint8_t> record_ = std::vector<uint8_t>(10'000);
  std::vector<uint8_t> blocks_ = std::vector<uint8_t>(size_t{3} * kBlockBytes);
};

TEST_F(BlockTest, ExtractsRangeAcrossBlocks) {
  std::vector<uint8_t> output(5000);
  ASSERT_TRUE(
      extract_data(ByteSpan(blocks_).subspan(kBlockBytes), kNonce, kFirstBlock + 1, 32, output));
  EXPECT_TRUE(std::ranges::equal(output, ByteSpan(record_).subspan(kBlockDataBytes + 32, 5000)));
}

TEST_F(BlockTest, FramesGatheredRangesLikeTheirConcatenation) {
  std::vector<uint8_t> record(7000);
  copy_bytes(ByteSpan(record_).subspan(96, 5000), record.data());
  copy_bytes(ByteSpan(record_).subspan(8000), record.data() + 5000);
  std::vector<uint8_t> expected(size_t{2} * kBlockBytes);
  const uint32_t expected_checksum = frame_record(record, 0, kNonce + 1, 3, expected);

  std::vector<uint8_t> actual(expected.size(), 0xff);
  const ByteSpan source(blocks_);
  const uint32_t start_offset = kFirstBlock * kBlockDataBytes;
  const std::vector<CoveredRange> ranges{{start_offset + 96, 5000, source.first(2 * kBlockBytes)},
                                         {start_offset + 8000, 2000, source.subspan(kBlockBytes)}};
  EXPECT_EQ(gather_record(ranges, kNonce, kNonce + 1, 3, actual).value(), expected_checksum);
  EXPECT_EQ(actual, expected);

  EXPECT_FALSE(gather_record(ranges, kNonce + 2, kNonce + 1, 3, actual));
  for (const size_t index : {0, 1, 2}) {
    get_block(index)[0] ^= 1;
    EXPECT_FALSE(gather_record(ranges, kNonce, kNonce + 1, 3, actual)) << index;
    get_block(index)[0] ^= 1;
  }
}

TEST_F(BlockTest, FramesARecordInPlace) {
  for (const size_t size : {1, 4063, 4064, 4065, 8128, 10'000}) {
    const ByteSpan record = ByteSpan(record_).first(size);
    std::vector<uint8_t> expected(size_t{get_record_block_count(size)} * kBlockBytes);
    const uint32_t checksum = frame_record(record, 1, kNonce, kFirstBlock, expected);
    std::vector<uint8_t> actual(expected.size(), 0xff);
    const ByteSpan source = ByteSpan(actual).subspan(get_trailer_bytes(size), size);
    copy_bytes(record, actual.data() + get_trailer_bytes(size));
    EXPECT_EQ(frame_record(source, 1, kNonce, kFirstBlock, actual), checksum);
    EXPECT_EQ(actual, expected) << size;
  }
}

TEST_F(BlockTest, GathersRandomRangesInPlace) {
  SeededRandom random(2);
  for (int round = 0; round < 500; ++round) {
    std::vector<uint8_t> buffer = blocks_;
    std::vector<CoveredRange> ranges;
    std::vector<uint8_t> record;
    const uint32_t gap_bytes_max = 1 << random.generate_below(13);
    for (uint32_t offset = random.generate_below(gap_bytes_max); offset < record_.size();) {
      const uint32_t size = std::min(1 + random.generate_below(5000), record_.size() - offset);
      const ByteSpan blocks = ByteSpan(buffer)
                                  .first(get_record_block_count(offset + size) * kBlockBytes)
                                  .subspan(offset / kBlockDataBytes * kBlockBytes);
      ranges.push_back({(kFirstBlock * kBlockDataBytes) + offset, size, blocks});
      record.insert(record.end(), &record_[offset], &record_[offset] + size);
      offset += size + random.generate_below(gap_bytes_max);
    }
    std::vector<uint8_t> expected(size_t{get_record_block_count(record.size())} * kBlockBytes);
    const uint32_t checksum = frame_record(record, 0, kNonce + 1, 3, expected);
    const std::span<uint8_t> output = std::span(buffer).first(expected.size());
    ASSERT_EQ(gather_record(ranges, kNonce, kNonce + 1, 3, output).value(), checksum);
    ASSERT_TRUE(std::ranges::equal(output, expected));
  }
}

TEST_F(BlockTest, GatheringDetectsEachChangeThatVerifyingDetects) {
  const uint32_t start_offset = kFirstBlock * kBlockDataBytes;
  const ByteSpan source(blocks_);
  const std::vector<CoveredRange> ranges{{start_offset + 96, 1000, source.first(kBlockBytes)},
                                         {start_offset + 2000, 7000, source}};
  std::vector<uint8_t> output(size_t{2} * kBlockBytes);
  for (size_t offset = 0; offset < blocks_.size(); ++offset) {
    const uint32_t index = offset / kBlockBytes;
    blocks_[offset] ^= 1;
    ASSERT_EQ(gather_record(ranges, kNonce, kNonce + 1, 3, output).has_value(),
              verify_block(get_block(index), kNonce, kFirstBlock + index).has_value())
        << offset;
    blocks_[offset] ^= 1;
  }
}

TEST_F(BlockTest, GathersRangesThatIncludePadding) {
  const uint32_t end = record_.size();
  for (const uint32_t begin : {end - 10, end, end + 10}) {
    const uint32_t offset = (kFirstBlock * kBlockDataBytes) + begin;
    const ByteSpan block = ByteSpan(blocks_).last(kBlockBytes);
    const std::vector<CoveredRange> ranges{{offset, 30, block}, {offset + 40, 30, block}};
    std::vector<uint8_t> record(60);
    copy_bytes(ByteSpan(record_).subspan(std::min(begin, end)), record.data());
    std::vector<uint8_t> expected(kBlockBytes);
    const uint32_t checksum = frame_record(record, 0, kNonce + 1, 3, expected);
    std::vector<uint8_t> actual(kBlockBytes, 0xff);
    EXPECT_EQ(gather_record(ranges, kNonce, kNonce + 1, 3, actual).value(), checksum);
    EXPECT_EQ(actual, expected);
  }
}

TEST_F(BlockTest, DetectsChangeOfEveryByte) {
  for (uint8_t& byte : get_block(1)) {
    byte ^= 1;
    EXPECT_FALSE(verify_block(get_block(1), kNonce, kFirstBlock + 1));
    byte ^= 1;
  }
  EXPECT_TRUE(verify_block(get_block(1), kNonce, kFirstBlock + 1));
}

TEST_F(BlockTest, RejectsMisdirectedAndRecycledBlocks) {
  EXPECT_FALSE(verify_block(get_block(0), kNonce, kFirstBlock + 1));
  EXPECT_FALSE(verify_block(get_block(0), kNonce + 1, kFirstBlock));
}

TEST_F(BlockTest, RejectsShortRead) {
  std::vector<uint8_t> output(5000);
  EXPECT_FALSE(extract_data(get_block(0), kNonce, kFirstBlock, 0, output));
}

}  // namespace
}  // namespace firn
