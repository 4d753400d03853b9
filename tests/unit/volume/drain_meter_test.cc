#include "volume/log/drain_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace firn {
namespace {

// Drains `entry_count` entries of 10 ms each at 10 MB/s. Returns the limit for a backlog of 5 MB,
// the target, after `idle_time`.
double get_limit_after_idle_time(Duration idle_time, int entry_count = 20) {
  DrainMeter meter;
  TimePoint now = TimePoint() + 1h;
  meter.start_draining(now);
  const DrainMeter::Reading start = meter.get_reading();
  for (int count = 0; count < entry_count; ++count) {
    now += 10ms;
    meter.record_stored_entry(start, 100'000, now);
  }
  meter.start_draining(now + idle_time);
  return meter.get_write_rate_limit(meter.get_reading(), 5'000'000, now + idle_time);
}

TEST(DrainMeterTest, KeepsItsRateBrieflyAfterTheLogHasEmptied) {
  EXPECT_NEAR(get_limit_after_idle_time(400ms), 10e6, 1);
  EXPECT_TRUE(std::isinf(get_limit_after_idle_time(600ms)));
}

TEST(DrainMeterTest, KeepsNoRateOfAShortBacklog) {
  EXPECT_TRUE(std::isinf(get_limit_after_idle_time(10ms, /*entry_count=*/6)));
}

// Drains `entry_count` entries of 10 ms each at 20 MB/s. Returns the limit for a backlog of 5 MB
// after `wait_time` without a stored entry.
double get_limit_after_wait_time(Duration wait_time, int entry_count) {
  DrainMeter meter;
  TimePoint now = TimePoint() + 1h;
  meter.start_draining(now);
  const DrainMeter::Reading start = meter.get_reading();
  for (int count = 0; count < entry_count; ++count) {
    now += 10ms;
    meter.record_stored_entry(start, 200'000, now);
  }
  return meter.get_write_rate_limit(start, 5'000'000, now + wait_time);
}

TEST(DrainMeterTest, MeasuresABacklogBeforeItsNextEntryIsStored) {
  EXPECT_TRUE(std::isinf(get_limit_after_wait_time(19ms, /*entry_count=*/2)));
  EXPECT_NEAR(get_limit_after_wait_time(20ms, /*entry_count=*/2), 10e6, 1);
  EXPECT_NEAR(get_limit_after_wait_time(1s, /*entry_count=*/2), 10e6, 1);
}

TEST(DrainMeterTest, DoesNotMeasureAStallWithoutABacklog) {
  EXPECT_TRUE(std::isinf(get_limit_after_wait_time(1s, /*entry_count=*/1)));
}

}  // namespace
}  // namespace firn
