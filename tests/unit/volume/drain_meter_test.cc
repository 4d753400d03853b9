#include "volume/log/drain_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace firn {
namespace {

class DrainMeterTest : public testing::Test {
 protected:
  // Stores one entry every 10 ms for 2 s.
  void drain_at_rate(double bytes_per_second, Duration latency) {
    meter_.start_draining(now_);
    for (int count = 0; count < 200; ++count) {
      now_ += 10ms;
      meter_.record_stored_entry(static_cast<uint64_t>(bytes_per_second / 100), latency, now_);
    }
  }
  double get_limit(const DrainMeter::Sharing& sharing, uint64_t backlog_bytes) const {
    return meter_.get_write_rate_limit(sharing, backlog_bytes,
                                       meter_.get_queue_latency(true, now_));
  }

  DrainMeter meter_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(DrainMeterTest, KeepsTheDrainRateAtTheTargetBacklog) {
  drain_at_rate(10e6, 300ms);
  EXPECT_NEAR(meter_.get_write_rate(), 10e6, 1);
  EXPECT_NEAR(get_limit({}, 3'000'000), 10e6, 1);
  EXPECT_NEAR(get_limit({}, 1'500'000), 15e6, 1);
  EXPECT_NEAR(get_limit({}, 100'000'000), 6e6, 1);
}

TEST_F(DrainMeterTest, MovesToTheMeanRateOfTheDisksWriters) {
  drain_at_rate(10e6, 300ms);
  EXPECT_NEAR(get_limit({.mean_write_rate = 8e6}, 3'000'000), 8e6, 1);
  EXPECT_NEAR(get_limit({.mean_write_rate = 20e6}, 3'000'000), 20e6, 1);
  EXPECT_NEAR(get_limit({.mean_write_rate = 20e6, .link_share_bytes = 7'500'000}, 3'000'000), 10e6,
              1);
}

TEST_F(DrainMeterTest, KeepsItsRateBrieflyAfterTheLogHasEmptied) {
  drain_at_rate(10e6, 300ms);
  EXPECT_EQ(meter_.get_queue_latency(false, now_ + 900ms), 300ms);
  EXPECT_EQ(meter_.get_queue_latency(false, now_ + 1100ms), 0ns);
}

TEST_F(DrainMeterTest, DoesNotPaceAShortBacklog) {
  drain_at_rate(10e6, 60ms);
  EXPECT_GT(get_limit({}, 600'000), 100e6);
}

TEST_F(DrainMeterTest, DoesNotPaceForTheLatencyOfADevice) {
  drain_at_rate(10e6, 1s);
  EXPECT_TRUE(std::isinf(get_limit({.device_latency = 300ms}, 10'000'000)));
}

TEST_F(DrainMeterTest, DoesNotPaceForOneDelayedEntry) {
  drain_at_rate(10e6, 50ms);
  meter_.record_stored_entry(100'000, 900ms, now_);
  EXPECT_GT(get_limit({}, 500'000), 15e6);
}

TEST_F(DrainMeterTest, PacesABacklogBeforeItsFirstEntryIsStored) {
  meter_.start_draining(now_);
  EXPECT_EQ(meter_.get_queue_latency(true, now_ + 9ms), 0ns);
  now_ += 20ms;
  EXPECT_NEAR(get_limit({.link_share_bytes = 750'000}, 600'000), 0.6e6, 1);
}

TEST_F(DrainMeterTest, DoesNotMeasureAStallWithoutABacklog) {
  drain_at_rate(1e9, 1ms);
  now_ += 500ms;
  EXPECT_EQ(meter_.get_queue_latency(true, now_), 0ns);
  meter_.record_stored_entry(1'000'000, 500ms, now_);
  EXPECT_GT(meter_.get_write_rate(), 0.85e9);
}

TEST_F(DrainMeterTest, StopsPacingALightWriterAtTheFirstFastEntryAfterAStall) {
  meter_.start_draining(now_);
  now_ += 500ms;
  meter_.record_stored_entry(200'000, 500ms, now_);
  meter_.start_draining(now_ + 10ms);
  now_ += 11ms;
  meter_.record_stored_entry(200'000, 1ms, now_);
  EXPECT_EQ(meter_.get_queue_latency(false, now_), 0ns);
}

TEST_F(DrainMeterTest, KeepsThePeakLatencyAfterAFastEntryWithinABacklog) {
  drain_at_rate(10e6, 300ms);
  meter_.record_stored_entry(100'000, 1ms, now_);
  EXPECT_EQ(meter_.get_queue_latency(true, now_), 300ms);
}

}  // namespace
}  // namespace firn
