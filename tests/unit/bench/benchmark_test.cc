#include "bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/frontend/threaded_server.h"

namespace firn::bench {
namespace {

using testing::HasSubstr;

constexpr uint64_t kExportBytes = 8 * kMiB + 512;

MetricSummary get_total(const BenchResult& result, Metric metric) {
  return result.statistics.compute_total()[std::to_underlying(metric)];
}

class BenchmarkTest : public testing::Test {
 protected:
  Result<BenchResult> run_workload() const {
    return run_benchmark(options, [](std::string_view) {});
  }

  std::string get_error_message() const {
    const Result<BenchResult> result = run_workload();
    return result ? "no error" : result.error().message;
  }

  void select_fill() {
    options.fill = true;
    options.pattern = OffsetPattern::Sequential;
    options.byte_count.reset();
  }

  ThreadedServer server{kExportBytes, /*max_connections=*/3};
  BenchOptions options{.uri = server.get_uri(), .byte_count = 32 * kMiB, .verify = true};
};

TEST_F(BenchmarkTest, MixedWorkloadVerifiesOnACorrectDevice) {
  options.connection_count = 3;
  options.sizes = {512, 4096, 64 * kKiB};
  options.pattern = OffsetPattern::Zipf;
  options.read_percent = 30;
  options.discard_percent = 5;
  const BenchResult result = run_workload().value();
  EXPECT_GT(result.verification.checked_bytes, kMiB);
  EXPECT_EQ(result.verification.mismatched_sector_count, 0U);
  EXPECT_GT(get_total(result, Metric::Discard).completed_count, 0U);
  EXPECT_EQ(get_total(result, Metric::Flush).completed_count, 3U);
}

TEST_F(BenchmarkTest, FillWritesEveryByteOnce) {
  select_fill();
  options.connection_count = 3;
  const BenchResult result = run_workload().value();
  EXPECT_EQ(get_total(result, Metric::Write).completed_bytes, kExportBytes);
  EXPECT_EQ(result.verification.checked_bytes, kExportBytes);
  EXPECT_EQ(result.verification.mismatched_sector_count, 0U);
}

TEST_F(BenchmarkTest, FillsOnlyTheRegionAtTheOffset) {
  select_fill();
  options.connection_count = 2;
  options.region_offset = kMiB;
  options.region_size = 2 * kMiB;
  EXPECT_EQ(run_workload().value().verification.checked_bytes, 2 * kMiB);
  options.fill = false;
  options.read_percent = 100;
  options.expect_filled = true;
  options.region_offset = 0;
  options.byte_count = options.region_size = 4 * kMiB;
  EXPECT_EQ(run_workload().value().verification.mismatched_sector_count, 2 * kMiB / kSectorBytes);
  options.region_offset = 9 * kMiB;
  EXPECT_THAT(get_error_message(), HasSubstr("--offset"));
}

TEST_F(BenchmarkTest, DetectsOneDroppedOverwrite) {
  select_fill();
  options.sizes = {4096};
  ASSERT_TRUE(run_workload());
  server.access_device([](MemoryDevice& device) {
    device.drop_write = [](uint64_t offset) { return offset == 40960; };
  });
  const VerificationResult verification = run_workload().value().verification;
  EXPECT_EQ(verification.mismatched_sector_count, 8U);
  EXPECT_EQ(verification.first_mismatch, "offset=40960: stale data of an earlier run");
}

TEST_F(BenchmarkTest, DetectsOneFlippedBitInFilledData) {
  select_fill();
  ASSERT_TRUE(run_workload());
  server.access_device([](MemoryDevice& device) { device.bytes[5000] ^= 1U; });
  options.fill = false;
  options.byte_count = kExportBytes;
  options.read_percent = 100;
  options.expect_filled = true;
  const VerificationResult verification = run_workload().value().verification;
  EXPECT_EQ(verification.mismatched_sector_count, 1U);
  EXPECT_THAT(verification.first_mismatch, HasSubstr("offset=4608"));
}

TEST_F(BenchmarkTest, SendsExactlyOneFlushPerIntervalAndAFinalOne) {
  options.sizes = {4096};
  options.byte_count = 1003 * 4096;
  options.flush_interval = 8;
  const BenchResult result = run_workload().value();
  const auto operations =
      server.access_device([](MemoryDevice& device) { return device.admitted_operations; });
  EXPECT_EQ(operations.size(), 1003U + 126U);
  EXPECT_EQ(std::ranges::count(operations, "flush"), 126);
  EXPECT_EQ(operations.back(), "flush");
  EXPECT_EQ(get_total(result, Metric::WriteFlush).completed_count, 1000U);
}

// A closed loop of depth 1 would show the stall in one sample.
TEST_F(BenchmarkTest, OpenLoopChargesAStallToEveryRequestScheduledDuringIt) {
  options.rate = 1000;
  options.duration = 100ms;
  options.depth = 1;
  server.access_device([](MemoryDevice& device) { device.holds_writes = true; });
  const std::jthread releaser([this] {
    while (server.access_device([](MemoryDevice& device) { return device.started_write_count; }) ==
           0) {
      std::this_thread::sleep_for(1ms);
    }
    std::this_thread::sleep_for(300ms);
    server.access_device([](MemoryDevice& device) { device.release_operations(); });
  });
  const MetricSummary writes = get_total(run_workload().value(), Metric::Write);
  EXPECT_EQ(writes.completed_count, 100U);
  EXPECT_GE(writes.latency.get_percentile(1), 200ms);
}

TEST_F(BenchmarkTest, OpenLoopNeverSendsEarly) {
  options.rate = 200;
  options.duration = 200ms;
  options.connection_count = 2;
  const BenchResult result = run_workload().value();
  EXPECT_EQ(get_total(result, Metric::Write).completed_count, 40U);
  EXPECT_GE(result.elapsed_time, 195ms);
}

TEST_F(BenchmarkTest, SyncCommandIsTimedAndMustSucceed) {
  options.sync_command = "sleep 0.2";
  const BenchResult result = run_workload().value();
  EXPECT_GE(result.sync_command_time, 200ms);
  EXPECT_GT(result.elapsed_time, result.sync_command_time);
  options.sync_command = "exit 3";
  EXPECT_THAT(get_error_message(), HasSubstr("exit_status=3"));
}

TEST_F(BenchmarkTest, FailsOnErrorRepliesAndOnTimeout) {
  server.access_device(
      [](MemoryDevice& device) { device.result = make_error(ErrorCode::Io, "injected"); });
  EXPECT_THAT(get_error_message(), HasSubstr("request failed"));
  server.access_device([](MemoryDevice& device) { device.holds_writes = true; });
  options.timeout = 1s;
  EXPECT_THAT(get_error_message(), HasSubstr("--timeout"));
}

TEST_F(BenchmarkTest, RejectsInvalidWorkloadsBeforeWriting) {
  const BenchOptions valid = options;
  const std::vector<std::pair<std::function<void()>, std::string>> cases{
      {[this] { options.sizes = {1000}; }, "--sizes"},
      {[this] { options.sizes = {16 * kMiB}; }, "too small"},
      {[this] { options.alignment = 100; }, "--alignment"},
      {[this] { options.region_size = kGiB; }, "exceeds the export size"},
      {[this] { options.read_percent = options.discard_percent = 60; }, "more than 100"},
      {[this] { options.uri = server.get_uri("other"); }, "unknown export name"},
      {[this] { options.uri += ".missing"; }, "No such file"},
      {[this] { options.connection_count = 4; }, "max_connections=3"},
  };
  for (const auto& [change_options, message] : cases) {
    options = valid;
    change_options();
    EXPECT_THAT(get_error_message(), HasSubstr(message));
  }
  EXPECT_EQ(server.access_device([](MemoryDevice& device) { return device.started_write_count; }),
            0U);
}

}  // namespace
}  // namespace firn::bench
