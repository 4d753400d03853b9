// Operations that change no data take no slot of full disks.
#include <deque>

#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

// The new size needs a second map page.
constexpr uint64_t kOldBytes = kMiB;
constexpr uint64_t kNewBytes = 20 * kMiB;

// Succeeds once a write of one block of new data waits. Queues more, which take what is freed
// later.
testing::AssertionResult fill_remaining_space(World& world, Guest& guest) {
  for (uint32_t sector = 0; sector < guest.get_sector_count(); sector += 8) {
    guest.submit_request({nbd::Command::Write, sector, 8});
    if (!world.run(guest.wait_until_idle(10s))) {
      for (uint32_t index = 1; index <= 32; ++index) {
        guest.submit_request({nbd::Command::Write, sector + (8 * index), 8});
      }
      return testing::AssertionSuccess();
    }
  }
  return testing::AssertionFailure() << "the disks have space for the whole volume";
}

uint64_t measure_volume_bytes(Scenario& scenario, VolumeId volume_id) {
  uint64_t used_bytes = 0;
  const ClusterHealth health = get_health(scenario);
  for (const ColumnUsage& usage : health.disks[0].status->column_usages) {
    used_bytes += usage.column_id.volume_id == volume_id ? usage.used_bytes : 0;
  }
  return used_bytes;
}

class FullClusterCheckpointTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(is_success(world_.run(volume_.create_volume(kOldBytes)))); }

  void fill_cluster_and_attach() {
    ASSERT_FALSE(world_.run(scenario_.attach_new_volume(runaway_).write_sequentially(10s)));
    // The waiting write of 64 KiB can leave a few chunks outside the reserve, which anyone may
    // take.
    ASSERT_TRUE(fill_remaining_space(world_, scenario_.guest));
    ASSERT_NO_FATAL_FAILURE(attach_volume(1));
    initial_used_bytes_ = measure_used_bytes();
    ASSERT_EQ(get_health(scenario_).disks[0].status->space_state, SpaceState::Full);
  }

  // Connecting compares the whole volume with its history.
  void attach_volume(size_t agent_index) {
    ASSERT_TRUE(
        is_success(world_.run(volume_.attach_volume(scenario_.get_agent(agent_index), true))));
    ASSERT_TRUE(is_success(world_.run(volume_.get_guest()->wait_until_idle(20s))));
  }

  uint64_t measure_used_bytes() {
    world_.run_for(10s);
    return get_health(scenario_).disks[0].status->used_bytes;
  }

  Scenario scenario_{get_full_cluster_options(3), kMiB};
  World& world_ = scenario_.world;
  VolumeClient volume_{scenario_.cluster, {.name = "idle", .size_bytes = kNewBytes}};
  VolumeClient runaway_{scenario_.cluster, {.name = "runaway", .size_bytes = kDiskBytes}};
  uint64_t initial_used_bytes_ = 0;
};

TEST_F(FullClusterCheckpointTest, DetachWithoutWritesTakesNoSpace) {
  ASSERT_NO_FATAL_FAILURE(attach_volume(0));
  ASSERT_TRUE(is_success(world_.run(volume_.get_guest()->write_sequentially(1s))));
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_attach());
  ASSERT_TRUE(is_success(world_.run(volume_.get_guest()->sync_volume())));
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  EXPECT_LE(measure_used_bytes(), initial_used_bytes_);
  attach_volume(0);
}

TEST_F(FullClusterCheckpointTest, ResizeTakesNoSpaceAndSurvivesAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_attach());
  Guest& guest = *volume_.get_guest();
  ASSERT_TRUE(is_success(world_.run(volume_.resize_volume(kNewBytes))));
  ASSERT_TRUE(is_success(world_.run(volume_.reload_attachment(guest))));
  ASSERT_TRUE(is_success(world_.run(guest.wait_until_idle(20s))));
  ASSERT_EQ(guest.get_sector_count() * kSectorBytes, kNewBytes);
  EXPECT_LE(measure_used_bytes(), initial_used_bytes_);

  guest.submit_request({nbd::Command::Trim, 8, guest.get_sector_count() - 8, true});
  ASSERT_TRUE(scenario_.verify_and_sync(guest));
  Cluster::cut_power(scenario_.get_agent(1));
  attach_volume(0);
}

Task<> delete_snapshot_after(Cluster& cluster, SnapshotClient& snapshot, Duration delay) {
  co_await cluster.get_client().sleep_for(delay);
  EXPECT_TRUE(is_success(co_await snapshot.delete_snapshot()));
}

// N1218. The checkpoint of the deletion is requested while a root saves the first flush.
TEST_F(FullClusterCheckpointTest, FlushDoesNotQueueBehindAWaitingCheckpoint) {
  ASSERT_NO_FATAL_FAILURE(attach_volume(0));
  ASSERT_TRUE(is_success(world_.run(volume_.get_guest()->write_sequentially(1s))));
  SnapshotClient snapshot(scenario_.cluster, volume_, "nightly");
  ASSERT_TRUE(is_success(world_.run(snapshot.create_snapshot())));
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_attach());
  for (size_t index = 0; index < 3; ++index) {
    scenario_.get_server(index).disks[0]->get_conditions().latency = {150ms, 150ms};
  }
  Guest& guest = *volume_.get_guest();
  const uint64_t checkpoint_count = world_.run(guest.get_status())->checkpoint_count;
  guest.submit_request({nbd::Command::Flush});
  TaskScope deletion;
  deletion.spawn(delete_snapshot_after(scenario_.cluster, snapshot, 30ms));
  world_.run_for(100ms);
  ASSERT_TRUE(is_success(world_.run(guest.sync_volume())));
  EXPECT_EQ(world_.run(guest.get_status())->checkpoint_count, checkpoint_count);
  world_.run_for(10s);
  EXPECT_TRUE(deletion.empty());
}

// N357. The detach follows the first of the records that copy the victim.
TEST(FullClusterCleaningTest, DetachLeavesNoPartialCopy) {
  ClusterOptions options = get_full_cluster_options(3);
  options.server.extent_blocks = 256;
  options.volume.record_payload_bytes_max = 16 * kKiB;
  options.volume.cleaning = CleaningMode::Agent;
  Scenario scenario(options, kMiB);
  World& world = scenario.world;
  VolumeClient volume(scenario.cluster, {.name = "trimmed", .size_bytes = 960 * kKiB});
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& guest = scenario.attach_new_volume(volume);
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  ASSERT_FALSE(world.run(scenario.attach_new_volume(runaway).write_sequentially(10s)));
  ASSERT_TRUE(fill_remaining_space(world, scenario.guest));
  const VolumeId volume_id = volume.read_record().id;
  const uint64_t initial_bytes = measure_volume_bytes(scenario, volume_id);
  const uint64_t cleaned_bytes = world.run(guest.get_status())->cleaned_bytes;
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {5ms, 10ms};
  }
  for (uint32_t sector = 0; sector < guest.get_sector_count(); sector += 128) {
    guest.submit_request({nbd::Command::Trim, sector, 24});
  }
  for (int count = 0; world.run(guest.get_status())->cleaned_bytes == cleaned_bytes; ++count) {
    ASSERT_LT(count, 10'000);
    world.run_for(2ms);
  }
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  world.run_for(2s);
  EXPECT_LT(measure_volume_bytes(scenario, volume_id), initial_bytes);
}

// Detached volumes with one snapshot each, which outnumber the slots of the reserve.
class FullClusterRollbackTest : public testing::Test {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(3);
    options.disk_bytes = 12 * kMiB;
    return options;
  }

  void SetUp() override {
    const SnapshotChange change{
        .action = SnapshotAction::Create, .snapshot_name = "base", .request_id = 1};
    for (int index = 0; index < 24; ++index) {
      VolumeClient& volume = volumes_.emplace_back(
          scenario_.cluster,
          CreateVolumeRequest{.name = fmt::format("idle{}", index), .size_bytes = 16 * kKiB});
      ASSERT_TRUE(is_success(world_.run(volume.create_volume())));
      const Result<SnapshotState> state =
          world_.run(change_snapshots(scenario_.cluster, volume.read_record(), change));
      ASSERT_TRUE(is_success(state));
      snapshot_ids_.push_back(state->snapshot->id);
    }
  }

  void fill_cluster() {
    ASSERT_FALSE(world_.run(scenario_.attach_new_volume(runaway_).write_sequentially(10s)));
  }

  Result<SnapshotState> roll_back_volume(size_t index) {
    const VolumeRecord record = volumes_[index].read_record();
    const SnapshotChange change{.action = SnapshotAction::Rollback,
                                .snapshot_id = snapshot_ids_[index],
                                .snapshot_name = "base",
                                .last_attachment_id = record.get_last_attachment_id()};
    return world_.run(change_snapshots(scenario_.cluster, record, change));
  }

  Scenario scenario_{get_options(), 16 * kKiB};
  World& world_ = scenario_.world;
  std::deque<VolumeClient> volumes_;
  std::vector<SnapshotId> snapshot_ids_;
  VolumeClient runaway_{scenario_.cluster, {.name = "runaway", .size_bytes = kDiskBytes}};
};

TEST_F(FullClusterRollbackTest, RollbacksThatFreeNothingTakeNoSpace) {
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  const DiskStatus filled = get_health(scenario_).disks[0].status.value();
  const uint64_t used_bytes = filled.used_bytes;
  ASSERT_LE(filled.usable_bytes.value(), used_bytes + (256 * kKiB));
  for (size_t index = 0; index < volumes_.size(); ++index) {
    const Result<SnapshotState> state = roll_back_volume(index);
    ASSERT_TRUE(state || has_error_code(state, ErrorCode::NoSpace)) << state.error().message;
  }
  // The accounts of the rollbacks' writers lower `usable_bytes` for up to 11 s.
  world_.run_for(12s);
  // The waiting write may have left space outside the reserve.
  const DiskStatus status = get_health(scenario_).disks[0].status.value();
  EXPECT_LE(status.used_bytes, std::max(used_bytes, status.usable_bytes.value()));
  ASSERT_TRUE(is_success(world_.run(volumes_[0].attach_volume(scenario_.get_agent(1), false))));
  EXPECT_TRUE(scenario_.verify_and_sync(*volumes_[0].get_guest()));

  ASSERT_TRUE(is_success(world_.run(runaway_.detach_volume())));
  Node& controller = scenario_.cluster.get_node(Role::Controller, 0);
  ASSERT_TRUE(
      is_success(world_.run(scenario_.cluster.call(controller, DeleteVolumeRequest{"runaway"}))));
  world_.run_for(10s);
  EXPECT_TRUE(is_success(roll_back_volume(1)));
}

TEST_F(FullClusterRollbackTest, RefusedRollbackKeepsSavedGuestsRestorable) {
  ASSERT_TRUE(is_success(world_.run(volumes_[0].attach_volume(scenario_.get_agent(1), false))));
  ASSERT_TRUE(is_success(world_.run(volumes_[0].detach_volume())));
  const SnapshotChange change{
      .action = SnapshotAction::Create, .snapshot_name = "second", .request_id = 2};
  ASSERT_TRUE(is_success(
      world_.run(change_snapshots(scenario_.cluster, volumes_[0].read_record(), change))));
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  // These take the slots that the waiting write has left outside the reserve.
  for (size_t index = 1; index < volumes_.size(); ++index) {
    std::ignore = roll_back_volume(index);
  }
  const VolumeRecord original = volumes_[0].read_record();
  ASSERT_EQ(original.list_restorable_attachments().size(), 1);
  ASSERT_TRUE(has_error_code(roll_back_volume(0), ErrorCode::NoSpace));
  EXPECT_EQ(volumes_[0].read_record().ended_attachments, original.ended_attachments);
}

TEST_F(FullClusterRollbackTest, DetachOfAnUnchangedVolumeDoesNotWaitForTheTimeout) {
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  ASSERT_TRUE(is_success(world_.run(volumes_[0].attach_volume(scenario_.get_agent(1), false))));
  world_.run_for(5s);
  const Duration start_time = world_.get_elapsed_time();
  ASSERT_TRUE(is_success(world_.run(volumes_[0].detach_volume())));
  EXPECT_LT(world_.get_elapsed_time() - start_time, 2s);
}

TEST_F(FullClusterRollbackTest, RollbackThatFreesAnExtentCompletesAndCanBeRepeated) {
  ASSERT_TRUE(is_success(world_.run(volumes_[0].attach_volume(scenario_.get_agent(1), false))));
  ASSERT_TRUE(is_success(world_.run(volumes_[0].get_guest()->write_sequentially(1s))));
  ASSERT_TRUE(is_success(world_.run(volumes_[0].detach_volume())));
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  EXPECT_TRUE(is_success(roll_back_volume(0)));
  EXPECT_TRUE(is_success(roll_back_volume(0)));
}

}  // namespace
}  // namespace firn::sim
