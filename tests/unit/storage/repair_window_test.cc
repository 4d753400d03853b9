#include "storage/repair_window.h"

#include <gtest/gtest.h>

#include "simulation/sim/world.h"

namespace firn::storage {
namespace {

constexpr size_t kReaderCount = 16;

// Reads of 1 MiB pass one link in order, and their round trips overlap. All times are simulated.
class RepairWindowTest : public testing::Test {
 protected:
  Task<bool> read_from_link() {
    const TimePoint now = process_.get_time();
    queue_delay_max_ = std::max(queue_delay_max_, link_idle_time_ - now);
    link_idle_time_ = std::max(link_idle_time_, now) + transfer_time_;
    co_await process_.sleep_until(link_idle_time_ + round_trip_time_);
    ++read_count_;
    co_return true;
  }

  Task<bool> fail_after(Duration delay) {
    co_await process_.sleep_for(delay);
    co_return false;
  }

  Task<> read_continually() {
    while (true) {
      if (has_appends_) {
        window_.record_append();
      }
      Task<> read = window_.run_read(kMiB, read_from_link());
      co_await read;
    }
  }

  // Returns the fraction of the second of two seconds in which the link was busy.
  double measure_utilization() {
    TaskScope readers;
    for (size_t index = 0; index < kReaderCount; ++index) {
      readers.spawn(read_continually());
    }
    world_.run_for(1s);
    read_count_ = 0;
    world_.run_for(1s);
    return to_seconds(transfer_time_ * read_count_);
  }

  sim::World world_{1};
  sim::Process& process_ = world_.add_process("server");
  RepairWindow window_{process_};
  Duration transfer_time_ = 3ms;
  Duration round_trip_time_ = 20ms;
  TimePoint link_idle_time_ = process_.get_time();
  Duration queue_delay_max_{};
  int64_t read_count_ = 0;
  bool has_appends_ = true;
};

TEST_F(RepairWindowTest, FillsAFastLinkWithALongRoundTrip) {
  EXPECT_GT(measure_utilization(), 0.95);
}

TEST_F(RepairWindowTest, QueuesAtMostOneReadOnASlowLink) {
  transfer_time_ = 30ms;
  round_trip_time_ = 2ms;
  EXPECT_GT(measure_utilization(), 0.9);
  EXPECT_LE(queue_delay_max_, transfer_time_);
}

TEST_F(RepairWindowTest, LimitsNothingWithoutAppends) {
  has_appends_ = false;
  measure_utilization();
  EXPECT_GE(queue_delay_max_, (kReaderCount - 1) * transfer_time_);
}

TEST_F(RepairWindowTest, StalledReadDoesNotBlockOtherReads) {
  TaskScope stalled;
  stalled.spawn(window_.run_read(kMiB, fail_after(10s)));
  EXPECT_GT(measure_utilization(), 0.95);
}

TEST_F(RepairWindowTest, FailedReadDoesNotLowerTheLeastLatency) {
  world_.run(window_.run_read(kMiB, fail_after(1ms)));
  EXPECT_GT(measure_utilization(), 0.95);
}

TEST_F(RepairWindowTest, ForgetsTheLeastLatencyAfterAnIdlePeriod) {
  round_trip_time_ = 1ms;
  EXPECT_GT(measure_utilization(), 0.95);
  world_.run_for(11s);
  round_trip_time_ = 20ms;
  EXPECT_GT(measure_utilization(), 0.95);
}

}  // namespace
}  // namespace firn::storage
