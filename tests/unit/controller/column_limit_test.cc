// N1176, N1533. Five disks hold at most 48 columns each, and each volume puts three on every disk.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "runtime/concurrency.h"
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

  // Returns the number of creations that have succeeded.
  size_t create_volumes_concurrently(size_t count) {
    size_t created_count = 0;
    const auto create = [&](size_t index) -> Task<Result<void>> {
      const CreateVolumeRequest request{fmt::format("concurrent{}", index), kGiB};
      co_await client_.sleep_for(static_cast<int64_t>(index) * 500us);
      const Result<EmptyReply> reply = co_await rpc_.call("controller0:7000", request);
      created_count += reply ? 1 : 0;
      co_return Result<void>();
    };
    EXPECT_TRUE(world_.run(run_in_parallel(count, count, create)));
    return created_count;
  }

  void add_large_disk_to_each_server() {
    for (size_t index = 0; index < servers_.size(); ++index) {
      kill_server(index);
      servers_[index].options.disks.push_back({"large", "/large", kGiB});
      start_server(index);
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

TEST_F(ColumnLimitTest, ConcurrentCreationsBeyondTheLimitLeaveNoRecord) {
  EXPECT_EQ(create_volumes_concurrently(24), 16);
  EXPECT_EQ(get_health().volumes.size(), 16);
}

TEST_F(ColumnLimitTest, LastVolumeIsAsWideAsTheFreeColumnsAllow) {
  create_volumes(15);
  ASSERT_TRUE(create_volume("narrow", 3));
  ASSERT_TRUE(create_volume("last"));
  EXPECT_LT(read_volume("last").stripe_width, 5);
  expect_constant_memberships();  // Each attempt to widen the volume would raise its versions.
}

TEST_F(ColumnLimitTest, ConcurrentCreationsUseTheDisksThatHaveRoom) {
  add_large_disk_to_each_server();
  world_.run_for(5s);
  EXPECT_EQ(create_volumes_concurrently(40), 40);
}

TEST_F(ColumnLimitTest, RefusedCreationContinuesOnAddedDisks) {
  create_volumes(16);
  VolumeRecord volume = read_volume("volume0");
  volume.name = "volume";
  ++volume.id;
  volume.lifecycle = VolumeLifecycle::Creating;
  ASSERT_TRUE(world_.get_metadata_service().compare_and_swap(
      get_record_key<VolumeRecord>(volume.name), 0, encode_record(volume)));
  world_.run_for(10s);
  EXPECT_EQ(read_volume().lifecycle, VolumeLifecycle::Creating);
  add_large_disk_to_each_server();
  EXPECT_TRUE(wait_until([&] { return read_volume().lifecycle == VolumeLifecycle::Ready; }, 20s));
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
