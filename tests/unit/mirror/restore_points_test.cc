#include "mirror/restore_points.h"

#include <gmock/gmock.h>

#include "metadata/mirror_records.h"

namespace firn {
namespace {

constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kDaySeconds = 24 * kHourSeconds;

// Applies the schedule after a transfer at each multiple of `step_seconds` in the range.
void run_schedule(const std::vector<RestoreRule>& rules, std::set<uint64_t>& times, uint64_t begin,
                  uint64_t end, uint64_t step_seconds) {
  for (uint64_t time = begin; time < end; time += step_seconds) {
    if (is_restore_point_due(rules, times, time)) {
      times.insert(time);
      times = select_kept_restore_points(rules, times, time);
    }
  }
}

TEST(RestorePointsTest, KeepsHourlyAndDailyPointsAtAnyTransferRate) {
  const std::vector<RestoreRule> rules = parse_restore_schedule(kRestoreScheduleDefault).value();
  std::set<uint64_t> expected_times;
  for (uint64_t day = 6; day < 20; ++day) {
    expected_times.insert(day * kDaySeconds);
  }
  for (uint64_t hour = 0; hour < 24; ++hour) {
    expected_times.insert((19 * kDaySeconds) + (hour * kHourSeconds));
  }
  for (const uint64_t step_seconds : {uint64_t{5}, kHourSeconds}) {
    std::set<uint64_t> times;
    run_schedule(rules, times, 0, 20 * kDaySeconds, step_seconds);
    EXPECT_EQ(times, expected_times) << step_seconds;
  }
}

TEST(RestorePointsTest, OutageExpiresNoPoint) {
  const std::vector<RestoreRule> rules{{kHourSeconds, 3}};
  std::set<uint64_t> times{0, kHourSeconds, 2 * kHourSeconds};
  run_schedule(rules, times, 100 * kDaySeconds, (100 * kDaySeconds) + 60, 5);
  EXPECT_THAT(times, testing::ElementsAre(kHourSeconds, 2 * kHourSeconds, 100 * kDaySeconds));
}

TEST(RestorePointsTest, FuturePointsDisplaceNoOthers) {
  const std::vector<RestoreRule> rules{{kHourSeconds, 2}};
  const uint64_t future = 365 * kDaySeconds;
  std::set<uint64_t> times{future, future + kHourSeconds};
  run_schedule(rules, times, 0, 5 * kHourSeconds, 5);
  EXPECT_THAT(times, testing::ElementsAre(3 * kHourSeconds, 4 * kHourSeconds, future,
                                          future + kHourSeconds));
}

TEST(RestorePointsTest, RefusesInvalidSchedules) {
  EXPECT_TRUE(parse_restore_schedule("none").value().empty());
  for (const char* text :
       {"", "1h", "1h:0", "0:5", "10ms:5", "1h:24,", "1h:2:3", "1h:300,1d:300"}) {
    EXPECT_TRUE(has_error_code(parse_restore_schedule(text), ErrorCode::InvalidArgument)) << text;
  }
}

TEST(RestorePointsTest, RecognizesOnlyItsOwnNames) {
  EXPECT_EQ(make_restore_point_name(1'799'554'620), "restore-20270110T041700Z");
  EXPECT_EQ(parse_restore_point_name("restore-20270110T041700Z"), 1'799'554'620);
  for (const char* name : {"restore-", "restore-20270110T041700Z-old", "diverged-20270110T041700Z",
                           "restore-20270132T041700Z", "infinite-future"}) {
    EXPECT_EQ(parse_restore_point_name(name), std::nullopt) << name;
  }
}

TEST(MirrorSnapshotNameTest, SortsBySequenceAndIsNoUserName) {
  const std::string name = make_mirror_snapshot_name(16, 7);
  EXPECT_LT(make_mirror_snapshot_name(15, UINT64_MAX), name);
  EXPECT_EQ(get_mirror_snapshot_sequence(name), 16);
  EXPECT_EQ(get_mirror_snapshot_id(name), 7);
  EXPECT_FALSE(validate_name("snapshot", name));
  for (const std::string& other : {std::string(), std::string(".mirror-1-2"), name + "x",
                                   name.substr(1), make_restore_point_name(0)}) {
    EXPECT_FALSE(is_mirror_snapshot_name(other)) << other;
  }
}

}  // namespace
}  // namespace firn
