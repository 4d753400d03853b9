// Freeing space on full clusters, and beside snapshots and salvages.
#include "agent/ownership.h"
#include "controller/snapshot_metadata.h"
#include "controller/tombstone_archive.h"
#include "controller/volume_rename.h"
#include "metadata/recorded_garbage.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"
#include "simulation/scenarios/known_bug.h"

namespace firn::sim {
namespace {

// The writer of an idle volume learns of free space only from its next request.
TEST(FullClusterTrimTest, SnapshotOfAnotherVolumeSucceedsAtOnce) {
  Scenario scenario(get_full_cluster_options(3), 8 * kMiB);
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  VolumeClient quiet(scenario.cluster, {.name = "quiet", .size_bytes = kMiB});
  scenario.attach_new_volume(quiet);
  VolumeClient filler(scenario.cluster, {.name = "filler", .size_bytes = kDiskBytes});
  ASSERT_TRUE(is_success(world.run(filler.create_volume())));
  Node& agent = scenario.get_agent(1);
  Guest& filler_guest = *world.run(filler.attach_volume(agent, false)).value();
  ASSERT_TRUE(is_success(world.run(filler_guest.wait_until_idle(1s))));
  ASSERT_FALSE(world.run(filler_guest.write_sequentially(20s)));
  // Ends the waiting write, which would take the space that the trim frees.
  Cluster::cut_power(agent);
  scenario.cluster.start_node(agent);
  world.run_for(1s);
  ASSERT_EQ(get_health(scenario).disks[0].status->space_state, SpaceState::Full);

  guest.submit_request({nbd::Command::Trim, 0, guest.get_sector_count()});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(5s))));
  ASSERT_TRUE(is_success(world.run(guest.sync_volume())));
  SnapshotClient snapshot(scenario.cluster, quiet, "snapshot");
  EXPECT_TRUE(is_success(world.run(snapshot.create_snapshot())));
}

// Each volume leaves a partly filled extent per column, but fewer than eight extents of garbage.
void write_volumes_while_writable(uint64_t volume_bytes, uint32_t stripe_width,
                                  size_t volume_count_max) {
  SCOPED_TRACE(fmt::format("volume_bytes={} stripe_width={}", volume_bytes, stripe_width));
  ClusterOptions options = get_full_cluster_options(4);
  options.disks_per_server = 2;
  options.server.extent_blocks = 128;
  Scenario scenario(options, 16 * kKiB);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  while (volumes.size() < volume_count_max &&
         get_health(scenario).space.writable_bytes > 3 * volume_bytes) {
    VolumeClient& volume = volumes.emplace_back(
        scenario.cluster, CreateVolumeRequest{.name = fmt::format("image{}", volumes.size()),
                                              .size_bytes = volume_bytes,
                                              .stripe_width = stripe_width});
    SCOPED_TRACE(fmt::format("volume_count={} writable_bytes={}", volumes.size(),
                             get_health(scenario).space.writable_bytes));
    ASSERT_TRUE(is_success(world.run(volume.create_volume())));
    Guest& guest = *world.run(volume.attach_volume(scenario.get_agent(0), false)).value();
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(30s))));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(6s);
  }
  EXPECT_FALSE(volumes.empty());
}

TEST(SmallDetachedVolumesTest, WritesContinueWhileHealthShowsWritableBytes) {
  write_volumes_while_writable(2 * kMiB, 0, 15);  // The disks have no columns for more.
  write_volumes_while_writable(2 * kMiB, 3, SIZE_MAX);
  write_volumes_while_writable(6 * kMiB, 0, SIZE_MAX);
}

// Such a write waits before the disks have reached their reserve.
TEST(SmallDetachedVolumesTest, AreCleanedForAWriteOfSeveralExtents) {
  constexpr uint64_t kVolumeBytes = 512 * kKiB;
  Scenario scenario(get_full_cluster_options(3), 16 * kKiB);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  while (get_health(scenario).space.writable_bytes > 4 * kVolumeBytes) {
    VolumeClient& volume = volumes.emplace_back(
        scenario.cluster, CreateVolumeRequest{.name = fmt::format("image{}", volumes.size()),
                                              .size_bytes = kVolumeBytes});
    SCOPED_TRACE(fmt::format("volume_count={} writable_bytes={}", volumes.size(),
                             get_health(scenario).space.writable_bytes));
    Guest& guest = scenario.attach_new_volume(volume);
    guest.submit_request({nbd::Command::Write, 0, guest.get_sector_count()});
    ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(30s))));
    ASSERT_TRUE(overwrite_randomly(world, guest, kVolumeBytes * 3 / 4, 30s));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(6s);
  }
  EXPECT_FALSE(volumes.empty());
}

TEST(LargeOverwriteTest, CompletesOnAFullCluster) {
  Scenario scenario(get_full_cluster_options(3), kMiB);
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  VolumeClient filler(scenario.cluster, {.name = "filler", .size_bytes = kDiskBytes});
  ASSERT_FALSE(world.run(scenario.attach_new_volume(filler).write_sequentially(20s)));
  guest.submit_request({nbd::Command::Write, 0, kWriteSectors});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(10s))));
  guest.submit_request({nbd::Command::Write, 0, guest.get_sector_count()});
  EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(30s))));
}

// Corrupts the first byte of each map chunk on all disks, and returns the blocks that it changed.
std::vector<std::tuple<Disk*, uint64_t, Buffer>> corrupt_map_chunks(Scenario& scenario) {
  std::vector<std::tuple<Disk*, uint64_t, Buffer>> original_blocks;
  for (size_t index = 0; index < 3; ++index) {
    Disk* disk = scenario.get_server(index).disks[0];
    for (const uint64_t offset : disk->list_written_offsets()) {
      const Buffer block = disk->read_bytes(offset, Disk::kBlockBytes);
      if (as_string_view(block.get_span()).starts_with("FMAP")) {
        disk->corrupt_byte(offset);
        original_blocks.emplace_back(disk, offset, block);
      }
    }
  }
  return original_blocks;
}

// The operator may still bring back a disk with the missing data.
TEST(SalvagedGarbageTest, StaysIfTheSalvageHasMissedData) {
  constexpr uint64_t kVolumeBytes = 8 * kMiB;
  Scenario scenario(Scenario::get_default_options(3), kVolumeBytes);
  World& world = scenario.world;
  const CreateVolumeRequest copy{.name = "copy", .size_bytes = kVolumeBytes};
  ASSERT_TRUE(is_success(world.run(scenario.cluster.call_controller(copy))));
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, kVolumeBytes, 1s));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  const VolumeRecord detached = scenario.volume.read_record();
  ASSERT_GE(detached.garbage_bytes, get_freed_bytes_min(detached));
  corrupt_map_chunks(scenario);
  const SalvageVolumeRequest salvage{"volume", "copy"};
  const auto reply = world.run(scenario.cluster.call(scenario.get_agent(1), salvage));
  ASSERT_TRUE(is_success(reply));
  ASSERT_FALSE(reply->missing_ranges.empty());
  world.run_for(1min);
  EXPECT_EQ(scenario.volume.read_record().generation, detached.generation + 1);
}

// Nothing shows that the unreadable page does not refer to the older data.
TEST(UnreadableSnapshotTest, DoesNotKeepTheDataOfEarlierSnapshots) {
  constexpr uint64_t kVolumeBytes = 8 * kMiB;
  Scenario scenario(Scenario::get_default_options(3), kVolumeBytes);
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  SnapshotClient deleted(scenario.cluster, scenario.volume, "deleted");
  SnapshotClient damaged(scenario.cluster, scenario.volume, "damaged");
  for (SnapshotClient* snapshot : {&deleted, &damaged}) {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(is_success(world.run(snapshot->create_snapshot())));
    guest.submit_request({nbd::Command::Trim, 0, guest.get_sector_count()});
  }
  world.run_for(30s);
  ASSERT_GE(corrupt_map_chunks(scenario).size(), 3);
  ASSERT_TRUE(is_success(world.run(deleted.delete_snapshot())));
  world.run_for(30s);
  const uint64_t stored_bytes = world.run(guest.get_status())->stored_bytes;
  expect_known_bug("K44", [&] { EXPECT_LT(stored_bytes, kVolumeBytes * 3 / 2); });
}

TEST(UnreadableSnapshotTest, KeepsItsOwnDataButNotThatOfLaterSnapshots) {
  constexpr uint64_t kVolumeBytes = 8 * kMiB;
  Scenario scenario(Scenario::get_default_options(3), kVolumeBytes);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  SnapshotClient damaged(scenario.cluster, scenario.volume, "damaged");
  ASSERT_TRUE(is_success(world.run(damaged.create_snapshot())));
  ASSERT_TRUE(is_success(world.run(damaged.verify_content(scenario.get_agent(1)))));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  Guest& guest = *world.run(scenario.volume.attach_volume(scenario.get_agent(0), false)).value();
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  const auto original_blocks = corrupt_map_chunks(scenario);
  ASSERT_GE(original_blocks.size(), 3);

  // The trim keeps later pages from being deltas on the corrupt ones.
  const GuestRequest trim{nbd::Command::Trim, 0, guest.get_sector_count()};
  guest.submit_request(trim);
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  SnapshotClient deleted(scenario.cluster, scenario.volume, "deleted");
  ASSERT_TRUE(is_success(world.run(deleted.create_snapshot())));
  guest.submit_request(trim);
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  ASSERT_TRUE(is_success(world.run(deleted.delete_snapshot())));
  world.run_for(30s);
  EXPECT_LT(world.run(guest.get_status())->stored_bytes, kVolumeBytes * 3 / 2);

  for (const auto& [disk, offset, block] : original_blocks) {
    disk->write_bytes(offset, block.get_span());
  }
  EXPECT_TRUE(is_success(world.run(damaged.verify_content(scenario.get_agent(1)))));
}

// Leaves a sweep that fails for lack of disks, and then claims the volume as a salvage does.
void claim_during_failing_reclaim(Scenario& scenario) {
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  SnapshotClient snapshot(scenario.cluster, scenario.volume, "snapshot");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  world.run_for(10s);
  Cluster::cut_power(scenario.get_server(0));
  Cluster::cut_power(scenario.get_server(1));
  ASSERT_FALSE(world.run(snapshot.delete_snapshot()));
  world.run_for(1min);
  ASSERT_NE(scenario.volume.read_record().reclaim_request_count, 0);

  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world.run(claim_generation(metadata, "volume", {}))));
}

TEST(FailingReclaimTest, PausesAfterTheClaimOfASalvage) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.controller.transfer_timeout = 4min;
  Scenario scenario(options);
  World& world = scenario.world;
  ASSERT_NO_FATAL_FAILURE(claim_during_failing_reclaim(scenario));
  const Generation claimed_generation = scenario.volume.read_record().generation;
  world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().generation, claimed_generation);

  scenario.cluster.start_node(scenario.get_server(0));
  scenario.cluster.start_node(scenario.get_server(1));
  world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().reclaim_request_count, 0);
}

TEST(FailingReclaimTest, StaysPausedAfterAChangeOfTheLeader) {
  Scenario scenario(Scenario::get_default_options(3));
  ASSERT_NO_FATAL_FAILURE(claim_during_failing_reclaim(scenario));
  const Generation claimed_generation = scenario.volume.read_record().generation;
  Node& controller = scenario.cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  scenario.cluster.start_node(controller);
  scenario.world.run_for(3min);
  EXPECT_EQ(scenario.volume.read_record().generation, claimed_generation);
}

TEST(LateReclaimTest, WaitsForTheSalvageOfARenamedVolume) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const VolumeRecord claimed = world.run(claim_generation(metadata, "volume", {})).value();
  const VolumeRecord renamed = world.run(rename_volume(metadata, claimed, "renamed")).value();
  ASSERT_TRUE(is_success(world.run(request_reclaim(metadata, renamed.name, renamed.id))));
  world.run_for(30s);
  EXPECT_EQ(world.run(get_volume(metadata, renamed.name)).value().generation, renamed.generation);
}

TEST(LateReclaimTest, RunsAfterTheLatestSalvageOfARenamedVolume) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const VolumeRecord fenced = world.run(claim_generation(metadata, "volume", {})).value();
  ASSERT_TRUE(is_success(world.run(rename_volume(metadata, fenced, "second"))));
  const VolumeRecord claimed = world.run(claim_generation(metadata, "second", {})).value();
  const VolumeRecord renamed = world.run(rename_volume(metadata, claimed, "third")).value();
  VolumeClient successor(scenario.cluster, {.name = "second", .size_bytes = kMiB});
  ASSERT_TRUE(is_success(world.run(successor.create_volume())));
  ASSERT_TRUE(is_success(world.run(request_reclaim(metadata, renamed.name, renamed.id))));

  world.run(record_salvage_state(metadata, fenced, /*is_running=*/false));
  world.run(record_salvage_state(metadata, claimed, /*is_running=*/true));
  world.run_for(45s);
  const VolumeRecord paused = world.run(get_volume(metadata, renamed.name)).value();
  EXPECT_EQ(paused.generation, renamed.generation);
  EXPECT_EQ(paused.salvage_heartbeat_count, 1);

  world.run(record_salvage_state(metadata, claimed, /*is_running=*/false));
  world.run_for(45s);
  EXPECT_EQ(world.run(get_volume(metadata, renamed.name)).value().reclaim_request_count, 0);
}

// The reclaimer reads the record several requests before it claims a generation.
TEST(LateReclaimTest, FencesNoSalvageThatBeginsDuringItsFirstAttempt) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.controller.reconcile_interval = 20ms;
  Scenario scenario(options);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const VolumeId volume_id = scenario.volume.read_record().id;
  for (Duration delay = 0ms; delay < 30ms; delay += 500us) {
    ASSERT_TRUE(is_success(world.run(request_reclaim(metadata, "volume", volume_id))));
    world.run_for(delay);
    const VolumeRecord claimed = world.run(claim_generation(metadata, "volume", {})).value();
    world.run_for(200ms);
    ASSERT_EQ(scenario.volume.read_record().generation, claimed.generation);
    world.run(record_salvage_state(metadata, claimed, /*is_running=*/false));
    world.run_for(2s);
    ASSERT_EQ(scenario.volume.read_record().reclaim_request_count, 0);
  }
}

TEST(LateReclaimTest, WaitsForTheEndOfALongSalvage) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.controller.transfer_timeout = 2min;
  Scenario scenario(options);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  Process& client = scenario.cluster.get_client();
  MetadataStore& metadata = client.get_metadata_store();
  const VolumeRecord claimed = world.run(claim_generation(metadata, "volume", {})).value();
  ASSERT_TRUE(is_success(world.run(request_reclaim(metadata, claimed.name, claimed.id))));
  const auto run_salvage = [&]() -> Task<> {
    TaskScope heartbeat;
    heartbeat.spawn(run_salvage_heartbeat(client, metadata, claimed));
    co_await client.sleep_for(4min);
  };
  world.run(run_salvage());
  EXPECT_EQ(scenario.volume.read_record().generation, claimed.generation);
  world.run(record_salvage_state(metadata, claimed, /*is_running=*/false));
  world.run_for(45s);
  EXPECT_EQ(scenario.volume.read_record().reclaim_request_count, 0);
}

// A rebuild has discarded the clone, which requests no reclaim of its parent.
TEST(ArchivedCloneTest, IsReleasedByTheNextReclaimOfItsParent) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  SnapshotClient snapshot(scenario.cluster, scenario.volume, "snapshot");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  VolumeClient clone(scenario.cluster, snapshot.describe_clone("clone"));
  ASSERT_TRUE(is_success(world.run(clone.create_volume())));
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world.run(archive_volume_ids(metadata, {clone.read_record().id}))));
  const std::string key = get_record_key<VolumeRecord>("clone");
  const Revision revision = world.run(metadata.get(key)).value().revision;
  ASSERT_TRUE(is_success(world.run(metadata.compare_and_swap(key, revision, std::nullopt))));
  const auto count_clones = [&] {
    return world.run(change_snapshots(scenario.cluster, scenario.volume.read_record(), {}))
        .value()
        .clone_ids.size();
  };
  ASSERT_EQ(count_clones(), 1);
  ASSERT_TRUE(is_success(world.run(snapshot.delete_snapshot())));
  world.run_for(30s);
  EXPECT_EQ(count_clones(), 0);
}

TEST(RunningReclaimTest, PausesAfterTheClaimOfASalvage) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  SnapshotClient snapshot(scenario.cluster, scenario.volume, "snapshot");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  world.run_for(10s);
  ASSERT_TRUE(is_success(world.run(snapshot.delete_snapshot())));

  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const Result<VolumeRecord> claimed = world.run(claim_generation(metadata, "volume", {}));
  ASSERT_TRUE(is_success(claimed));
  ASSERT_NE(claimed->reclaim_request_count, 0);
  world.run_for(1min);
  EXPECT_EQ(scenario.volume.read_record().generation, claimed->generation);
}

}  // namespace
}  // namespace firn::sim
