#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "controller/disk_loss.h"
#include "runtime/concurrency.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::ElementsAre;

class RepairTest : public ClusterFixture {
 protected:
  using ClusterFixture::ClusterFixture;

  void start_with_volume(size_t server_count, size_t disks_per_server,
                         const std::vector<std::string>& racks = {}) {
    start_cluster(server_count, disks_per_server, racks);
    ASSERT_TRUE(create_volume("volume"));
    append_extents();
  }

  Result<DiskRecord> declare_lost(DiskId disk_id, bool allow_data_loss = false) {
    return world_.run(declare_disk_lost(client_.get_metadata_store(), disk_id, allow_data_loss));
  }

  void expect_no_change(Duration duration) {
    const VolumeRecord volume = read_volume();
    world_.run_for(duration);
    EXPECT_EQ(read_volume(), volume);
  }
};

TEST_F(RepairTest, HealthReportWaitsOnlyBrieflyForAServerThatIgnoresTheController) {
  options_.missing_timeout = 4s;
  start_with_volume(4, 1);
  servers_[0].process->pause();
  world_.run_for(2600ms);
  ASSERT_EQ(read_disk(get_disk_id(0)).state, DiskState::Up);
  const TimePoint start_time = client_.get_time();
  const Result<ClusterHealth> cluster =
      world_.run(get_cluster_health(client_, client_.get_metadata_store(), rpc_, 2s));
  EXPECT_LT(client_.get_time() - start_time, 1s);
  EXPECT_THAT(cluster.value().problems,
              testing::Contains(testing::Field(&ClusterProblem::code, "disk_missing")));
}

// N1224.
TEST_F(RepairTest, HealthReportOfAStarvedCommandNamesNoFault) {
  start_with_volume(4, 2);
  RpcClient unconnected_rpc(client_, credentials_);
  std::optional<Result<ClusterHealth>> cluster;
  Condition finished;
  TaskScope command;
  command.spawn(
      store_result(get_cluster_health(client_, client_.get_metadata_store(), unconnected_rpc, 2s),
                   cluster, finished));
  while (!cluster) {
    client_.pause();
    world_.run_for(900ms);
    client_.resume();
    world_.run_for(10us);
  }
  EXPECT_THAT(cluster->value().problems, testing::IsEmpty());
}

// N1225.
TEST_F(RepairTest, DeclaringManyDisksLostListsTheRecordsOnlyAFewTimes) {
  constexpr size_t kDisksPerServer = 20;
  start_with_volume(4, kDisksPerServer);
  controller_process_.kill();
  kill_server(0);
  std::set<DiskId> disk_ids(disk_ids_[0].begin(), disk_ids_[0].end());
  const size_t first_count = world_.get_metadata_service().get_request_count();
  ASSERT_TRUE(
      world_.run(declare_disks_lost({client_, client_.get_metadata_store(), rpc_}, disk_ids)));
  // A read and a write of each disk's record.
  EXPECT_LE(world_.get_metadata_service().get_request_count() - first_count,
            (2 * kDisksPerServer) + 10);
  for (const DiskId disk_id : disk_ids) {
    EXPECT_EQ(read_disk(disk_id).state, DiskState::Lost);
  }
}

// Each pass over these columns takes several scans.
TEST_F(RepairTest, RebuildsThousandsOfColumns) {
  start_cluster(4, 12);
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(create_volume(fmt::format("volume{}", index)));
  }
  kill_server(0);
  const std::set<DiskId> lost_ids(disk_ids_[0].begin(), disk_ids_[0].end());
  const auto count_incomplete_columns = [&] {
    size_t count = 0;
    const auto volumes = world_.run(list_records<VolumeRecord>(client_.get_metadata_store()));
    for (const VolumeRecord& volume : volumes.value()) {
      count += std::ranges::count_if(volume.columns, [&](const ColumnMembership& column) {
        return !is_complete_without(column, lost_ids);
      });
    }
    return count;
  };
  ASSERT_GT(count_incomplete_columns(), 1000);
  ASSERT_TRUE(world_.run(record_disks_lost(client_.get_metadata_store(), lost_ids)));
  world_.run_for(20s);
  EXPECT_EQ(count_incomplete_columns(), 0);
}

TEST_F(RepairTest, IgnoresShortPausesAndStalls) {
  start_with_volume(4, 2);
  const auto get_revisions = [&] {
    std::vector<Revision> revisions;
    for (const std::string prefix : {"disks/", "volumes/"}) {
      for (const KeyValue& entry : world_.get_metadata_service().list_values(prefix).entries) {
        revisions.push_back(entry.revision);
      }
    }
    return revisions;
  };
  const std::vector<Revision> revisions = get_revisions();
  for (int round = 0; round < 10; ++round) {
    servers_[0].process->pause();
    get_disk(1).stall(2s);
    world_.run_for(2s);
    servers_[0].process->resume();
    world_.run_for(1130ms);
  }
  controller_process_.pause();
  world_.run_for(5s);
  controller_process_.resume();
  world_.run_for(5s);
  EXPECT_EQ(get_revisions(), revisions);
}

TEST_F(RepairTest, CopiesMissedExtentsToAReturningMember) {
  start_with_volume(3, 2);
  kill_server(2);
  mark_absent(get_disk_id(2, 0));
  mark_absent(get_disk_id(2, 1));
  append_extents();
  expect_no_change(6s);
  EXPECT_EQ(read_disk(get_disk_id(2)).state, DiskState::Missing);
  EXPECT_EQ(get_health().degraded_column_count, 6);
  EXPECT_THAT(get_problem_codes(), ElementsAre("column_degraded", "disk_missing"));
  // Without a replacement the disks are not declared lost, so they can still return.
  expect_no_change(2 * options_.lost_grace_period);
  start_server(2);
  ASSERT_TRUE(wait_until_repaired(3s));
  expect_complete_replicas();
  EXPECT_EQ(get_health().health, Health::Ok);
}

TEST_F(RepairTest, DoesNotRejoinAStalledDisk) {
  start_with_volume(3, 1);
  get_disk(2).stall(30s);
  mark_absent(get_disk_id(2));
  expect_no_change(29s);
  ASSERT_TRUE(wait_until_repaired(10s));
}

TEST_F(RepairTest, DelaysAMemberThatKeepsBeingMarkedAbsent) {
  start_with_volume(3, 1);
  for (int step = 0; step < 600; ++step) {
    mark_absent(get_disk_id(2));
    world_.run_for(100ms);
  }
  EXPECT_LT(read_volume().columns[0].version, 30);
  EXPECT_TRUE(wait_until_repaired(options_.retry_delay_max + 2s));
}

TEST_F(RepairTest, ReplacesAServerAfterTheGracePeriod) {
  start_with_volume(5, 2);
  kill_server(0);
  expect_no_change(options_.lost_grace_period - 1s);
  ASSERT_TRUE(wait_until_repaired(5s, disk_ids_[0]));
  expect_complete_replicas();
  EXPECT_EQ(read_disk(get_disk_id(0)).state, DiskState::Lost);
  EXPECT_EQ(get_health().health, Health::Ok);
  for (const ColumnMembership& column : read_volume().columns) {
    std::set<std::string> server_names;
    for (const ColumnMember& member : column.members) {
      server_names.insert(read_disk(member.disk_id).server_name);
    }
    EXPECT_EQ(server_names.size(), 3);
  }
}

TEST_F(RepairTest, WaitsLongerForAWholeRack) {
  start_with_volume(8, 1, {"a", "b", "c", "d"});
  kill_server(0);
  kill_server(4);
  expect_no_change(options_.rack_lost_grace_period - 1s);
  ASSERT_TRUE(wait_until_repaired(5s, {get_disk_id(0), get_disk_id(4)}));
  expect_complete_replicas();
}

TEST_F(RepairTest, ReplacesNothingWhileMostServersAreUnreachable) {
  start_with_volume(9, 1);
  for (size_t index = 0; index < 5; ++index) {
    world_.get_network().block_link(controller_process_.get_host(),
                                    servers_[index].process->get_host());
  }
  expect_no_change(3 * options_.lost_grace_period);
  world_.get_network().heal_partitions();
  expect_no_change(10s);
  EXPECT_EQ(read_disk(get_disk_id(0)).state, DiskState::Up);
}

TEST_F(RepairTest, ReplacesAWipedDiskByItsNewId) {
  start_with_volume(3, 1);
  const DiskId old_id = get_disk_id(2);
  kill_server(2);
  get_disk(2).wipe();
  start_server(2);
  expect_no_change(6s);
  EXPECT_EQ(read_disk(old_id).state, DiskState::Missing);
  ASSERT_TRUE(declare_lost(old_id));
  ASSERT_TRUE(wait_until_repaired(3s, {old_id}));
  expect_complete_replicas();
  EXPECT_EQ(get_health().health, Health::Ok);
}

TEST_F(RepairTest, RestoresAnActiveMemberWhoseImagePredatesTheColumn) {
  start_cluster(3, 1);
  const sim::Disk::Image image = get_disk(2).take_snapshot();
  ASSERT_TRUE(create_volume("volume"));
  append_extents();
  controller_process_.pause();
  kill_server(2);
  get_disk(2).restore_snapshot(image);
  start_server(2);
  world_.run_for(1s);
  EXPECT_EQ(get_health().degraded_column_count, 1);
  controller_process_.resume();
  world_.run_for(3s);
  ASSERT_TRUE(wait_until_repaired(0s));
  expect_complete_replicas();
}

TEST_F(RepairTest, ReplacesAFailedDiskAtOnceAndDropsItsColumnsWhenItRecovers) {
  start_with_volume(4, 1);
  const DiskId failed_id = get_disk_id(0);
  get_disk(0).get_conditions().sync_error_probability = 1;
  mark_absent(failed_id);  // Installing the version makes the disk sync.
  ASSERT_TRUE(wait_until_repaired(5s, {failed_id}));
  expect_complete_replicas();
  EXPECT_EQ(read_disk(failed_id).state, DiskState::Failed);
  EXPECT_THAT(get_problem_codes(), ElementsAre("disk_failed"));
  kill_server(0);
  get_disk(0).get_conditions().sync_error_probability = 0;
  start_server(0);
  ASSERT_EQ(count_columns(failed_id), 3);
  world_.run_for(3s);
  EXPECT_EQ(count_columns(failed_id), 0);
  EXPECT_EQ(get_health().health, Health::Ok);
}

TEST_F(RepairTest, DropsACopyThatWasKeptForADegradedColumnAfterTheDeletion) {
  options_.missing_timeout = 50s;  // Keeps the unreachable member from being replaced.
  options_.audit_interval = 10min;
  start_cluster(4, 1);
  ASSERT_TRUE(create_volume("volume", 3));
  append_extents();
  size_t spare_index = 0;
  while (count_columns(get_disk_id(spare_index)) != 0) {
    ++spare_index;
  }
  const DiskId replaced_id = read_volume().columns[0].members[0].disk_id;
  controller_process_.kill();
  kill_server(spare_index);
  change_volume([&](VolumeRecord& volume) {
    volume.columns[0].members[0] = {get_disk_id(spare_index), MemberState::Joining};
    ++volume.columns[0].version;
  });
  start_controller(controller_process_);
  world_.run_for(20s);
  ASSERT_EQ(count_columns(replaced_id), 1);
  start_server(spare_index);
  ASSERT_TRUE(wait_until_repaired(40s, {replaced_id}));
  ASSERT_TRUE(delete_volume("volume"));
  world_.run_for(45s);
  EXPECT_EQ(count_columns(replaced_id), 0);
}

TEST_F(RepairTest, ReplacesAJoiningMemberThatDies) {
  start_cluster(5, 1);
  ASSERT_TRUE(create_volume("volume", 3));
  append_extents();
  const auto find_server = [&](DiskId disk_id) {
    return std::ranges::find(disk_ids_, std::vector{disk_id}) - disk_ids_.begin();
  };
  const DiskId lost_id = read_volume().columns[0].members[0].disk_id;
  ASSERT_TRUE(declare_lost(lost_id));
  ASSERT_TRUE(world_.run_until([&] { return read_volume().columns[0].version > 1; }, 5s));
  const DiskId joining_id = read_volume().columns[0].members.back().disk_id;
  kill_server(find_server(joining_id));
  ASSERT_TRUE(wait_until_repaired(10s, {lost_id, joining_id}));
  expect_complete_replicas();
}

TEST_F(RepairTest, AsksTheOperatorWhenTheOnlyWorkingMemberHasRestarted) {
  start_with_volume(3, 1);
  kill_server(2);
  mark_absent(get_disk_id(2));
  append_extents();
  const DiskId gone_id = get_disk_id(1);
  kill_server(1);
  get_disk(1).wipe();
  start_server(1);
  kill_server(0);
  start_server(0);
  world_.run_for(2s);
  start_server(2);
  expect_no_change(2 * options_.lost_grace_period);
  const ClusterHealth health = get_health();
  EXPECT_EQ(health.health, Health::Error);
  EXPECT_EQ(health.problems.at(0).code, "column_needs_operator");
  EXPECT_THAT(health.problems.at(0).disks, ElementsAre(testing::HasSubstr(format_id(gone_id))));
  ASSERT_TRUE(declare_lost(gone_id));
  ASSERT_TRUE(wait_until_repaired(5s, {gone_id}));
  world_.run_for(options_.retry_delay_max);  // The restarted member has refused earlier states.
  expect_complete_replicas();
}

TEST_F(RepairTest, AsksTheOperatorWhenOneOfTwoActiveMembersIsGone) {
  start_with_volume(3, 1);
  kill_server(2);
  mark_absent(get_disk_id(2));
  append_extents();
  const DiskId gone_id = get_disk_id(1);
  kill_server(1);
  get_disk(1).wipe();
  start_server(1);
  world_.run_for(2s);
  start_server(2);
  ASSERT_FALSE(wait_until_repaired(2 * options_.lost_grace_period, {gone_id}));
  EXPECT_EQ(get_health().problems.at(0).code, "column_needs_operator");
  ASSERT_TRUE(declare_lost(gone_id));
  ASSERT_TRUE(wait_until_repaired(5s, {gone_id}));
  expect_complete_replicas();
}

TEST_F(RepairTest, RefusesToDeclareTheLastCopyLost) {
  start_with_volume(3, 1);
  EXPECT_TRUE(has_error_code(declare_lost(12345), ErrorCode::NotFound));
  ASSERT_TRUE(declare_lost(get_disk_id(0)));
  ASSERT_TRUE(declare_lost(get_disk_id(1)));
  world_.run_for(3s);
  EXPECT_THAT(get_problem_codes(), ElementsAre("column_single_copy"));
  EXPECT_TRUE(has_error_code(declare_lost(get_disk_id(2)), ErrorCode::Conflict));
  ASSERT_TRUE(declare_lost(get_disk_id(2), true));
  expect_no_change(3s);
  EXPECT_THAT(get_problem_codes(), ElementsAre("column_lost"));
}

TEST_F(RepairTest, CopiesColumnsWithOneCopyFirstAndWithinTheLimit) {
  options_.copy_count_max = 1;
  start_with_volume(8, 1);
  const std::vector<ColumnMember> members = read_volume().columns.back().members;
  controller_process_.kill();
  ASSERT_TRUE(declare_lost(members[0].disk_id));
  ASSERT_TRUE(declare_lost(members[1].disk_id));
  for (size_t index = 0; index < servers_.size(); ++index) {
    get_disk(index).get_conditions().latency = {20ms, 20ms};
  }
  start_controller(controller_process_);
  const auto count_columns_with = [&](size_t active_count) {
    return std::ranges::count_if(read_volume().columns, [&](const ColumnMembership& column) {
      return column.count_members(MemberState::Active) == active_count;
    });
  };
  ASSERT_TRUE(wait_until([&] { return count_columns_with(1) > 0; }, 5s));
  ASSERT_GT(count_columns_with(2), 0);
  const auto complete_count = count_columns_with(3);
  ASSERT_TRUE(world_.run_until([&] { return count_columns_with(1) == 0; }, 10s));
  EXPECT_EQ(count_columns_with(3), complete_count);
  ASSERT_TRUE(wait_until_repaired(10s));
}

TEST_F(RepairTest, ScrubsEveryReplicaOncePerIntervalAcrossRestarts) {
  options_.scrub_interval = 200s;
  start_with_volume(3, 1);
  const VolumeRecord volume = read_volume();
  for (size_t index = 0; index < servers_.size(); ++index) {
    const PutManifestRequest request{
        {get_disk_id(index), {volume.id, 0}, {1, volume.columns[0]}},
        {{1, 1}, {1, 2}, {{.extent_id = {1, 1}, .nonce = 77, .block_count = 1}}}};
    ASSERT_TRUE(call_address(read_disk(get_disk_id(index)).address, request));
  }
  const uint64_t read_count = get_disk(0).get_counters().data_read_count;
  options_.retry_delay_max = 1s;  // Also the interval at which the position is saved.
  for (int restart_count = 0; restart_count < 7; ++restart_count) {
    controller_process_.kill();
    start_controller(controller_process_);
    world_.run_for(35s);
  }
  EXPECT_THAT(get_disk(0).get_counters().data_read_count - read_count, testing::AnyOf(1, 2));
}

// N86. The parameter says whether the controller restarts during the silence.
class DeferredScrubTest : public RepairTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Restart, DeferredScrubTest, testing::Bool());

TEST_P(DeferredScrubTest, ScrubsAReplicaWhoseDiskWasSilentAtItsTime) {
  options_.scrub_interval = 200s;
  options_.lost_grace_period = 1h;
  start_with_volume(3, 1);
  const VolumeRecord volume = read_volume();
  for (size_t index = 0; index < servers_.size(); ++index) {
    const PutManifestRequest request{
        {get_disk_id(index), {volume.id, 0}, {1, volume.columns[0]}},
        {{1, 1}, {1, 2}, {{.extent_id = {1, 1}, .nonce = 77, .block_count = 1}}}};
    ASSERT_TRUE(call_address(read_disk(get_disk_id(index)).address, request));
  }
  const auto get_read_count = [&](size_t index) {
    return get_disk(index).get_counters().data_read_count;
  };
  const std::array initial_counts{get_read_count(0), get_read_count(1)};
  world_.get_network().block_link(controller_process_.get_host(), servers_[0].process->get_host());
  ASSERT_TRUE(wait_until([&] { return get_read_count(1) > initial_counts[1]; }, 250s));
  world_.run_for(20s);
  ASSERT_EQ(get_read_count(0), initial_counts[0]);
  if (GetParam()) {
    controller_process_.kill();
    start_controller(controller_process_);
  }
  world_.get_network().heal_partitions();
  EXPECT_TRUE(wait_until([&] { return get_read_count(0) > initial_counts[0]; }, 60s));
}

// A scrub of one replica reads kExtentCount blocks, and takes 60 s.
class SlowScrubTest : public RepairTest {
 protected:
  static constexpr uint32_t kExtentCount = 3;

  void start_with_slow_scrubs() {
    start_with_volume(3, 1);
    Manifest manifest{{1, 1}, {1, kExtentCount + 1}};
    for (uint32_t counter = 1; counter <= kExtentCount; ++counter) {
      manifest.extents.push_back({.extent_id = {1, counter}, .nonce = 77, .block_count = 1});
    }
    while (extent_count_ < kExtentCount) {
      append_extents();
    }
    const VolumeRecord volume = read_volume();
    for (size_t index = 0; index < servers_.size(); ++index) {
      const PutManifestRequest request{{get_disk_id(index), {volume.id, 0}, {1, volume.columns[0]}},
                                       manifest};
      ASSERT_TRUE(call_address(read_disk(get_disk_id(index)).address, request));
    }
    controller_process_.kill();
    for (size_t index = 0; index < servers_.size(); ++index) {
      kill_server(index);
      servers_[index].options.scrub_bytes_per_second = 4096 / 30;
      start_server(index);
    }
    world_.run_for(5s);
    initial_read_count_ = get_disk(2).get_counters().data_read_count;
    start_controller(controller_process_);
  }

  uint64_t get_scrub_count() {
    return (get_disk(2).get_counters().data_read_count - initial_read_count_) / kExtentCount;
  }

  uint64_t initial_read_count_ = 0;
};

TEST_F(SlowScrubTest, DoesNotRepeatAScrubThatExceedsTheTransferTimeout) {
  options_.scrub_interval = 1000s;
  options_.transfer_timeout = 20s;
  start_with_slow_scrubs();
  ASSERT_TRUE(wait_until([&] { return get_scrub_count() > 0; }, 1300s));
  world_.run_for(400s);
  EXPECT_EQ(get_scrub_count(), 1);
}

TEST_F(SlowScrubTest, LongScrubsDoNotExtendTheInterval) {
  options_.scrub_interval = 300s;
  start_with_slow_scrubs();
  ASSERT_TRUE(wait_until([&] { return get_scrub_count() > 0; }, 600s));
  world_.run_for((3 * 300s) + 10s);
  EXPECT_EQ(get_scrub_count(), 4);
}

class RandomFaultTest : public RepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomFaultTest() : RepairTest(GetParam()) {}
};

TEST_P(RandomFaultTest, KeepsTwoActiveMembersAndRepairsWithTwoControllers) {
  options_.lost_grace_period = 8s;
  start_with_volume(6, 2);
  sim::Process& standby = world_.add_process("controller1");
  start_controller(standby);
  world_.get_metadata_service().get_conditions().unknown_outcome_probability = 0.1;
  const auto has_single_copy = [&] {
    return std::ranges::any_of(read_volume().columns, [](const ColumnMembership& column) {
      return column.count_members(MemberState::Active) < 2;
    });
  };
  for (int round = 0; round < 8; ++round) {
    // Servers 3 to 5 stay up, so that three failure domains remain.
    const size_t server_index = world_.draw_integer(0, 2);
    sim::Process& controller = world_.draw_boolean(0.5) ? standby : controller_process_;
    servers_[server_index].process->get_host().lose_power();
    mark_absent(get_disk_id(world_.draw_integer(0, 5), world_.draw_integer(0, 1)));
    ASSERT_FALSE(wait_until(has_single_copy, world_.draw_delay({0s, 10s})));
    controller.pause();
    ASSERT_FALSE(wait_until(has_single_copy, world_.draw_delay({0s, 10s})));
    controller.resume();
    start_server(server_index);
    world_.get_metadata_service().compact();
    ASSERT_FALSE(wait_until(has_single_copy, world_.draw_delay({0s, 1s})));
  }
  world_.get_metadata_service().get_conditions().unknown_outcome_probability = 0;
  world_.run_for(60s);
  const VolumeRecord repaired = read_volume();
  for (const ColumnMembership& column : repaired.columns) {
    ASSERT_GE(column.count_members(MemberState::Active), 3);
  }
  ASSERT_TRUE(
      wait_until_repaired(1s));  // A move to a disk that has become reliable may be running.
  expect_complete_replicas();
  EXPECT_THAT(get_problem_codes(), testing::Each("disk_unreliable"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace firn
