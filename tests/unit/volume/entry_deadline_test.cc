#include "volume/log/entry_deadline.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace firn {
namespace {

struct Deadlines {
  Duration delay_min = Duration::max();
  Duration delay_max{};
  std::set<TimePoint> times;
};

// Of entries that open during 160 ms.
Deadlines compute_deadlines(Duration entry_delay, double write_rate, bool is_awaited) {
  Deadlines deadlines;
  for (TimePoint time{1h}; time < TimePoint(1h + 160ms); time += 10us) {
    const TimePoint deadline = compute_entry_deadline(time, entry_delay, write_rate, is_awaited);
    deadlines.delay_min = std::min(deadlines.delay_min, deadline - time);
    deadlines.delay_max = std::max(deadlines.delay_max, deadline - time);
    deadlines.times.insert(deadline);
  }
  return deadlines;
}

TEST(EntryDeadlineTest, LightVolumesShareOneDeadlinePerDelay) {
  const Deadlines deadlines = compute_deadlines(16ms, 300e3, false);
  EXPECT_GE(deadlines.delay_min, 1ms) << "a flush must find the entry of its write open";
  EXPECT_EQ(deadlines.delay_max, 17ms);
  EXPECT_EQ(deadlines.times.size(), 11);
}

TEST(EntryDeadlineTest, OtherVolumesUseMostOfTheDelayInFourPhases) {
  const Deadlines deadlines = compute_deadlines(16ms, 50e6, false);
  EXPECT_GE(deadlines.delay_min, 13ms);
  EXPECT_EQ(deadlines.delay_max, 17ms);
  EXPECT_EQ(deadlines.times.size(), 41);
}

TEST(EntryDeadlineTest, AwaitedEntriesAreSentSooner) {
  EXPECT_EQ(compute_deadlines(16ms, 50e6, true).delay_max, 1ms);
  const Deadlines deadlines = compute_deadlines(16ms, 300e3, true);
  EXPECT_GE(deadlines.delay_min, 1ms);
  EXPECT_EQ(deadlines.delay_max, 5ms);
}

TEST(EntryDeadlineTest, AcceptsADelayOfZero) {
  EXPECT_EQ(compute_deadlines(0ms, 0, false).delay_max, 0ms);
}

}  // namespace
}  // namespace firn
