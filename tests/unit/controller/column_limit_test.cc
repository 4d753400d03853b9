// N1176. Five disks hold at most 48 columns each, and each volume puts three on every disk.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class ColumnLimitTest : public ClusterFixture {
 protected:
  ColumnLimitTest() {
    disk_bytes_ = 48 * kMiB;
    start_cluster(5, 1);
  }

  void create_volumes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(create_volume(fmt::format("volume{}", volume_count_++)));
    }
  }

  uint64_t sum_versions() {
    uint64_t sum = 0;
    for (const VolumeReport& volume : get_health().volumes) {
      for (const ColumnMembership& column : volume.record.columns) {
        sum += column.version;
      }
    }
    return sum;
  }

  void expect_constant_memberships() {
    const uint64_t version_sum = sum_versions();
    world_.run_for(2min);
    EXPECT_EQ(sum_versions(), version_sum);
  }

  size_t volume_count_ = 0;
};

TEST_F(ColumnLimitTest, StatusReportsThatARebuildWouldNotFit) {
  create_volumes(12);
  EXPECT_THAT(get_problem_codes(), IsEmpty());
  EXPECT_TRUE(check_drain(get_health(), {get_disk_id(0)}));
  create_volumes(1);
  EXPECT_THAT(get_problem_codes(), ElementsAre("no_rebuild_space"));
  EXPECT_LT(get_health().space.worst_loss->headroom_bytes, 0);
  EXPECT_TRUE(has_error_code(check_drain(get_health(), {get_disk_id(0)}), ErrorCode::NoSpace));
}

TEST_F(ColumnLimitTest, RepairWaitsUntilVolumesAreDeleted) {
  create_volumes(15);
  get_disk(0).get_conditions().write_error_probability = 1;
  world_.run_for(2min);
  EXPECT_THAT(get_problem_codes(), Contains("column_waits_for_space"));
  expect_constant_memberships();
  for (size_t index = 0; index < 6; ++index) {
    ASSERT_TRUE(delete_volume(fmt::format("volume{}", index)));
  }
  world_.run_for(2min);
  EXPECT_EQ(get_health().degraded_column_count, 0);
}

TEST_F(ColumnLimitTest, DrainWaitsForRoom) {
  create_volumes(15);
  ASSERT_TRUE(world_.run(set_disk_draining(client_.get_metadata_store(), get_disk_id(0), true)));
  world_.run_for(2min);
  EXPECT_THAT(get_problem_codes(), Contains("drain_blocked"));
  expect_constant_memberships();
}

}  // namespace
}  // namespace firn
