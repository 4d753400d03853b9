#include "storage/disk_scheduler.h"

#include <gtest/gtest.h>

#include <cmath>

#include "runtime/concurrency.h"
#include "simulation/sim/world.h"

namespace firn::storage {
namespace {

constexpr uint64_t kWindowBytes = 512 * kKiB;
constexpr Duration kAccessTime = 80us;

// Transfers 2 bytes per nanosecond in arrival order. Access times overlap.
class BandwidthLimitedFile final : public DiskFile {
 public:
  explicit BandwidthLimitedFile(Clock& clock) : clock_(clock) {}
  uint64_t get_size() const override { return kGiB; }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    return write(offset, std::move(destination));
  }
  Task<Result<void>> write(uint64_t offset, Buffer source) override {
    transfer_end_time_ =
        std::max(transfer_end_time_, clock_.get_time()) + Duration(source.size() / 2);
    transfers.emplace_back(offset, source.size());
    co_await clock_.sleep_until(transfer_end_time_ + kAccessTime);
    if (offset == failing_offset) {
      co_return make_error(ErrorCode::Io, "injected error");
    }
    co_return Result<void>();
  }
  Task<Result<void>> sync() override { co_return Result<void>(); }
  Task<Result<void>> discard(uint64_t /*offset*/, uint64_t /*size*/) override {
    co_return Result<void>();
  }

  std::vector<std::pair<uint64_t, uint64_t>> transfers;  // Offset and size.
  uint64_t failing_offset = UINT64_MAX;

 private:
  Clock& clock_;
  TimePoint transfer_end_time_;
};

struct LoadResult {
  uint64_t bytes = 0;
  Duration latency_max{};
};

// All times are simulated.
class DiskSchedulerTest : public testing::Test {
 protected:
  Task<> run_load(IoSource source, size_t size, Duration pause, LoadResult& result) {
    while (true) {
      const TimePoint start_time = process_.get_time();
      const Result<void> written = co_await scheduler_->write(source, 0, bytes_.slice(0, size));
      EXPECT_TRUE(written);
      result.bytes += size;
      result.latency_max = std::max(result.latency_max, process_.get_time() - start_time);
      if (pause > 0ns) {
        co_await process_.sleep_for(pause);
      }
    }
  }

  LoadResult& start_load(IoSource source, size_t size, size_t depth, Duration pause = 0ns) {
    LoadResult& result = results_.emplace_back();
    for (size_t count = 0; count < depth; ++count) {
      loads_.spawn(run_load(source, size, pause, result));
    }
    return result;
  }

  // Measures one second, after the queues have reached their steady state.
  void measure_loads() {
    world_.run_for(100ms);
    std::ranges::fill(results_, LoadResult());
    world_.run_for(1s);
  }

  static double get_ratio(const LoadResult& first, const LoadResult& second) {
    return static_cast<double>(first.bytes) / static_cast<double>(second.bytes);
  }

  sim::World world_{1};
  sim::Process& process_ = world_.add_process("server");
  std::unique_ptr<BandwidthLimitedFile> owned_file_ =
      std::make_unique<BandwidthLimitedFile>(process_);
  BandwidthLimitedFile& file_ = *owned_file_;
  MonitoredFile monitored_file_{process_, std::move(owned_file_)};
  std::optional<DiskScheduler> scheduler_{std::in_place, process_, monitored_file_, kWindowBytes};
  Buffer bytes_ = Buffer::allocate_aligned(kMiB);
  std::deque<LoadResult> results_;
  TaskScope loads_;
};

TEST_F(DiskSchedulerTest, SoleVolumeSaturatesDeviceWithoutSplitting) {
  const LoadResult& load = start_load({1}, kMiB, 16);
  measure_loads();
  EXPECT_GT(load.bytes, 1'990'000'000);
  EXPECT_EQ(file_.transfers.back().second, kMiB);
}

TEST_F(DiskSchedulerTest, QuietVolumeWaitsForAtMostOneWindow) {
  const LoadResult& busy = start_load({1}, kMiB, 16);
  const LoadResult& quiet = start_load({2}, 16 * kKiB, 1, 5ms);
  measure_loads();
  EXPECT_LE(quiet.latency_max, kAccessTime + Duration((kWindowBytes + 16 * kKiB) / 2));
  EXPECT_GT(busy.bytes, 1'900'000'000);
}

TEST_F(DiskSchedulerTest, QuietVolumeWaitsForAtMostOneWindowOfItsOwnCleaning) {
  const LoadResult& cleaning = start_load({1, IoClass::Cleaning}, kMiB, 16);
  const LoadResult& quiet = start_load({1}, 16 * kKiB, 1, 5ms);
  measure_loads();
  EXPECT_LE(quiet.latency_max, kAccessTime + Duration((kWindowBytes + 16 * kKiB) / 2));
  EXPECT_GT(cleaning.bytes, 1'900'000'000);
}

TEST_F(DiskSchedulerTest, ASmallReadPassesTheQueuedWritesOfItsVolume) {
  start_load({1}, kMiB, 16);
  start_load({2}, kMiB, 16);
  world_.run_for(100ms);
  const TimePoint start_time = process_.get_time();
  EXPECT_TRUE(world_.run(scheduler_->read({1}, 0, bytes_.slice(0, 16 * kKiB))));
  EXPECT_LE(process_.get_time() - start_time,
            kAccessTime + Duration((kWindowBytes + 16 * kKiB) / 2));
}

TEST_F(DiskSchedulerTest, QuietVolumeWaitsForWholeBacklogWithoutWindow) {
  scheduler_.emplace(process_, monitored_file_, 0);
  start_load({1}, kMiB, 16);
  const LoadResult& quiet = start_load({2}, 16 * kKiB, 1, 5ms);
  measure_loads();
  EXPECT_GE(quiet.latency_max, Duration(15 * kMiB / 2));
}

TEST_F(DiskSchedulerTest, BusyVolumesGetEqualBytesAtAnyDepthAndSize) {
  const LoadResult& large = start_load({1}, kMiB, 32);
  const LoadResult& small = start_load({2}, 32 * kKiB, 64);
  measure_loads();
  EXPECT_NEAR(get_ratio(large, small), 1, 0.05);
}

TEST_F(DiskSchedulerTest, BackgroundClassesGetAQuarterShare) {
  const LoadResult& foreground = start_load({1}, kMiB, 16);
  const LoadResult& cleaning = start_load({1, IoClass::Cleaning}, kMiB, 16);
  const LoadResult& first_repair = start_load({1, IoClass::Repair}, kMiB, 16);
  const LoadResult& second_repair = start_load({2, IoClass::Repair}, kMiB, 16);
  measure_loads();
  EXPECT_NEAR(get_ratio(cleaning, foreground), 0.25, 0.02);
  EXPECT_NEAR(get_ratio(first_repair, foreground) + get_ratio(second_repair, foreground), 0.25,
              0.02);
}

TEST_F(DiskSchedulerTest, CleaningGetsAFullShareWhileSpaceIsShort) {
  scheduler_->set_space_shortage(true);
  const LoadResult& foreground = start_load({1}, kMiB, 16);
  const LoadResult& cleaning = start_load({1, IoClass::Cleaning}, kMiB, 16);
  const LoadResult& repair = start_load({1, IoClass::Repair}, kMiB, 16);
  measure_loads();
  EXPECT_NEAR(get_ratio(cleaning, foreground), 1, 0.05);
  EXPECT_NEAR(get_ratio(repair, foreground), 0.25, 0.02);
}

TEST_F(DiskSchedulerTest, RepairDoesNotSplitTheWritesOfASoleVolumeThatCleans) {
  start_load({1, IoClass::Cleaning}, kMiB, 2);
  start_load({1}, kMiB, 4);
  start_load({2, IoClass::Repair}, kMiB, 1);
  measure_loads();
  EXPECT_GE(scheduler_->get_piece_bytes(IoClass::Foreground), kMiB);
  start_load({3}, kMiB, 4);
  measure_loads();
  EXPECT_LT(scheduler_->get_piece_bytes(IoClass::Foreground), kMiB);
}

TEST_F(DiskSchedulerTest, ManySmallVolumesDoNotStarveQueue) {
  const LoadResult& repair = start_load({0, IoClass::Repair}, kMiB, 4);
  for (VolumeId volume_id = 1; volume_id <= 100; ++volume_id) {
    start_load({volume_id}, 16 * kKiB, 1);
  }
  measure_loads();
  EXPECT_GT(repair.bytes, 0);
  EXPECT_LE(repair.bytes, 200'000'000);
  for (const LoadResult& result : results_) {
    EXPECT_GE(result.bytes, 10'000'000);  // Half of an equal share.
  }
}

TEST_F(DiskSchedulerTest, OverdueCreditedOperationsGetSevenEighthsOfTheBytes) {
  const LoadResult& credited = start_load({.volume_id = 1, .is_credited = true}, kMiB, 500);
  const LoadResult& large = start_load({2}, 256 * kKiB, 4);
  const LoadResult& small = start_load({3}, 128 * kKiB, 1);
  world_.run_for(200ms);
  measure_loads();
  EXPECT_NEAR(get_ratio(large, credited) + get_ratio(small, credited), 1.0 / 7, 0.02);
}

TEST_F(DiskSchedulerTest, AnOverdueCreditedWritePassesTheQueuedReadsOfItsVolume) {
  const auto read_range = [&](size_t /*index*/) {
    return scheduler_->read({.volume_id = 1}, 0, bytes_.slice(0, kMiB));
  };
  const auto read_ranges = [&]() -> Task<> { co_await run_in_parallel(4000, 4000, read_range); };
  TaskScope reads;
  reads.spawn(read_ranges());
  world_.run_for(1ms);
  const TimePoint start_time = process_.get_time();
  ASSERT_TRUE(world_.run(
      scheduler_->write({.volume_id = 1, .is_credited = true}, 0, bytes_.slice(0, 16 * kKiB))));
  // The reads take 2.1 s.
  EXPECT_LT(to_seconds(process_.get_time() - start_time), 0.25);
}

TEST_F(DiskSchedulerTest, AVolumeDoesNotStarveAfterItsCreditedOperationsHadPriority) {
  const LoadResult& other = start_load({2}, 256 * kKiB, 4);
  const auto write_credited = [&](size_t /*index*/) {
    return scheduler_->write({.volume_id = 1, .is_credited = true}, 0, bytes_.slice(0, kMiB));
  };
  ASSERT_TRUE(world_.run(run_in_parallel(2000, 2000, write_credited)));
  const LoadResult& uncredited = start_load({1}, 256 * kKiB, 4);
  measure_loads();
  EXPECT_NEAR(get_ratio(uncredited, other), 1, 0.02);
}

TEST_F(DiskSchedulerTest, RecoveriesGetHalfOfTheDeviceBesideManyVolumes) {
  for (VolumeId volume_id = 2; volume_id < 50; ++volume_id) {
    start_load({volume_id}, kMiB, 2);
  }
  const LoadResult& listing = start_load({1, IoClass::Recovery}, kMiB, 2);
  measure_loads();
  EXPECT_NEAR(static_cast<double>(listing.bytes), 1e9, 1e8);
}

TEST_F(DiskSchedulerTest, RepairsGetATenthOfTheDeviceBesideManyVolumes) {
  for (VolumeId volume_id = 2; volume_id < 50; ++volume_id) {
    start_load({volume_id}, kMiB, 2);
  }
  const LoadResult& repair = start_load({1, IoClass::Repair}, kMiB, 2);
  measure_loads();
  EXPECT_NEAR(static_cast<double>(repair.bytes), 2e8, 2e7);
}

TEST_F(DiskSchedulerTest, RecoveringVolumeHasPriorityUntilItsRecoveryEnds) {
  for (VolumeId volume_id = 2; volume_id < 50; ++volume_id) {
    start_load({volume_id}, kMiB, 2);
  }
  const LoadResult& load = start_load({1}, kMiB, 2);
  scheduler_->begin_recovery(1);
  measure_loads();
  EXPECT_GT(load.bytes, 900'000'000);
  scheduler_->end_recovery(1);
  measure_loads();
  EXPECT_LT(load.bytes, 100'000'000);
}

TEST_F(DiskSchedulerTest, CancelledOperationsReleaseTheirWindow) {
  start_load({1}, kMiB, 16);
  start_load({2}, 16 * kKiB, 64);
  measure_loads();
  loads_.cancel();
  const LoadResult& load = start_load({1}, kMiB, 16);
  measure_loads();
  EXPECT_GT(load.bytes, 1'900'000'000);
}

TEST_F(DiskSchedulerTest, SplitWriteCoversItsRangeAndReportsAFailedPiece) {
  constexpr uint64_t kPieceBytes = kWindowBytes / 2;
  ASSERT_TRUE(world_.run(scheduler_->write({2}, 0, bytes_.slice(0, 4096))));
  file_.transfers.clear();
  file_.failing_offset = 4096 + kPieceBytes;
  const Buffer bytes = bytes_.slice(0, 2 * kPieceBytes + 8192);
  EXPECT_TRUE(has_error_code(world_.run(scheduler_->write({1}, 4096, bytes)), ErrorCode::Io));
  const std::vector<std::pair<uint64_t, uint64_t>> expected{
      {4096, kPieceBytes}, {4096 + kPieceBytes, kPieceBytes}, {4096 + 2 * kPieceBytes, 8192}};
  EXPECT_EQ(file_.transfers, expected);
}

TEST(DeviceQueueLimitTest, FollowsTheBandwidthButDoesNotThrottleAHighLatency) {
  DeviceQueueLimit limit;
  const auto saturate_device = [&](double bytes_per_second) {
    for (int count = 0; count < 10; ++count) {
      const uint64_t queued_bytes = limit.get_limit_bytes(0ns);
      limit.record_operation(
          queued_bytes,
          Duration(std::llround(1e9 * static_cast<double>(queued_bytes) / bytes_per_second)));
    }
    return static_cast<double>(limit.get_limit_bytes(0ns));
  };
  EXPECT_NEAR(saturate_device(2e9), 20e6, 1e3);
  EXPECT_NEAR(saturate_device(30e6), 300e3, 1e3);
  EXPECT_EQ(saturate_device(5e6), 128 * kKiB);
  EXPECT_GE(limit.get_limit_bytes(50ms), 8 * kMiB);
  limit.record_operation(128 * kKiB, 300ms);
  EXPECT_GE(limit.get_limit_bytes(0ns), 8 * kMiB);
}

}  // namespace
}  // namespace firn::storage
