// Repairs, moves and recoveries on clusters that have little free space.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

ClusterOptions get_options(size_t server_count) {
  ClusterOptions options = get_full_cluster_options(server_count);
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  options.controller.rebalance_interval = 0s;
  return options;
}

// Overwrites 256 KiB every 200 ms.
testing::AssertionResult overwrite_for(Scenario& scenario, Duration duration, Duration timeout) {
  const Duration end_time = scenario.world.get_elapsed_time() + duration;
  while (scenario.world.get_elapsed_time() < end_time) {
    if (auto result = overwrite_randomly(scenario.world, scenario.guest, 256 * kKiB, timeout);
        !result) {
      return result;
    }
    scenario.world.run_for(200ms);
  }
  return testing::AssertionSuccess();
}

size_t count_members(const VolumeRecord& volume, MemberState state) {
  size_t member_count = 0;
  for (const ColumnMembership& column : volume.columns) {
    member_count += column.count_members(state);
  }
  return member_count;
}

class FailedDiskTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Percentages, FailedDiskTest, testing::Values(50, 60, 70));

// Only the other disk of the same server can replace the failed one, and it cannot hold both.
TEST_P(FailedDiskTest, OverwritesContinueIfTheRepairDoesNotFit) {
  ClusterOptions options = get_options(3);
  options.disks_per_server = 2;
  options.disk_bytes = 20 * kMiB;
  options.server.extent_blocks = 16;
  Scenario scenario(options, get_volume_bytes(6, GetParam(), 1, options.disk_bytes));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_for(scenario, 6s, 1s));
  scenario.get_server(0).disks[0]->get_conditions().write_error_probability = 1;
  ASSERT_TRUE(overwrite_for(scenario, 25s, 1s));
  EXPECT_EQ(count_members(scenario.volume.read_record(), MemberState::Joining), 0);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

class DeadServerTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Percentages, DeadServerTest, testing::Values(64, 70, 76));

// Three copies of all data would fill the remaining disks.
TEST_P(DeadServerTest, OverwritesContinueOnThreeOfFourServers) {
  const uint64_t size_bytes = get_volume_bytes(4, GetParam(), 1);
  Scenario scenario(get_full_cluster_options(4), size_bytes);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(scenario.world, scenario.guest, size_bytes / 4, 1s));
  Cluster::cut_power(scenario.get_server(0));
  ASSERT_TRUE(overwrite_randomly(scenario.world, scenario.guest, size_bytes, 1s));
  EXPECT_TRUE(scenario.verify_recovery());
}

// The column fits at first, and then another volume grows on the replacement.
TEST(RepairSpaceTest, CopyThatNoLongerFitsGivesItsSpaceBack) {
  ClusterOptions options = get_options(6);
  options.server.repair_bytes_per_second = 512 * kKiB;
  Scenario scenario(options, 16 * kKiB);
  VolumeClient first(scenario.cluster,
                     {.name = "first", .size_bytes = 14 * kMiB, .stripe_width = 3});
  VolumeClient second(scenario.cluster,
                      {.name = "second", .size_bytes = 12 * kMiB, .stripe_width = 3});
  ASSERT_TRUE(
      is_success(scenario.world.run(scenario.attach_new_volume(first).write_sequentially(1s))));
  Guest& guest = scenario.attach_new_volume(second);
  const DiskId dead_id = first.read_record().columns[0].members[0].disk_id;
  for (size_t index = 0; index < 6; ++index) {
    if (scenario.get_server(index).disk_ids.front() == dead_id) {
      Cluster::cut_power(scenario.get_server(index));
    }
  }
  scenario.world.run_for(8s);
  ASSERT_EQ(count_members(first.read_record(), MemberState::Joining), 1);
  ASSERT_TRUE(is_success(scenario.world.run(guest.write_sequentially(10s))));
  scenario.world.run_for(15s);

  const ColumnMembership membership = first.read_record().columns[0];
  EXPECT_EQ(membership.members.size(), 3);
  EXPECT_EQ(membership.count_members(MemberState::Active), 2);
  EXPECT_NE(membership.find_member(dead_id), nullptr);
  const ClusterHealth health = get_health(scenario);
  for (const DiskReport& disk : health.disks) {
    EXPECT_TRUE(!disk.status || disk.status->used_bytes < 18 * kMiB) << disk.record.name;
  }
}

TEST(RepairSpaceTest, ServerThatWasDownWhileTheClusterFilledJoinsAgain) {
  Scenario scenario(get_full_cluster_options(3), kDiskBytes);
  Cluster::cut_power(scenario.get_server(2));
  ASSERT_FALSE(scenario.world.run(scenario.guest.write_sequentially(10s)));
  scenario.cluster.start_node(scenario.get_server(2));
  scenario.world.run_for(40s);
  EXPECT_EQ(count_members(scenario.volume.read_record(), MemberState::Active), 3);
}

TEST(RepairSpaceTest, EqualDiskReplacesADeadOneOnAFullCluster) {
  ClusterOptions options = get_options(4);
  options.late_server_count = 1;
  Scenario scenario(options, kDiskBytes);
  ASSERT_FALSE(scenario.world.run(scenario.guest.write_sequentially(10s)));
  Cluster::cut_power(scenario.get_server(2));
  scenario.world.run_for(10s);
  scenario.cluster.start_node(scenario.get_server(3));
  scenario.world.run_for(40s);
  const ColumnMembership membership = scenario.volume.read_record().columns[0];
  EXPECT_EQ(membership.count_members(MemberState::Active), 3);
  EXPECT_NE(membership.find_member(scenario.get_server(3).disk_ids.front()), nullptr);
}

TEST(RepairSpaceTest, DrainSkipsADiskWhoseFileSystemLacksTheSpace) {
  FileSystem file_system{.capacity_bytes = 8 * kMiB};
  ClusterOptions options = get_options(5);
  options.late_server_count = 2;
  options.disk_bytes_step = kDiskBytes;
  Scenario scenario(options, 8 * kMiB);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  scenario.get_server(4).disks[0]->set_file_system(file_system);
  const DiskId drained_id = scenario.get_server(0).disk_ids.front();
  scenario.cluster.start_node(scenario.get_server(3));
  scenario.cluster.start_node(scenario.get_server(4));
  scenario.world.run_for(2s);
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(scenario.world.run(set_disk_draining(metadata, drained_id, true))));
  ASSERT_TRUE(overwrite_for(scenario, 15s, 1s));
  EXPECT_EQ(scenario.volume.read_record().columns[0].find_member(drained_id), nullptr);
}

std::deque<VolumeClient> create_small_volumes(Scenario& scenario) {
  std::deque<VolumeClient> volumes;
  for (int index = 0; index < 30; ++index) {
    volumes.emplace_back(scenario.cluster, CreateVolumeRequest{.name = fmt::format("v{}", index),
                                                               .size_bytes = kMiB});
    EXPECT_TRUE(is_success(scenario.world.run(volumes.back().create_volume())));
  }
  return volumes;
}

// Checks the first four servers.
void expect_no_server_dependency(Scenario& scenario) {
  for (const VolumeRecord& volume : scenario.cluster.list_records<VolumeRecord>()) {
    EXPECT_EQ(count_members(volume, MemberState::Active), 3 * volume.columns.size());
    for (size_t index = 0; index < 4; ++index) {
      const DiskId disk_id = scenario.get_server(index).disk_ids.front();
      EXPECT_TRUE(std::ranges::any_of(
          volume.columns,
          [&](const ColumnMembership& column) { return column.find_member(disk_id) == nullptr; }))
          << volume.name << " depends on server " << index;
    }
  }
}

TEST(RepairPlacementTest, LeavesEveryVolumeAColumnWithoutEachServer) {
  ClusterOptions options = Scenario::get_default_options(5);
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  Scenario scenario(options);
  const std::deque<VolumeClient> volumes = create_small_volumes(scenario);
  Cluster::cut_power(scenario.get_server(4));
  scenario.world.run_for(20s);
  expect_no_server_dependency(scenario);
}

TEST(RepairPlacementTest, DrainLeavesEveryVolumeAColumnWithoutEachServer) {
  Scenario scenario(Scenario::get_default_options(5));
  const std::deque<VolumeClient> volumes = create_small_volumes(scenario);
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const DiskId drained_id = scenario.get_server(4).disk_ids.front();
  ASSERT_TRUE(is_success(scenario.world.run(set_disk_draining(metadata, drained_id, true))));
  scenario.world.run_for(150s);
  expect_no_server_dependency(scenario);
}

TEST(RepairPlacementTest, EmptiedFourthServerReceivesColumnsOfEveryVolume) {
  Scenario scenario(get_options(4));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const DiskId drained_id = scenario.get_server(3).disk_ids.front();
  for (const bool is_draining : {true, false}) {
    ASSERT_TRUE(
        is_success(scenario.world.run(set_disk_draining(metadata, drained_id, is_draining))));
    scenario.world.run_for(90s);
  }
  expect_no_server_dependency(scenario);
  const std::vector<ColumnMembership> columns = scenario.volume.read_record().columns;
  scenario.world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().columns, columns);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

TEST(RepairPlacementTest, SingleDiskOfAFourthServerReceivesNoMoreColumnsThanOtherDisks) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.disks_per_server = 9;
  Scenario scenario(options);
  World& world = scenario.world;
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  for (const DiskId disk_id : scenario.get_server(3).disk_ids) {
    ASSERT_TRUE(is_success(world.run(set_disk_draining(metadata, disk_id, true))));
  }
  world.run_for(10s);
  VolumeClient narrow(scenario.cluster, {.name = "narrow", .size_bytes = kMiB, .stripe_width = 12});
  ASSERT_TRUE(is_success(world.run(narrow.create_volume())));
  const auto count_columns = [&](DiskId disk_id) {
    return std::ranges::count_if(narrow.read_record().columns, [&](const ColumnMembership& column) {
      return column.find_member(disk_id) != nullptr;
    });
  };
  const auto initial_count = count_columns(narrow.read_record().columns[0].members[0].disk_id);
  const DiskId added_id = scenario.get_server(3).disk_ids.front();
  ASSERT_TRUE(is_success(world.run(set_disk_draining(metadata, added_id, false))));
  world.run_for(150s);
  EXPECT_LE(count_columns(added_id), initial_count);
}

TEST(MissedManifestTest, ServerThatWasCutOffDuringADetachFreesTheTrimmedExtents) {
  Scenario scenario(Scenario::get_default_options(4), 16 * kMiB);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  world.run_for(10s);
  world.get_network().isolate_host(scenario.get_server(3).get_host());
  world.run_for(30s);
  scenario.guest.submit_request({nbd::Command::Trim, 0, scenario.guest.get_sector_count()});
  ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(5s))));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  world.run_for(30s);
  world.get_network().heal_partitions();
  world.run_for(60s);
  EXPECT_TRUE(is_success(world.run(audit_disk_space(scenario.cluster, 2 * kMiB))));
}

// The whole volume is in the log tail, and a second copy of it does not fit.
class LongTailTest : public testing::Test {
 protected:
  static ClusterOptions get_tail_options() {
    ClusterOptions options = get_full_cluster_options(3);
    options.server.extent_blocks = 128;
    options.server.repair_bytes_per_second = 4 * kMiB;
    options.volume.checkpoint_bytes_min = options.volume.space_slack_bytes = kGiB;
    options.volume.recovery_timeout = 30s;
    return options;
  }

  void write_and_crash() {
    for (uint32_t sector = 0; sector < scenario_.guest.get_sector_count(); sector += 64) {
      scenario_.guest.submit_request({nbd::Command::Write, sector, 64});
      ASSERT_TRUE(is_success(scenario_.world.run(scenario_.guest.wait_until_idle(1s))));
      scenario_.world.run_for(10ms);
    }
    ASSERT_TRUE(is_success(scenario_.world.run(scenario_.guest.sync_volume())));
    ASSERT_EQ(scenario_.world.run(scenario_.guest.get_status())->checkpoint_count, 1);
    Cluster::cut_power(scenario_.get_agent(0));
  }

  void corrupt_blocks(size_t server_index) {
    Disk& disk = *scenario_.get_server(server_index).disks[0];
    for (const uint64_t offset : disk.list_written_offsets()) {
      if (offset > 2 * kMiB && offset / Disk::kBlockBytes % 16 == 8 * server_index) {
        disk.corrupt_byte(offset);
      }
    }
  }

  Scenario scenario_{get_tail_options(), 15 * kMiB};
};

TEST_F(LongTailTest, RecoversBesideACorruptMember) {
  ASSERT_NO_FATAL_FAILURE(write_and_crash());
  corrupt_blocks(0);
  EXPECT_TRUE(scenario_.verify_recovery());
}

TEST_F(LongTailTest, RecoversBesideTwoMembersWithDifferentCorruptBlocks) {
  ASSERT_NO_FATAL_FAILURE(write_and_crash());
  corrupt_blocks(0);
  corrupt_blocks(1);
  EXPECT_TRUE(scenario_.verify_recovery());
}

TEST_F(LongTailTest, RecoversBesideAJoiningMember) {
  Cluster::cut_power(scenario_.get_server(0));
  ASSERT_NO_FATAL_FAILURE(write_and_crash());
  scenario_.cluster.start_node(scenario_.get_server(0));
  for (int count = 0; count_members(scenario_.volume.read_record(), MemberState::Joining) == 0;
       ++count) {
    ASSERT_LT(count, 300);
    scenario_.world.run_for(100ms);
  }
  scenario_.world.run_for(200ms);
  EXPECT_TRUE(scenario_.verify_recovery());
  scenario_.world.run_for(40s);
  EXPECT_EQ(count_members(scenario_.volume.read_record(), MemberState::Active), 3);
}

// Clones without an extent of their own, and a volume that takes all free space.
struct UnusedClones {
  static ClusterOptions get_disk_options(uint64_t disk_bytes) {
    ClusterOptions options = get_full_cluster_options(3);
    options.disk_bytes = disk_bytes;
    return options;
  }
  explicit UnusedClones(uint64_t disk_bytes = kDiskBytes)
      : scenario(get_disk_options(disk_bytes), kMiB) {}

  Scenario scenario;
  SnapshotClient snapshot{scenario.cluster, scenario.volume, "base"};
  std::deque<VolumeClient> clones;
  VolumeClient runaway{scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes}};

  void fill_cluster(int clone_count = 8) {
    World& world = scenario.world;
    ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
    ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
    ASSERT_TRUE(is_success(world.run(snapshot.verify_content(scenario.get_agent(0)))));
    for (int index = 0; index < clone_count; ++index) {
      VolumeClient& clone = clones.emplace_back(
          scenario.cluster, snapshot.describe_clone(fmt::format("clone{}", index)));
      clone.get_history().add_replacement(0, snapshot.get_image()).is_confirmed = true;
      ASSERT_TRUE(is_success(world.run(clone.create_volume())));
    }
    ASSERT_FALSE(world.run(scenario.attach_new_volume(runaway).write_sequentially(10s)));
  }

  void request_flattens() {
    const SnapshotChange change{SnapshotAction::Flatten};
    for (VolumeClient& clone : clones) {
      const Result<SnapshotState> state =
          scenario.world.run(change_snapshots(scenario.cluster, clone.read_record(), change));
      ASSERT_TRUE(state || (&clone != &clones.front() && has_error_code(state, ErrorCode::NoSpace)))
          << state.error().message;
    }
  }
};

TEST(FullClusterAttachTest, RefusedSnapshotsOfDetachedClonesTakeNoSpace) {
  UnusedClones fixture;
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster());
  Scenario& scenario = fixture.scenario;
  World& world = scenario.world;
  const uint64_t used_bytes = get_health(scenario).disks[0].status->used_bytes;

  const SnapshotChange change{
      .action = SnapshotAction::Create, .snapshot_name = "nightly", .request_id = 1};
  for (VolumeClient& clone : fixture.clones) {
    EXPECT_TRUE(
        has_error_code(world.run(change_snapshots(scenario.cluster, clone.read_record(), change)),
                       ErrorCode::NoSpace));
  }
  world.run_for(60s);
  EXPECT_LE(get_health(scenario).disks[0].status->used_bytes, used_bytes);
}

// The clones outnumber the slots of the reserve.
TEST(FullClusterAttachTest, FlattensOfUnusedClonesLeaveSlotsForTrimsAndRecoveries) {
  UnusedClones fixture(12 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster(42));
  Scenario& scenario = fixture.scenario;
  fixture.request_flattens();
  scenario.guest.submit_request({nbd::Command::Trim, 0, 8, true});
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(FullClusterAttachTest, FlattensOfUnusedClonesWaitForSpace) {
  UnusedClones fixture(12 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster(42));
  Scenario& scenario = fixture.scenario;
  World& world = scenario.world;
  VolumeClient& detached = fixture.clones[40];
  VolumeClient& attached = fixture.clones[41];
  ASSERT_TRUE(is_success(world.run(attached.attach_volume(scenario.get_agent(1), false))));
  const SnapshotChange change{SnapshotAction::Flatten};
  for (VolumeClient& clone : fixture.clones) {
    const Result<SnapshotState> state =
        world.run(change_snapshots(scenario.cluster, clone.read_record(), change));
    ASSERT_TRUE(is_success(state));
    EXPECT_TRUE(state->flattening);
  }
  Node& controller = scenario.cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  scenario.cluster.start_node(controller);
  world.run_for(1min);
  EXPECT_TRUE(detached.read_record().origin);
  scenario.guest.submit_request({nbd::Command::Trim, 0, 8, true});
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));

  const auto delete_volume = [&](VolumeClient& volume) {
    return world.run(
        scenario.cluster.call(controller, DeleteVolumeRequest{volume.get_volume().name}));
  };
  for (size_t index = 0; index < 40; ++index) {
    ASSERT_TRUE(is_success(delete_volume(fixture.clones[index])));
  }
  ASSERT_TRUE(is_success(world.run(fixture.runaway.detach_volume())));
  ASSERT_TRUE(is_success(delete_volume(fixture.runaway)));
  world.run_for(1min);
  EXPECT_FALSE(detached.read_record().origin);
  EXPECT_FALSE(attached.read_record().origin);
  EXPECT_TRUE(scenario.verify_and_sync(*attached.get_guest()));
}

TEST(FullClusterAttachTest, MoreVolumesThanReserveSlotsCanSaveATrim) {
  UnusedClones fixture(12 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster(42));
  World& world = fixture.scenario.world;
  for (VolumeClient& clone : fixture.clones) {
    ASSERT_TRUE(is_success(world.run(clone.attach_volume(fixture.scenario.get_agent(1), false))));
    ASSERT_TRUE(is_success(world.run(clone.get_guest()->wait_until_idle(5s))));
  }
  for (VolumeClient& clone : fixture.clones) {
    clone.get_guest()->submit_request({nbd::Command::Trim, 0, 8, true});
    ASSERT_TRUE(is_success(world.run(clone.get_guest()->wait_until_idle(20s))));
  }
}

TEST(FullClusterAttachTest, FlushesWithoutWritesTakeNoSpaceAndTheirEpochsAreRecovered) {
  UnusedClones fixture;
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster());
  Scenario& scenario = fixture.scenario;
  World& world = scenario.world;
  const uint64_t used_bytes = get_health(scenario).disks[0].status->used_bytes;

  for (VolumeClient& clone : fixture.clones) {
    ASSERT_TRUE(is_success(world.run(clone.attach_volume(scenario.get_agent(1), false))));
    Guest& guest = *clone.get_guest();
    ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(5s))));
    for (int index = 0; index < 20; ++index) {
      guest.submit_request({nbd::Command::Flush});
      world.run_for(index * 100us);
    }
    ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(5s))));
    ASSERT_TRUE(is_success(world.run(guest.sync_volume())));
    EXPECT_EQ(world.run(guest.get_status()).value().durable_epoch, 21);
  }
  world.run_for(10s);
  EXPECT_LE(get_health(scenario).disks[0].status->used_bytes, used_bytes);

  // Recovery must also find an entry that follows the flushes.
  Guest& trimming_guest = *fixture.clones[0].get_guest();
  trimming_guest.submit_request({nbd::Command::Flush});
  world.run_for(100us);
  trimming_guest.submit_request({nbd::Command::Trim, 0, 8, true});
  ASSERT_TRUE(is_success(world.run(trimming_guest.wait_until_idle(5s))));
  ASSERT_TRUE(is_success(world.run(trimming_guest.sync_volume())));
  Cluster::cut_power(scenario.get_agent(1));
  for (VolumeClient& clone : fixture.clones) {
    ASSERT_TRUE(is_success(world.run(clone.attach_volume(scenario.get_agent(0), true))));
    EXPECT_TRUE(scenario.verify_and_sync(*clone.get_guest()));
  }
}

TEST(FullClusterAttachTest, FrequentFlushesWithoutWritesDoNotQueue) {
  UnusedClones fixture;
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster(1));
  Scenario& scenario = fixture.scenario;
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(fixture.clones[0].attach_volume(scenario.get_agent(1), false))));
  Guest& guest = *fixture.clones[0].get_guest();
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(5s))));
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {20ms, 20ms};
  }
  for (int index = 0; index < 300; ++index) {
    guest.submit_request({nbd::Command::Flush});
    world.run_for(5ms);
  }
  world.run_for(500ms);
  EXPECT_EQ(world.run(guest.get_status()).value().durable_epoch, 300);
}

TEST(FullClusterAttachTest, AttachingAndDetachingClonesTakesNoSpace) {
  UnusedClones fixture;
  ASSERT_NO_FATAL_FAILURE(fixture.fill_cluster());
  Scenario& scenario = fixture.scenario;
  World& world = scenario.world;
  const uint64_t used_bytes = get_health(scenario).disks[0].status->used_bytes;

  for (VolumeClient& clone : fixture.clones) {
    ASSERT_TRUE(is_success(world.run(clone.attach_volume(scenario.get_agent(1), false))));
    ASSERT_TRUE(is_success(world.run(clone.get_guest()->wait_until_idle(5s))));
    ASSERT_TRUE(is_success(world.run(clone.detach_volume())));
    ASSERT_TRUE(is_success(world.run(clone.attach_volume(scenario.get_agent(1), false))));
    ASSERT_TRUE(is_success(world.run(clone.get_guest()->wait_until_idle(5s))));
  }
  world.run_for(10s);
  EXPECT_LE(get_health(scenario).disks[0].status->used_bytes, used_bytes);
}

// The volumes have more columns than the reserve has slots.
TEST(FullClusterAttachTest, EveryVolumeCanSaveATrim) {
  ClusterOptions options = get_full_cluster_options(3);
  options.disk_bytes = 16 * kMiB;
  Scenario scenario(options, 16 * kKiB);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  for (int index = 0; index < 40; ++index) {
    scenario.attach_new_volume(volumes.emplace_back(
        scenario.cluster,
        CreateVolumeRequest{.name = fmt::format("small{}", index), .size_bytes = 16 * kKiB}));
  }
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  ASSERT_FALSE(world.run(scenario.attach_new_volume(runaway).write_sequentially(10s)));
  for (VolumeClient& volume : volumes) {
    volume.get_guest()->submit_request({nbd::Command::Trim, 0, 8, true});
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(20s))));
  }
}

TEST(DetachedSnapshotSpaceTest, SnapshotsOfADetachedVolumeLeaveNoGarbage) {
  constexpr uint64_t kSlotBytes = 256 * kKiB;
  Scenario scenario(Scenario::get_default_options(3), 8 * kSlotBytes);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.volume.detach_volume())));
  std::deque<SnapshotClient> snapshots;
  for (int index = 0; index < 30; ++index) {
    snapshots.emplace_back(scenario.cluster, scenario.volume, fmt::format("s{}", index));
    ASSERT_TRUE(is_success(scenario.world.run(snapshots.back().create_snapshot())));
    scenario.world.run_for(2500ms);
  }
  scenario.world.run_for(60s);
  EXPECT_TRUE(
      is_success(scenario.world.run(audit_disk_space(scenario.cluster, 3 * (26 * kSlotBytes)))));
}

}  // namespace
}  // namespace firn::sim
