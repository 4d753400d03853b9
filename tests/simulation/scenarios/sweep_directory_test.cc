// The space that a sweep needs for the directories of the snapshots.
#include "base/threshold.h"
#include "format/map_page.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

// A thin volume whose oldest snapshot alone keeps seven eighths of each map page's data.
class ThinSweepTest : public testing::Test, protected Scenario {
 protected:
  static constexpr uint32_t kPageDataSectors = 8;

  ThinSweepTest(const ClusterOptions& options, uint32_t page_count)
      : Scenario(options),
        thin(cluster, {.name = "thin", .size_bytes = page_count * kPageDataSectors * kSectorBytes},
             {.window_sectors = kPageDataSectors, .stride_sectors = kPageSectors}),
        page_count_(page_count) {}

  void SetUp() override {
    attach_new_volume(thin);
    ASSERT_NO_FATAL_FAILURE(send_to_pages(nbd::Command::Write, kPageDataSectors, 1));
    ASSERT_TRUE(
        is_success(world.run(old_snapshot.emplace(cluster, thin, "old").create_snapshot())));
    ASSERT_NO_FATAL_FAILURE(send_to_pages(nbd::Command::Trim, kPageDataSectors - 1, 1));
  }

  void send_to_pages(nbd::Command command, uint32_t sector_count, uint32_t page_step) {
    for (uint32_t index = 0; index < page_count_; index += page_step) {
      thin.get_guest()->submit_request({command, index * kPageDataSectors, sector_count});
      ASSERT_TRUE(is_success(world.run(thin.get_guest()->wait_until_idle(20s))));
    }
  }

  // Each differs from the previous one in every `page_step`th page.
  void add_snapshots(int snapshot_count, uint32_t page_step) {
    for (int index = 0; index < snapshot_count; ++index) {
      ASSERT_NO_FATAL_FAILURE(send_to_pages(nbd::Command::Write, 1, page_step));
      auto& snapshot = snapshots.emplace_back(cluster, thin, fmt::format("snapshot{}", index));
      ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
    }
  }

  uint64_t get_stored_bytes() {
    return world.run(thin.get_guest()->get_status()).value().stored_bytes;
  }

  VolumeClient thin;
  std::optional<SnapshotClient> old_snapshot;
  std::deque<SnapshotClient> snapshots;

 private:
  uint32_t page_count_;
};

// Snapshots that differ in every section of their directories share none.
class DistinctSnapshotsTest : public ThinSweepTest {
 protected:
  DistinctSnapshotsTest() : ThinSweepTest(get_full_cluster_options(3), 2048) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ThinSweepTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(add_snapshots(40, 128));
    for (const size_t index : kVerifiedIndexes) {
      ASSERT_TRUE(is_success(world.run(snapshots[index].verify_content(get_agent(1)))));
    }
    ASSERT_FALSE(world.run(attach_new_volume(filler_).write_sequentially(20s)));
    initial_bytes_ = get_stored_bytes();
    ASSERT_TRUE(is_success(world.run(old_snapshot->delete_snapshot())));
  }

  void expect_freed_space() {
    world.run_for(2min);
    // The deleted snapshot alone kept 7 MiB.
    EXPECT_LT(get_stored_bytes(), initial_bytes_ - (3 * kMiB));
    for (const size_t index : kVerifiedIndexes) {
      EXPECT_TRUE(is_success(world.run(snapshots[index].verify_content(get_agent(1)))));
    }
  }

 private:
  static constexpr std::array<size_t, 3> kVerifiedIndexes{0, 20, 39};

  VolumeClient filler_{cluster, {.name = "filler", .size_bytes = kDiskBytes}};
  uint64_t initial_bytes_ = 0;
};

TEST_F(DistinctSnapshotsTest, DeletionFreesSpaceOnFullDisks) {
  expect_freed_space();
}

TEST_F(DistinctSnapshotsTest, InterruptedPassesResumeOnFullDisks) {
  for (int count = 0; count < 6; ++count) {
    world.run_for(1ms * world.draw_integer(10, 400));
    Cluster::kill_node(get_agent(0));
    cluster.start_node(get_agent(0));
  }
  expect_freed_space();
}

// These thresholds cut each directory into sections of a few rows.
class ShortSectionsTest : private Threshold::Randomization, public ThinSweepTest {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = Scenario::get_default_options(6);
    options.server.extent_blocks = 4;
    return options;
  }

  ShortSectionsTest() : Randomization(1203407779), ThinSweepTest(get_options(), 64) {}
};

TEST_F(ShortSectionsTest, PaddingOfDirectoriesDoesNotExceedWhatASweepFrees) {
  ASSERT_NO_FATAL_FAILURE(add_snapshots(6, 1));
  ASSERT_TRUE(is_success(world.run(snapshots[1].verify_content(get_agent(1)))));
  ASSERT_TRUE(is_success(world.run(old_snapshot->delete_snapshot())));
  world.run_for(2min);
  // The snapshots keep 224 KiB. With a record per section, the volume stores about 600 KiB.
  EXPECT_LT(get_stored_bytes(), 512 * kKiB);
  EXPECT_TRUE(is_success(world.run(snapshots[1].verify_content(get_agent(1)))));
}

}  // namespace
}  // namespace firn::sim
