#include "bench/request_generator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

namespace firn::bench {
namespace {

constexpr int kSampleCount = 100'000;

TEST(ZipfDistributionTest, MatchesTheExactProbabilities) {
  constexpr uint64_t kRankCount = 50;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    SeededRandom random(1);
    std::vector<int> counts(kRankCount + 1);
    for (int index = 0; index < kSampleCount; ++index) {
      ++counts.at(distribution.generate_rank(random));
    }
    double weight_sum = 0;
    for (uint64_t rank = 1; rank <= kRankCount; ++rank) {
      weight_sum += std::pow(rank, -exponent);
    }
    for (uint64_t rank = 1; rank <= kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank, -exponent) / weight_sum;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(RequestGeneratorTest, ShufflesPiecesThatCoverTheRegionOnce) {
  constexpr Region kRegion{.offset = kMiB, .size = (10 * kMiB) + 512};
  const BenchOptions options{.pattern = OffsetPattern::Shuffled};
  RequestGenerator generator(options, kRegion, 1);
  std::map<uint64_t, uint64_t> sizes;
  for (uint64_t byte_count = 0, previous_end = 0; byte_count < kRegion.size;) {
    const nbd::Request request = generator.generate_request();
    ASSERT_NE(request.offset, std::exchange(previous_end, request.offset + request.size));
    sizes[request.offset] = request.size;
    byte_count += request.size;
  }
  uint64_t end = kRegion.offset;
  for (const auto& [offset, size] : sizes) {
    ASSERT_EQ(offset, end);
    end += size;
  }
  EXPECT_EQ(end, kRegion.offset + kRegion.size);
}

TEST(RequestGeneratorTest, RespectsRegionAlignmentAndShares) {
  constexpr Region kRegion{.offset = kMiB, .size = kMiB + 512};
  for (const OffsetPattern pattern : {OffsetPattern::Uniform, OffsetPattern::Zipf}) {
    const BenchOptions options{.sizes = {512, 512, 512, 64 * kKiB},
                               .pattern = pattern,
                               .read_percent = 30,
                               .discard_percent = 10};
    RequestGenerator generator(options, kRegion, 1);
    std::map<nbd::Command, int> command_counts;
    int small_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const nbd::Request request = generator.generate_request();
      ASSERT_GE(request.offset, kRegion.offset);
      ASSERT_LE(request.offset + request.size, kRegion.offset + kRegion.size);
      ASSERT_EQ(request.offset % options.alignment, 0U);
      ++command_counts[request.command];
      small_count += request.size == 512 ? 1 : 0;
    }
    EXPECT_NEAR(command_counts[nbd::Command::Read], 30'000, 600);
    EXPECT_NEAR(command_counts[nbd::Command::Trim], 10'000, 600);
    EXPECT_NEAR(small_count, 75'000, 600);
  }
}

TEST(RequestGeneratorTest, ScattersHotBlocksOverTheRegion) {
  const BenchOptions options{.sizes = {4096}, .pattern = OffsetPattern::Zipf};
  RequestGenerator generator(options, {.size = 8 * kGiB}, 1);
  std::map<uint64_t, int> counts;
  for (int index = 0; index < kSampleCount; ++index) {
    ++counts[generator.generate_request().offset];
  }
  std::set<uint64_t> hot_gibibytes;
  for (const auto& [offset, count] : counts) {
    if (count > 250) {
      hot_gibibytes.insert(offset / kGiB);
    }
  }
  EXPECT_EQ(hot_gibibytes.size(), 8U);
}

}  // namespace
}  // namespace firn::bench
