// Drain, rebalancing and maintenance with real servers and a real controller.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class MoveTest : public ClusterFixture {
 protected:
  void start_with_volume(size_t server_count, size_t disks_per_server) {
    start_cluster(server_count, disks_per_server);
    ASSERT_TRUE(create_volume("volume"));
    append_extents();
  }

  void set_draining(DiskId disk_id, bool draining = true) {
    ASSERT_TRUE(world_.run(set_disk_draining(client_.get_metadata_store(), disk_id, draining)));
  }

  void set_maintenance(DiskId disk_id, bool enabled) {
    ASSERT_TRUE(world_.run(set_disk_maintenance(client_.get_metadata_store(), disk_id, enabled)));
  }

  bool wait_until_moving() {
    const auto is_moving = [](const ColumnMembership& column) {
      return column.members.size() == 4;
    };
    return world_.run_until([&] { return std::ranges::any_of(read_volume().columns, is_moving); },
                            60s);
  }

  // Checks every committed version of the record.
  void expect_three_copies_since(Revision revision) {
    const std::string prefix(VolumeRecord::kPrefix);
    const auto history =
        world_.run(client_.get_metadata_store().wait_for_changes(prefix, revision));
    ASSERT_THAT(history.value().entries, testing::Not(IsEmpty()));
    for (const KeyValue& entry : history->entries) {
      const VolumeRecord volume = decode_record<VolumeRecord>(*entry.value).value();
      for (const ColumnMembership& column : volume.columns) {
        std::set<std::string> server_names;
        for (const ColumnMember& member : column.members) {
          if (member.state == MemberState::Active) {
            server_names.insert(read_disk(member.disk_id).server_name);
          }
        }
        ASSERT_EQ(server_names.size(), 3);
        ASSERT_EQ(column.count_members(MemberState::Active), 3);
      }
    }
  }

  Revision get_revision() { return world_.get_metadata_service().get_revision(); }
};

TEST_F(MoveTest, DrainWithinAServerKeepsThreeCopiesOnThreeServers) {
  start_with_volume(3, 2);
  const Revision revision = get_revision();
  set_draining(get_disk_id(0));
  ASSERT_TRUE(wait_until_moving());
  EXPECT_EQ(get_health().degraded_column_count, 0);
  ASSERT_TRUE(wait_until_repaired(60s, {get_disk_id(0)}));
  expect_complete_replicas();
  expect_three_copies_since(revision);
  EXPECT_EQ(count_columns(get_disk_id(0)), 0);
  EXPECT_THAT(get_problem_codes(), IsEmpty());
  ASSERT_TRUE(create_volume("later"));
  EXPECT_THAT(list_member_columns(read_volume("later"), {get_disk_id(0)}), IsEmpty());
}

TEST_F(MoveTest, DrainSurvivesRestartsOfTheControllerAndTheServer) {
  start_with_volume(5, 1);
  const Revision revision = get_revision();
  set_draining(get_disk_id(0));
  ASSERT_TRUE(wait_until_moving());
  controller_process_.kill();
  kill_server(0);
  start_server(0);
  start_controller(controller_process_);
  ASSERT_TRUE(wait_until_repaired(60s, {get_disk_id(0)}));
  expect_complete_replicas();
  expect_three_copies_since(revision);
}

TEST_F(MoveTest, SourceKeepsItsCopyUntilTwoMembersHaveTheNewVersion) {
  start_cluster(4, 1);
  ASSERT_TRUE(create_volume("volume", 3));
  append_extents();
  const DiskId source_id = read_volume().columns[0].members[0].disk_id;
  set_draining(source_id);
  ASSERT_TRUE(world_.run_until(
      [&] { return read_volume().columns[0].find_member(source_id) == nullptr; }, 60s));
  std::vector<size_t> stopped_indexes;
  for (size_t index = 0; stopped_indexes.size() < 2; ++index) {
    if (get_disk_id(index) != source_id) {
      kill_server(index);
      stopped_indexes.push_back(index);
    }
  }
  world_.run_for(20s);
  EXPECT_EQ(count_columns(source_id), 1);
  for (const size_t index : stopped_indexes) {
    start_server(index);
  }
  EXPECT_TRUE(
      wait_until([&] { return count_columns(source_id) == 0; }, 2 * options_.audit_interval));
}

TEST_F(MoveTest, CancelledDrainStartsNoFurtherMove) {
  options_.copy_count_max = 1;
  start_with_volume(5, 1);
  set_draining(get_disk_id(0));
  ASSERT_TRUE(wait_until_moving());
  set_draining(get_disk_id(0), false);
  world_.run_for(60s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 2);
  expect_complete_replicas();
}

TEST_F(MoveTest, FailedTargetLeavesTheSourceActive) {
  start_with_volume(3, 2);
  const Revision revision = get_revision();
  get_disk(0, 1).get_conditions().write_error_probability = 1;
  set_draining(get_disk_id(0));
  world_.run_for(90s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 3);
  EXPECT_THAT(get_problem_codes(), Contains("drain_blocked"));
  EXPECT_GT(get_revision(), revision);
  for (const ColumnMembership& column : read_volume().columns) {
    const ColumnMember* source = column.find_member(get_disk_id(0));
    EXPECT_TRUE(source == nullptr || source->state == MemberState::Active);
  }
}

TEST_F(MoveTest, DrainIsRefusedWithoutAThirdDomain) {
  start_with_volume(3, 1);
  EXPECT_TRUE(has_error_code(check_drain(get_health(), {get_disk_id(0)}), ErrorCode::Conflict));
}

TEST_F(MoveTest, RebalancingFillsANewServerAndThenStops) {
  options_.rebalance_interval = 2s;
  start_cluster(5, 1);
  kill_server(4);
  world_.run_for(10s);
  ASSERT_TRUE(create_volume("volume", 4));
  for (int count = 0; count < 160; ++count) {
    append_extents();
  }
  const Revision revision = get_revision();
  start_server(4);
  ASSERT_TRUE(wait_until([&] { return count_columns(get_disk_id(4)) == 2; }, 120s));
  ASSERT_TRUE(wait_until_repaired(60s));
  const VolumeRecord balanced = read_volume();
  world_.run_for(5min);
  EXPECT_EQ(read_volume(), balanced);
  expect_complete_replicas();
  expect_three_copies_since(revision);
}

TEST_F(MoveTest, MaintenanceSuspendsTheGracePeriod) {
  start_with_volume(5, 1);
  const VolumeRecord original = read_volume();
  set_maintenance(get_disk_id(0), true);
  kill_server(0);
  world_.run_for(10 * options_.lost_grace_period);
  EXPECT_THAT(get_problem_codes(), Contains("server_in_maintenance"));
  set_maintenance(get_disk_id(0), false);
  world_.run_for(options_.lost_grace_period / 2);
  EXPECT_EQ(read_volume(), original);
  EXPECT_TRUE(wait_until_repaired(options_.lost_grace_period, {get_disk_id(0)}));
}

TEST_F(MoveTest, StopCheckCountsDownAndMaintainedServers) {
  start_with_volume(3, 1);
  EXPECT_EQ(check_server_stop(get_health(), {"server0"}).unsafe_column_count, 0);
  EXPECT_EQ(check_server_stop(get_health(), {"server0"}).degraded_column_count, 1);
  EXPECT_EQ(check_server_stop(get_health(), {"server0", "server1"}).unsafe_column_count, 1);
  set_maintenance(get_disk_id(1), true);
  EXPECT_THAT(check_server_stop(get_health(), {"server0"}).awaited_disk_names,
              ElementsAre("server1/disk0"));
  set_maintenance(get_disk_id(1), false);
  kill_server(2);
  EXPECT_THAT(check_server_stop(get_health(), {"server0"}).unsafe_volume_names,
              ElementsAre("volume"));
  EXPECT_EQ(check_server_stop(get_health(), {"server2"}).unsafe_column_count, 0);
}

}  // namespace
}  // namespace firn
