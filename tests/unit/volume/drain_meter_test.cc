#include "volume/log/drain_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace firn {
namespace {

// Drains a backlog at 10 MB/s. Returns the limit for a backlog of 5 MB, the target, after
// `idle_time`.
double get_limit_after_idle_time(Duration idle_time) {
  DrainMeter meter;
  TimePoint now = TimePoint() + 1h;
  meter.start_draining(now);
  const DrainMeter::Reading start = meter.get_reading();
  for (int count = 0; count < 20; ++count) {
    now += 10ms;
    meter.record_stored_entry(start, 100'000, now);
  }
  meter.start_draining(now + idle_time);
  return meter.get_write_rate_limit(meter.get_reading(), 5'000'000);
}

TEST(DrainMeterTest, KeepsItsRateBrieflyAfterTheLogHasEmptied) {
  EXPECT_NEAR(get_limit_after_idle_time(400ms), 10e6, 1);
  EXPECT_TRUE(std::isinf(get_limit_after_idle_time(600ms)));
}

}  // namespace
}  // namespace firn
