// The space policy for garbage that no attachment's cleaner sees: under snapshots, and in detached
// volumes.
#include "controller/volume_rename.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kWriteSectors = 32;
constexpr uint64_t kWriteBytes = kWriteSectors * kSectorBytes;
constexpr uint64_t kVolumeBytes = 8 * kMiB;
constexpr uint32_t kRangeCount = kVolumeBytes / kWriteBytes;
constexpr uint64_t kSmallDiskBytes = 30 * kMiB;

ClusterOptions get_options(uint64_t disk_bytes) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.disk_bytes = disk_bytes;
  options.server.extent_blocks = 32;
  options.volume.undurable_bytes_max = kMiB;
  options.volume.space_slack_bytes = kMiB;
  options.volume.checkpoint_bytes_min = 512 * kKiB;
  return options;
}

class GarbageTest : public testing::Test {
 protected:
  explicit GarbageTest(const ClusterOptions& options) : scenario_(options, kVolumeBytes) {
    FIRN_CHECK(world_.run(guest_.write_sequentially(1s)));
  }

  void submit_request(nbd::Command command, uint32_t range_index) {
    guest_.submit_request({command, range_index * kWriteSectors, kWriteSectors});
    ASSERT_TRUE(is_success(world_.run(guest_.wait_until_idle(20s))));
  }

  void overwrite_randomly(uint32_t write_count) {
    for (uint32_t index = 0; index < write_count; ++index) {
      submit_request(nbd::Command::Write, world_.draw_integer(0, kRangeCount - 1));
      world_.run_for(2ms);
    }
  }

  // Trims the first `trimmed_count` of every `period` ranges.
  void trim_ranges(uint32_t trimmed_count, uint32_t period) {
    for (uint32_t index = 0; index < kRangeCount; ++index) {
      if (index % period < trimmed_count) {
        submit_request(nbd::Command::Trim, index);
      }
    }
  }

  SnapshotClient& take_snapshot() {
    SnapshotClient& snapshot =
        snapshots_.emplace_back(cluster_, volume_, fmt::format("snapshot{}", snapshots_.size()));
    FIRN_CHECK(world_.run(snapshot.create_snapshot()));
    return snapshot;
  }

  // Creates a volume and writes to it until the disks are full.
  Guest& fill_cluster() {
    filler_.emplace(cluster_, CreateVolumeRequest{.name = "filler", .size_bytes = kSmallDiskBytes});
    Guest& guest = scenario_.attach_new_volume(*filler_);
    EXPECT_FALSE(world_.run(guest.write_sequentially(20s)));
    return guest;
  }

  VolumeStatus get_status() { return world_.run(guest_.get_status()).value(); }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Cluster& cluster_ = scenario_.cluster;
  VolumeClient& volume_ = scenario_.volume;
  Guest& guest_ = scenario_.guest;
  std::deque<SnapshotClient> snapshots_;
  std::optional<VolumeClient> filler_;
};

struct RollingWindow {
  uint32_t writes_per_snapshot = 0;
  size_t kept_count = 0;
};

class RollingWindowTest : public GarbageTest, public testing::WithParamInterface<RollingWindow> {
 protected:
  RollingWindowTest() : GarbageTest(get_options(kGiB)) {}

  void rotate_snapshots(uint32_t write_count) {
    const auto [writes_per_snapshot, kept_count] = GetParam();
    for (uint32_t count = 0; count < write_count; count += writes_per_snapshot) {
      overwrite_randomly(writes_per_snapshot);
      take_snapshot();
      if (snapshots_.size() > kept_count) {
        SnapshotClient& oldest = snapshots_[snapshots_.size() - kept_count - 1];
        ASSERT_TRUE(is_success(world_.run(oldest.delete_snapshot())));
      }
    }
  }
};

TEST_P(RollingWindowTest, WritesEachByteAtMostTwiceAndKeepsToTheAllowance) {
  rotate_snapshots(3 * kRangeCount);
  const VolumeStatus before = get_status();
  rotate_snapshots(3 * kRangeCount);
  const VolumeStatus after = get_status();
  const double amplification = static_cast<double>(after.appended_bytes - before.appended_bytes) /
                               static_cast<double>(after.written_bytes - before.written_bytes);
  RecordProperty("amplification", fmt::format("{:.2f}", amplification));
  RecordProperty("stored_mib", fmt::format("{}", after.stored_bytes / kMiB));
  EXPECT_LE(amplification, 2);
  // The latest deletion has not been swept yet.
  const uint64_t interval_bytes = GetParam().writes_per_snapshot * kWriteBytes;
  EXPECT_LE(after.stored_bytes,
            2 * (kVolumeBytes + ((GetParam().kept_count + 1) * interval_bytes)));
  EXPECT_TRUE(is_success(world_.run(snapshots_.back().verify_content(scenario_.get_agent(1)))));
  EXPECT_TRUE(scenario_.verify_and_sync(guest_));
}

INSTANTIATE_TEST_SUITE_P(Windows, RollingWindowTest,
                         testing::Values(RollingWindow{32, 4}, RollingWindow{64, 12},
                                         RollingWindow{256, 1}, RollingWindow{256, 3}));

class FullClusterGarbageTest : public GarbageTest {
 protected:
  FullClusterGarbageTest() : GarbageTest(get_small_disk_options()) {}

  // The padding of the writes alone is a quarter of the data.
  static ClusterOptions get_small_disk_options() {
    ClusterOptions options = get_options(kSmallDiskBytes);
    options.volume.idle_space_ratio = 1.5;
    return options;
  }
};

TEST_F(FullClusterGarbageTest, SweepFreesSpaceWhenNoExtentIsReleasedWhole) {
  SnapshotClient& first = take_snapshot();
  trim_ranges(1, 2);
  SnapshotClient& second = take_snapshot();
  Guest& filler_guest = fill_cluster();
  const VolumeStatus full_status = world_.run(filler_guest.get_status()).value();
  ASSERT_EQ(full_status.backpressure_reason, "cluster_full");

  ASSERT_TRUE(is_success(world_.run(first.delete_snapshot())));
  world_.run_for(30s);
  // The filler has stopped, so the allowance is up to half of the data again.
  EXPECT_LT(get_status().stored_bytes, kVolumeBytes / 2 * 3 / 2);
  EXPECT_GT(world_.run(filler_guest.get_status())->written_bytes, full_status.written_bytes);
  EXPECT_TRUE(is_success(world_.run(second.verify_content(scenario_.get_agent(1)))));
}

TEST_F(FullClusterGarbageTest, DetachedVolumeIsCleanedOnceThePriceOfSpaceHasRisen) {
  trim_ranges(1, 16);
  ASSERT_TRUE(is_success(world_.run(volume_.detach_volume())));
  const VolumeRecord detached = volume_.read_record();
  world_.run_for(1min);
  EXPECT_EQ(volume_.read_record().generation, detached.generation);

  fill_cluster();
  world_.run_for(1min);
  const VolumeRecord cleaned = volume_.read_record();
  // The controller leaves up to eight extents of garbage.
  EXPECT_GT(detached.stored_bytes, detached.live_bytes + kMiB);
  EXPECT_LT(cleaned.stored_bytes, cleaned.live_bytes + kMiB);
  world_.run_for(5min);
  EXPECT_EQ(volume_.read_record().generation, cleaned.generation);
}

class DetachedGarbageTest : public GarbageTest {
 protected:
  DetachedGarbageTest() : GarbageTest(get_slack_options()) {
    trim_ranges(3, 4);
    FIRN_CHECK(world_.run(guest_.sync_volume()));
  }

  // The attachment cleans nothing.
  static ClusterOptions get_slack_options() {
    ClusterOptions options = get_options(kGiB);
    options.volume.space_slack_bytes = 2 * kVolumeBytes;
    return options;
  }

  VolumeRecord detach_volume() {
    FIRN_CHECK(world_.run(volume_.detach_volume()));
    const VolumeRecord record = volume_.read_record();
    EXPECT_GT(record.stored_bytes, 3 * record.live_bytes);
    return record;
  }

  void wait_for_claim(Generation previous_generation) {
    for (int count = 0; volume_.read_record().generation == previous_generation; ++count) {
      ASSERT_LT(count, 20'000);
      world_.run_for(1ms);
    }
  }

  // A quarter of the volume is live.
  testing::AssertionResult is_space_freed() {
    return is_success(world_.run(audit_disk_space(cluster_, 3 * kVolumeBytes * 4 / 10)));
  }

  // The history checks the recovered epoch and the content.
  void attach_and_verify() {
    const Result<Guest*> guest = world_.run(volume_.attach_volume(scenario_.get_agent(1), false));
    ASSERT_TRUE(is_success(guest));
    EXPECT_TRUE(scenario_.verify_and_sync(**guest));
  }
};

TEST_F(DetachedGarbageTest, IsCleanedWithOneGenerationAndStaysRestorable) {
  const VolumeRecord detached = detach_volume();
  world_.run_for(20s);
  EXPECT_TRUE(is_space_freed());
  Node& controller = cluster_.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  cluster_.start_node(controller);
  world_.run_for(2min);
  const VolumeRecord cleaned = volume_.read_record();
  EXPECT_EQ(cleaned.generation, detached.generation + 1);
  EXPECT_EQ(cleaned.ended_attachments, detached.ended_attachments);
  EXPECT_EQ(cleaned.list_restorable_attachments().size(), 1);
  attach_and_verify();
}

TEST_F(DetachedGarbageTest, SnapshotIsSweptButItsDataIsNotTakenForGarbage) {
  SnapshotClient& snapshot = take_snapshot();
  trim_ranges(1, 1);
  const VolumeRecord detached = detach_volume();
  world_.run_for(20s);
  EXPECT_TRUE(is_space_freed());
  Node& controller = cluster_.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  cluster_.start_node(controller);
  world_.run_for(2min);
  EXPECT_EQ(volume_.read_record().generation, detached.generation + 1);
  EXPECT_TRUE(is_success(world_.run(snapshot.verify_content(scenario_.get_agent(1)))));
}

TEST_F(DetachedGarbageTest, IsCleanedAfterARename) {
  MetadataStore& metadata = cluster_.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world_.run(rename_volume(metadata, detach_volume(), "renamed"))));
  world_.run_for(2min);
  EXPECT_TRUE(is_space_freed());
}

TEST_F(DetachedGarbageTest, IsCleanedAfterASalvage) {
  const CreateVolumeRequest copy{.name = "copy", .size_bytes = kVolumeBytes};
  ASSERT_TRUE(is_success(world_.run(cluster_.call_controller(copy))));
  const VolumeRecord detached = detach_volume();
  const SalvageVolumeRequest salvage{"volume", "copy"};
  ASSERT_TRUE(is_success(world_.run(cluster_.call(scenario_.get_agent(1), salvage))));
  world_.run_for(2min);
  EXPECT_LT(volume_.read_record().stored_bytes, 2 * detached.live_bytes);
  attach_and_verify();
}

TEST_F(DetachedGarbageTest, IsCleanedAfterItsAttachmentWasLost) {
  // The second checkpoint from here has started after the trims.
  const uint64_t checkpoint_count = world_.run(guest_.get_status())->checkpoint_count;
  for (int count = 0; world_.run(guest_.get_status())->checkpoint_count < checkpoint_count + 2;
       ++count) {
    ASSERT_LT(count, 500);
    submit_request(nbd::Command::Write, 3);
    world_.run_for(1ms);
  }
  Cluster::cut_power(scenario_.get_agent(0));
  cluster_.start_node(scenario_.get_agent(0));
  world_.run_for(30s);
  EXPECT_TRUE(volume_.read_record().attachment.value().lost);
  EXPECT_TRUE(volume_.read_record().lease_wait_pending);
  EXPECT_TRUE(is_space_freed());
  attach_and_verify();
}

class LogTailGarbageTest : public GarbageTest {
 protected:
  LogTailGarbageTest() : GarbageTest(get_long_tail_options()) {}

  static ClusterOptions get_long_tail_options() {
    ClusterOptions options = get_options(kGiB);
    options.volume.space_slack_bytes = options.volume.checkpoint_bytes_min = 2 * kVolumeBytes;
    return options;
  }
};

TEST_F(LogTailGarbageTest, IsCleanedAfterItsAttachmentWasLost) {
  trim_ranges(3, 4);
  ASSERT_TRUE(is_success(world_.run(guest_.sync_volume())));
  Cluster::cut_power(scenario_.get_agent(0));
  cluster_.start_node(scenario_.get_agent(0));
  world_.run_for(30s);
  const Result<void> audit = world_.run(audit_disk_space(cluster_, 3 * kVolumeBytes * 4 / 10));
  EXPECT_TRUE(is_success(audit));
}

// The parameter is the time from the controller's claim to the operator's command.
class PreemptedCleaningTest : public DetachedGarbageTest,
                              public testing::WithParamInterface<Duration> {};

TEST_P(PreemptedCleaningTest, AttachDoesNotWait) {
  wait_for_claim(detach_volume().generation);
  world_.run_for(GetParam());
  const TimePoint start_time = cluster_.get_client().get_time();
  const Result<Guest*> guest = world_.run(volume_.attach_volume(scenario_.get_agent(1), false));
  ASSERT_TRUE(is_success(guest));
  EXPECT_LT(cluster_.get_client().get_time() - start_time, kLeaseDuration / 4);
  world_.run_for(1min);
  EXPECT_TRUE(scenario_.verify_and_sync(**guest));
}

TEST_P(PreemptedCleaningTest, SalvageIsNotFenced) {
  const CreateVolumeRequest copy{.name = "copy", .size_bytes = kVolumeBytes};
  ASSERT_TRUE(is_success(world_.run(cluster_.call_controller(copy))));
  const Generation generation = detach_volume().generation;
  wait_for_claim(generation);
  world_.run_for(GetParam());
  const auto reply =
      world_.run(cluster_.call(scenario_.get_agent(1), SalvageVolumeRequest{"volume", "copy"}));
  ASSERT_TRUE(is_success(reply));
  EXPECT_EQ(reply->copied_bytes, kVolumeBytes / 4);
  EXPECT_TRUE(reply->missing_ranges.empty());
  EXPECT_EQ(volume_.read_record().generation, generation + 2);
  // The end of the salvage allows one more claim, which finishes the cleaning.
  world_.run_for(2min);
  EXPECT_EQ(volume_.read_record().generation, generation + 3);
  attach_and_verify();
}

INSTANTIATE_TEST_SUITE_P(Delays, PreemptedCleaningTest, testing::Values(0ms, 10ms, 40ms));

}  // namespace
}  // namespace firn::sim
