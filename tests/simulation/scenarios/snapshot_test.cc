// Snapshots and clones of volumes with several map pages, under named faults.
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "controller/disk_administration.h"
#include "controller/metadata_rebuild.h"
#include "format/map_page.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"
#include "volume/snapshot/snapshot_reader.h"
#include "volume/snapshot/snapshot_references.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 18 * kMiB;
// Requests go to the first 1.5 MiB of both pages.
constexpr uint32_t kRequestSectors = 32;
constexpr uint32_t kSlotsPerPage = 3 * kSectorsPerMiB / 2 / kRequestSectors;
constexpr uint32_t kSlotCount = 2 * kSlotsPerPage;

uint32_t get_first_sector(uint32_t slot) {
  return (slot / kSlotsPerPage * kPageSectors) + (slot % kSlotsPerPage * kRequestSectors);
}

ClusterOptions get_options(uint64_t disk_bytes) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.disk_bytes = disk_bytes;
  options.server.extent_blocks = 16;
  options.volume.undurable_bytes_max = 256 * kKiB;
  options.volume.idle_delay = 500ms;
  options.controller.lost_grace_period = 1h;
  return options;
}

class SnapshotTest : public testing::Test {
 protected:
  explicit SnapshotTest(uint64_t disk_bytes = kGiB) : SnapshotTest(get_options(disk_bytes)) {}
  explicit SnapshotTest(const ClusterOptions& options) : scenario_(options, kVolumeBytes) {}

  void write_slot(Guest& guest, uint32_t slot, nbd::Command command = nbd::Command::Write) {
    ASSERT_TRUE(is_success(world_.run(guest.wait_until_idle(20s))));
    guest.submit_request({command, get_first_sector(slot), kRequestSectors});
    ASSERT_TRUE(is_success(world_.run(guest.wait_until_idle(20s))));
  }

  void fill_volume() {
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      write_slot(scenario_.guest, slot);
    }
  }

  // Four of five requests go to an eighth of the data.
  void overwrite_randomly(Guest& guest, int request_count) {
    for (int index = 0; index < request_count; ++index) {
      const uint32_t slot = world_.draw_boolean(0.8)
                                ? 8 * world_.draw_integer(0, (kSlotCount / 8) - 1)
                                : world_.draw_integer(0, kSlotCount - 1);
      write_slot(guest, slot, world_.draw_boolean(0.05) ? nbd::Command::Trim : nbd::Command::Write);
    }
  }

  Result<void> try_snapshot(VolumeClient& volume) {
    SnapshotClient& snapshot =
        snapshots_.emplace_back(cluster_, volume, fmt::format("snapshot{}", snapshots_.size()));
    if (const auto created = world_.run(snapshot.create_snapshot()); !created) {
      snapshots_.pop_back();
      return forward_error(created);
    }
    FIRN_CHECK(world_.run(snapshot.verify_content(scenario_.get_agent(1))));
    return {};
  }

  SnapshotClient& take_snapshot(VolumeClient& volume) {
    FIRN_CHECK(try_snapshot(volume));
    return snapshots_.back();
  }

  VolumeClient& create_clone(const SnapshotClient& snapshot) {
    VolumeClient& clone = clones_.emplace_back(
        cluster_, snapshot.describe_clone(fmt::format("clone{}", clones_.size())));
    clone.get_history().set_last_tag(clones_.size() << 24U);
    clone.get_history().add_replacement(0, snapshot.get_image()).is_confirmed = true;
    scenario_.attach_new_volume(clone);
    return clone;
  }

  void delete_volume(VolumeClient& volume) {
    ASSERT_TRUE(is_success(world_.run(volume.detach_volume())));
    ASSERT_TRUE(is_success(world_.run(detach_snapshots(cluster_, volume.read_record(), {}))));
    const DeleteVolumeRequest request{volume.get_volume().name};
    ASSERT_TRUE(is_success(world_.run(cluster_.call_controller(request))));
  }

  void verify_snapshots() {
    const SnapshotClient* previous = nullptr;
    for (SnapshotClient& snapshot : snapshots_) {
      if (!snapshot.may_be_deleted()) {
        EXPECT_TRUE(is_success(world_.run(snapshot.verify_content(scenario_.get_agent(1)))));
        EXPECT_TRUE(is_success(
            world_.run(snapshot.verify_changes(previous != nullptr ? *previous : snapshot))));
        previous = &snapshot;
      }
    }
  }

  // Each of the three replicas may use `ratio` times `data_bytes`, plus its open extents.
  testing::AssertionResult wait_for_space(double ratio, uint64_t data_bytes) {
    const auto limit = static_cast<uint64_t>(3 * ((ratio * data_bytes) + (768 * kKiB)));
    const auto audit = [&] { return audit_disk_space(cluster_, limit); };
    return is_success(world_.run(retry_until_success(cluster_, 1min, audit)));
  }

  void restart_node(Node& node) {
    Cluster::kill_node(node);
    cluster_.start_node(node);
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Cluster& cluster_ = scenario_.cluster;
  VolumeClient& volume_ = scenario_.volume;
  std::deque<VolumeClient> clones_;
  std::deque<SnapshotClient> snapshots_;
};

TEST_F(SnapshotTest, ListingReadsTheDirectoriesOfManySnapshotsConcurrently) {
  const auto time_listing = [&] {
    const Duration start_time = world_.get_elapsed_time();
    EXPECT_TRUE(is_success(world_.run(list_snapshots(cluster_, "volume", true))));
    return world_.get_elapsed_time() - start_time;
  };
  const auto add_snapshots = [&](int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      const SnapshotChange change{.action = SnapshotAction::Create,
                                  .snapshot_name = fmt::format("s{}", index)};
      ASSERT_TRUE(
          is_success(world_.run(change_snapshots(cluster_, volume_.read_record(), change))));
    }
  };
  write_slot(scenario_.guest, 0);
  add_snapshots(0, 1);
  time_listing();  // Opens the connections.
  const Duration single_duration = time_listing();
  add_snapshots(1, 128);
  EXPECT_LT(time_listing(), 4 * single_duration);
}

TEST_F(SnapshotTest, CloneBeyondTheAncestorLimitIsRefusedWithTheRemedy) {
  write_slot(scenario_.guest, 0);
  VolumeRecord parent = volume_.read_record();
  for (size_t index = 0; index <= kAncestorCountMax; ++index) {
    const SnapshotChange change{.action = SnapshotAction::Create, .snapshot_name = "base"};
    const Result<SnapshotState> state = world_.run(change_snapshots(cluster_, parent, change));
    ASSERT_TRUE(is_success(state));
    CreateVolumeRequest request{fmt::format("clone{}", index), parent.size_bytes, 3};
    request.origin = {parent.id, parent.name, state->snapshot->id, "base"};
    const Result<EmptyReply> created = world_.run(cluster_.call_controller(request));
    if (index == kAncestorCountMax) {
      ASSERT_FALSE(created);
      EXPECT_THAT(created.error().message,
                  testing::HasSubstr("`firn volume flatten " + parent.name));
    } else {
      ASSERT_TRUE(is_success(created));
      parent = VolumeClient(cluster_, request).read_record();
    }
  }
}

TEST_F(SnapshotTest, RollingSnapshotsUseLittleMoreSpaceThanTheyReferTo) {
  constexpr size_t kKeptCount = 4;
  fill_volume();
  for (size_t index = 0; index < 10; ++index) {
    overwrite_randomly(scenario_.guest, 200);
    take_snapshot(volume_);
    if (index >= kKeptCount) {
      ASSERT_TRUE(is_success(world_.run(snapshots_[index - kKeptCount].delete_snapshot())));
    }
  }
  const auto list = world_.run(list_snapshots(cluster_, "volume", true));
  ASSERT_TRUE(is_success(list));
  uint64_t used_bytes = 0;
  for (const SnapshotUsage& usage : list->usages) {
    used_bytes += usage.used_bytes;
  }
  EXPECT_TRUE(wait_for_space(1.4, used_bytes));
  verify_snapshots();
  EXPECT_TRUE(scenario_.verify_and_sync(scenario_.guest));
}

class LargeExtentSnapshotTest : public SnapshotTest {
 protected:
  LargeExtentSnapshotTest() : SnapshotTest(get_large_extent_options()) {}

  static ClusterOptions get_large_extent_options() {
    ClusterOptions options = get_options(kGiB);
    options.server.extent_blocks = kMiB / kBlockBytes;
    return options;
  }
};

TEST_F(LargeExtentSnapshotTest, SweepsExtentsThatFillAfterTheSnapshot) {
  Guest& guest = scenario_.guest;
  for (uint32_t slot = 0; slot < 8; ++slot) {
    write_slot(guest, slot);
    ASSERT_TRUE(is_success(world_.run(guest.sync_volume())));
  }
  take_snapshot(volume_);
  fill_volume();
  fill_volume();
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    write_slot(guest, slot, nbd::Command::Trim);
  }
  world_.run_for(20s);
  // Without a sweep, each of the four columns keeps one full extent.
  EXPECT_LT(world_.run(guest.get_status()).value().stored_bytes, 3 * kMiB);
  verify_snapshots();
}

TEST_F(SnapshotTest, SweepsSurviveRestartsAndKeepChangedRangesExact) {
  fill_volume();
  take_snapshot(volume_);
  for (Duration delay = 1ms; delay < 300ms; delay = delay * 3 / 2) {
    overwrite_randomly(scenario_.guest, 100);
    SnapshotClient& deleted = take_snapshot(volume_);
    overwrite_randomly(scenario_.guest, 100);
    take_snapshot(volume_);
    ASSERT_TRUE(is_success(world_.run(deleted.delete_snapshot())));
    world_.run_for(delay);
    restart_node(scenario_.get_agent(0));
    SnapshotClient& latest = take_snapshot(volume_);
    EXPECT_TRUE(is_success(world_.run(latest.verify_changes(snapshots_[0]))));
    ASSERT_TRUE(is_success(world_.run(latest.delete_snapshot())));
    ASSERT_TRUE(is_success(world_.run(snapshots_[snapshots_.size() - 2].delete_snapshot())));
  }
  verify_snapshots();
}

// Such a snapshot refers to the copies, while the earlier ones still refer to the victims.
TEST_F(SnapshotTest, ChangedRangesAreExactForASnapshotDuringASweepPass) {
  fill_volume();
  for (Duration delay = 0ms; delay < 600ms; delay += 50ms) {
    SnapshotClient& deleted = take_snapshot(volume_);
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      if (world_.draw_boolean(0.7)) {
        write_slot(scenario_.guest, slot);
      }
    }
    SnapshotClient& base = take_snapshot(volume_);
    world_.run_for(2s);
    world_.get_network().set_extra_delay(scenario_.get_agent(0).get_host(), {20ms, 20ms});
    ASSERT_TRUE(is_success(world_.run(deleted.delete_snapshot())));
    world_.run_for(delay);
    SnapshotClient latest(cluster_, volume_, "latest");
    ASSERT_TRUE(is_success(world_.run(latest.create_snapshot())));
    Cluster::kill_node(scenario_.get_agent(0));
    ASSERT_TRUE(is_success(world_.run(latest.verify_content(scenario_.get_agent(1)))));
    const auto verify_changes = [&] { return latest.verify_changes(base); };
    EXPECT_TRUE(is_success(world_.run(retry_until_success(cluster_, 1min, verify_changes))));
    world_.get_network().set_extra_delay(scenario_.get_agent(0).get_host(), {});
    cluster_.start_node(scenario_.get_agent(0));
    ASSERT_TRUE(is_success(world_.run(latest.delete_snapshot())));
    ASSERT_TRUE(is_success(world_.run(base.delete_snapshot())));
  }
}

TEST_F(SnapshotTest, ReaderFollowsMovedDataWhileAServerIsDown) {
  fill_volume();
  SnapshotClient& deleted = take_snapshot(volume_);
  for (uint32_t slot = 0; slot < kSlotCount; slot += 2) {
    write_slot(scenario_.guest, slot);
  }
  SnapshotClient& kept = take_snapshot(volume_);
  ASSERT_TRUE(is_success(world_.run(deleted.delete_snapshot())));
  ASSERT_TRUE(wait_for_space(1.4, 3 * kMiB));
  Cluster::kill_node(scenario_.get_server(0));
  EXPECT_TRUE(is_success(world_.run(kept.verify_content(scenario_.get_agent(1)))));
}

TEST_F(SnapshotTest, ReadersReportNoDamageAfterColumnsHaveMoved) {
  fill_volume();
  SnapshotClient& snapshot = take_snapshot(volume_);
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  Guest& guest = *world_.run(volume_.attach_volume(scenario_.get_agent(0), false)).value();
  ASSERT_TRUE(is_success(world_.run(guest.wait_until_idle(20s))));
  const auto warnings = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", warnings));
  spdlog::set_level(spdlog::level::warn);
  MetadataStore& metadata = cluster_.get_client().get_metadata_store();
  for (size_t index = 0; index < cluster_.count_nodes(Role::Server); ++index) {
    const Node& server = scenario_.get_server(index);
    ASSERT_TRUE(world_.run(set_disk_draining(metadata, server.disk_ids[0], true)));
    const ListColumnsRequest request{server.disk_ids[0]};
    for (int count = 0; !world_.run(cluster_.call(server, request))->columns.empty(); ++count) {
      ASSERT_LT(count, 1000);
      guest.submit_request({nbd::Command::Read, 0, kSlotsPerPage * kRequestSectors});
      ASSERT_TRUE(is_success(world_.run(snapshot.verify_content(scenario_.get_agent(1)))));
      world_.run_for(100ms);
    }
    ASSERT_TRUE(world_.run(set_disk_draining(metadata, server.disk_ids[0], false)));
  }
  EXPECT_TRUE(scenario_.verify_and_sync(guest));
  EXPECT_THAT(warnings->last_formatted(),
              testing::Each(testing::Not(testing::HasSubstr("no valid copy"))));
}

TEST_F(SnapshotTest, PageListsCountTowardsTheMemoryLimit) {
  fill_volume();
  take_snapshot(volume_);
  Process& process = cluster_.get_client();
  DiskClient disks(process, process.get_metadata_store(), cluster_.get_rpc());
  world_.run_for(1s);
  VolumeOptions options;
  options.memory_budget = std::make_shared<MemoryBudget>(kMiB);
  const auto get_free_bytes = [&] {
    return MemoryBudget::Account(*options.memory_budget).update(0, kMiB);
  };
  WorkScheduler scheduler(process, options.work_slice);
  SnapshotReader reader({process, process.get_metadata_store(), disks, options, scheduler},
                        volume_.read_record());
  ASSERT_TRUE(is_success(world_.run(reader.open())));
  const auto load_maps = [&](SnapshotView& view) -> Task<Result<void>> {
    MapHistory history(view.store, view.work);
    const Result<void> loaded = co_await load_snapshot_maps(history, view.store.catalog.snapshots);
    EXPECT_LT(get_free_bytes(), kMiB);
    co_return loaded;
  };
  EXPECT_TRUE(is_success(world_.run(reader.run_operation(load_maps))));
  EXPECT_EQ(get_free_bytes(), kMiB);
}

// Sweeps half of a snapshot's data away under `memory_limit_bytes`.
class SweepRun : public SnapshotTest {
 public:
  explicit SweepRun(uint64_t memory_limit_bytes)
      : SnapshotTest(get_limited_options(memory_limit_bytes)) {}

  // Each pass writes the same number of checkpoints.
  uint64_t count_checkpoints() {
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
      write_slot(scenario_.guest, slot * 37 % kSlotCount);
    }
    SnapshotClient& first = take_snapshot(volume_);
    for (uint32_t slot = 0; slot < kSlotCount; slot += 2) {
      write_slot(scenario_.guest, slot, nbd::Command::Trim);
    }
    take_snapshot(volume_);
    const uint64_t initial_count = world_.run(scenario_.guest.get_status())->checkpoint_count;
    EXPECT_TRUE(is_success(world_.run(first.delete_snapshot())));
    world_.run_for(1min);
    EXPECT_TRUE(wait_for_space(1.2, kSlotCount / 2 * kRequestSectors * kSectorBytes));
    verify_snapshots();
    return world_.run(scenario_.guest.get_status())->checkpoint_count - initial_count;
  }

 private:
  static ClusterOptions get_limited_options(uint64_t memory_limit_bytes) {
    ClusterOptions options = get_options(kGiB);
    options.volume.memory_budget = std::make_shared<MemoryBudget>(memory_limit_bytes);
    options.volume.map_change_bytes_max = kKiB;
    return options;
  }
  void TestBody() override {}
};

TEST(SweepMemoryTest, SmallShareSplitsTheSweepIntoMorePasses) {
  const uint64_t unlimited_count = SweepRun(kGiB).count_checkpoints();
  EXPECT_GT(SweepRun(0).count_checkpoints(), unlimited_count + 2);
}

// Each record of 1 KiB occupies a block, so the maps that a pass rewrites fill several extents.
class PaddedSweepTest : public SnapshotTest {
 protected:
  explicit PaddedSweepTest(const ClusterOptions& options = get_padded_options())
      : SnapshotTest(options) {}

  static ClusterOptions get_padded_options() {
    ClusterOptions options = get_options(kGiB);
    options.volume.record_payload_bytes_max = kKiB;
    options.volume.entry_bytes_max = kKiB;
    options.volume.memory_budget = std::make_shared<MemoryBudget>(0);
    options.volume.map_change_bytes_max = kKiB;
    return options;
  }

  void verify_sweep_ends();
};

void PaddedSweepTest::verify_sweep_ends() {
  constexpr uint32_t kWrittenSlotCount = 64;
  for (uint32_t slot = 0; slot < kWrittenSlotCount; ++slot) {
    write_slot(scenario_.guest, slot);
  }
  SnapshotClient& first = take_snapshot(volume_);
  for (uint32_t slot = 0; slot < kWrittenSlotCount; slot += 4) {
    write_slot(scenario_.guest, slot, nbd::Command::Trim);
  }
  for (int index = 0; index < 8; ++index) {
    take_snapshot(volume_);
  }
  world_.run_for(1min);
  ASSERT_TRUE(is_success(world_.run(first.delete_snapshot())));
  world_.run_for(1min);
  const VolumeStatus status = world_.run(scenario_.guest.get_status()).value();
  EXPECT_TRUE(wait_for_space(1, status.live_bytes * kBlockBytes / kKiB));
  world_.run_for(1min);
  EXPECT_EQ(world_.run(scenario_.guest.get_status())->checkpoint_count, status.checkpoint_count);
  verify_snapshots();
}

TEST_F(PaddedSweepTest, PassesGrowUntilOnlyPaddingRemainsAndThenStop) {
  verify_sweep_ends();
}

// The passes that free nothing open more extents than one generation has before its renewal.
// The parameter is that number of extents.
class RenewedSweepTest : public PaddedSweepTest, public testing::WithParamInterface<uint32_t> {
 protected:
  RenewedSweepTest() : PaddedSweepTest(get_short_generation_options()) {}

  static ClusterOptions get_short_generation_options() {
    ClusterOptions options = get_padded_options();
    options.volume.renewal_stamp_counter = options.volume.first_stamp_counter + GetParam();
    return options;
  }
};

INSTANTIATE_TEST_SUITE_P(ExtentCounts, RenewedSweepTest, testing::Values(20, 40));

TEST_P(RenewedSweepTest, EndsAlthoughItSpansSeveralGenerations) {
  verify_sweep_ends();
  const Generation generation = volume_.read_record().generation;
  world_.run_for(1min);
  EXPECT_EQ(volume_.read_record().generation, generation);
}

TEST_F(SnapshotTest, LateRollbackRequestDoesNotDestroyNewerWrites) {
  fill_volume();
  const SnapshotClient& snapshot = take_snapshot(volume_);
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  const SnapshotChange change{.action = SnapshotAction::Rollback,
                              .snapshot_id = snapshot.get_info()->id,
                              .last_attachment_id = volume_.read_record().get_last_attachment_id()};
  ASSERT_TRUE(is_success(world_.run(volume_.attach_volume(scenario_.get_agent(0), false))));
  overwrite_randomly(*volume_.get_guest(), 10);
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  EXPECT_TRUE(has_error_code(world_.run(change_snapshots(cluster_, volume_.read_record(), change)),
                             ErrorCode::Conflict));
  EXPECT_TRUE(scenario_.verify_recovery());
}

TEST_F(SnapshotTest, ChainOfClonesOutlivesItsAncestorsAndThenFreesThem) {
  fill_volume();
  VolumeClient* parent = &volume_;
  for (int depth = 0; depth < 6; ++depth) {
    VolumeClient& clone = create_clone(take_snapshot(*parent));
    overwrite_randomly(*parent->get_guest(), 50);
    delete_volume(*parent);
    overwrite_randomly(*clone.get_guest(), 20);
    parent = &clone;
  }
  world_.run_for(5s);
  EXPECT_EQ(cluster_.list_records<VolumeRecord>().size(), 7);
  EXPECT_TRUE(scenario_.verify_and_sync(*parent->get_guest()));

  const SnapshotChange flatten{SnapshotAction::Flatten};
  ASSERT_TRUE(is_success(world_.run(change_snapshots(cluster_, parent->read_record(), flatten))));
  overwrite_randomly(*parent->get_guest(), 20);
  EXPECT_TRUE(wait_for_space(1.4, 3 * kMiB));
  world_.run_for(20s);
  EXPECT_EQ(cluster_.list_records<VolumeRecord>().size(), 1);
  EXPECT_TRUE(scenario_.verify_and_sync(*parent->get_guest()));
}

TEST_F(SnapshotTest, ParentReleasesACloneThatIsDeletedWhileTheControllerCacheLags) {
  write_slot(scenario_.guest, 0);
  VolumeClient& clone = create_clone(take_snapshot(volume_));
  world_.run_for(2200ms);
  MetadataService& service = world_.get_metadata_service();
  service.get_conditions().request_timeout = 5s;
  const auto request_reclaim = [&] {
    const std::string key = get_record_key<VolumeRecord>("volume");
    VolumeRecord record = volume_.read_record();
    ++record.reclaim_request_count;
    ASSERT_TRUE(
        service.compare_and_swap(key, service.get_value(key).revision, encode_record(record)));
    world_.run_for(10ms);
  };
  request_reclaim();
  // The watch for the second change is lost, and is repeated only after its timeout.
  service.set_available(false);
  request_reclaim();
  service.set_available(true);
  delete_volume(clone);
  world_.run_for(30s);
  const auto list = world_.run(list_snapshots(cluster_, "volume"));
  EXPECT_EQ(list.value().snapshots.at(0).clone_count, 0);
}

TEST_F(SnapshotTest, CloneReadsItsDeletedParentAfterEveryDiskWasReplaced) {
  fill_volume();
  VolumeClient& clone = create_clone(take_snapshot(volume_));
  delete_volume(volume_);
  for (size_t index = 0; index < cluster_.count_nodes(Role::Server); ++index) {
    Node& server = scenario_.get_server(index);
    const DiskId disk_id = server.disk_ids[0];
    Cluster::cut_power(server);
    server.disks[0]->wipe();
    cluster_.start_node(server);
    world_.run_for(6s);
    ASSERT_TRUE(is_success(
        world_.run(declare_disk_lost(cluster_.get_client().get_metadata_store(), disk_id))));
    ASSERT_TRUE(scenario_.wait_until_repaired());
  }
  EXPECT_TRUE(scenario_.verify_and_sync(*clone.get_guest()));
}

TEST_F(SnapshotTest, SnapshotsAndClonesSurviveTheLossOfAllMetadata) {
  fill_volume();
  VolumeClient& clone = create_clone(take_snapshot(volume_));
  snapshots_[0].allow_deletion();
  delete_volume(volume_);
  overwrite_randomly(*clone.get_guest(), 50);
  take_snapshot(clone);
  world_.run_for(5s);

  clone.allow_ends();
  world_.get_metadata_service().erase_values();
  for (size_t index = 0; index < cluster_.count_nodes(Role::Server); ++index) {
    restart_node(scenario_.get_server(index));
  }
  world_.run_for(2s);
  Process& client = cluster_.get_client();
  const auto report =
      world_.run(rebuild_metadata(client, client.get_metadata_store(), cluster_.get_rpc(), {}));
  ASSERT_TRUE(is_success(report));
  EXPECT_EQ(report->restored_volumes.size(), 2);
  restart_node(scenario_.get_agent(0));
  restart_node(scenario_.get_agent(1));
  world_.run_for(20s);
  ASSERT_TRUE(is_success(world_.run(clone.attach_volume(scenario_.get_agent(0), true))));
  EXPECT_TRUE(scenario_.verify_and_sync(*clone.get_guest()));
  verify_snapshots();
}

TEST_F(SnapshotTest, SalvageOfACloneCopiesInheritedData) {
  fill_volume();
  VolumeClient& clone = create_clone(take_snapshot(volume_));
  overwrite_randomly(*clone.get_guest(), 50);
  ASSERT_TRUE(is_success(world_.run(clone.detach_volume())));
  VolumeClient& copy = clones_.emplace_back(
      cluster_, CreateVolumeRequest{.name = "copy", .size_bytes = kVolumeBytes});
  ASSERT_TRUE(is_success(world_.run(copy.create_volume())));
  const auto reply =
      world_.run(cluster_.call(scenario_.get_agent(0), SalvageVolumeRequest{"clone0", "copy"}));
  ASSERT_TRUE(is_success(reply));
  EXPECT_THAT(reply->missing_ranges, testing::IsEmpty());
  copy.get_history()
      .add_replacement(0, clone.get_guest()->get_history().get_applied_image())
      .is_confirmed = true;
  ASSERT_TRUE(is_success(world_.run(copy.attach_volume(scenario_.get_agent(0), false))));
  EXPECT_TRUE(scenario_.verify_and_sync(*copy.get_guest()));
}

class FullClusterSnapshotTest : public SnapshotTest {
 protected:
  FullClusterSnapshotTest() : SnapshotTest(20 * kMiB) {}
};

TEST_F(FullClusterSnapshotTest, RefusesSnapshotsAndResumesWritesAfterADeletion) {
  Guest& guest = scenario_.guest;
  fill_volume();
  bool was_refused = false;
  for (uint32_t index = 0; world_.run(guest.wait_until_idle(10s)); ++index) {
    ASSERT_LT(snapshots_.size(), 20);
    // The last write that fits may fill the disks. The next one then replaces retained data.
    if (index % (kSlotCount - 1) == 0) {
      ASSERT_FALSE(was_refused) << "a snapshot was refused although a pass of writes still fit";
      const Result<void> taken = try_snapshot(volume_);
      ASSERT_TRUE(taken || (index > 2 * kSlotCount && has_error_code(taken, ErrorCode::NoSpace)));
      was_refused = !taken;
    }
    ASSERT_LT(index, 20 * kSlotCount);
    guest.submit_request(
        {nbd::Command::Write, get_first_sector(index % kSlotCount), kRequestSectors});
  }
  EXPECT_EQ(world_.run(guest.get_status()).value().backpressure_reason, "cluster_full");
  SnapshotClient refused(cluster_, volume_, "refused");
  EXPECT_TRUE(has_error_code(world_.run(refused.create_snapshot()), ErrorCode::NoSpace));
  verify_snapshots();

  ASSERT_TRUE(is_success(world_.run(snapshots_[0].delete_snapshot())));
  ASSERT_TRUE(is_success(world_.run(snapshots_[1].delete_snapshot())));
  EXPECT_TRUE(scenario_.verify_and_sync(guest));
  verify_snapshots();
}

// The parameter is the time in ms from the request for a snapshot until the owner reaches only
// server0. The range covers every step of the snapshot's checkpoint (N1331).
class InterruptedSnapshotTest : public testing::TestWithParam<int>, protected Scenario {
 protected:
  InterruptedSnapshotTest() : Scenario(get_default_options(3)) {}

  size_t count_snapshots() {
    const ListSnapshotsRequest request{"volume"};
    return world.run(cluster.call(get_agent(1), request)).value().snapshots.size();
  }
};

TEST_P(InterruptedSnapshotTest, ListedSnapshotSurvivesTheLossOfOneServer) {
  ASSERT_TRUE(verify_and_sync(guest));
  for (size_t index = 0; index < 3; ++index) {
    get_server(index).disks[0]->get_conditions().latency = {10ms, 10ms};
  }
  const ChangeSnapshotsRequest request{
      "volume",
      volume.read_record().id,
      {.action = SnapshotAction::Create, .snapshot_name = "first", .request_id = 1}};
  std::ignore = world.run(cluster.call(get_agent(0), request, GetParam() * 1ms));
  world.get_network().block_link(get_agent(0).get_host(), get_server(1).get_host());
  world.get_network().block_link(get_agent(0).get_host(), get_server(2).get_host());
  world.run_for(50ms);
  Cluster::cut_power(get_agent(0));
  world.get_network().set_extra_delay(get_server(2).get_host(), {20ms, 20ms});
  const size_t listed_count = count_snapshots();

  Cluster::kill_node(get_server(0));
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), true))));
  EXPECT_EQ(count_snapshots(), listed_count);
}

INSTANTIATE_TEST_SUITE_P(PartitionDelays, InterruptedSnapshotTest, testing::Range(5, 150, 8));

}  // namespace
}  // namespace firn::sim
