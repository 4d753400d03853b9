// Many volumes that write little, on disks with few slots per column.
#include <deque>

#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

constexpr uint32_t kBlockSectors = 4 * kKiB / kSectorBytes;

class LightWriterTest : public testing::Test {
 protected:
  void attach_volumes(int volume_count) {
    auto description = scenario_.volume.get_volume();
    for (int index = 0; index < volume_count; ++index) {
      description.name = fmt::format("light{}", index);
      scenario_.attach_new_volume(volumes_.emplace_back(scenario_.cluster, description));
    }
  }

  void submit_writes(uint32_t block_index) {
    for (VolumeClient& volume : volumes_) {
      volume.get_guest()->submit_request(
          {nbd::Command::Write, block_index * kBlockSectors, kBlockSectors});
    }
  }

  // Each volume writes one block per second.
  testing::AssertionResult write_blocks(uint32_t block_count) {
    for (uint32_t block_index = 0; block_index < block_count; ++block_index) {
      submit_writes(block_index);
      for (VolumeClient& volume : volumes_) {
        if (!world_.run(volume.get_guest()->wait_until_idle(10s))) {
          return testing::AssertionFailure() << "a write timed out: block_index=" << block_index;
        }
      }
      world_.run_for(1s);
    }
    return testing::AssertionSuccess();
  }

  // The disks hold about 500 extents outside their reserves.
  Scenario scenario_{{.server_count = 4, .disks_per_server = 2, .disk_bytes = 2 * kGiB}, kMiB};
  World& world_ = scenario_.world;
  std::deque<VolumeClient> volumes_;
};

TEST_F(LightWriterTest, SmallWritesStayInOneExtentOnOversubscribedDisks) {
  attach_volumes(80);
  ASSERT_TRUE(write_blocks(4));
  uint64_t used_bytes = 0;
  for (const ClusterHealth health = get_health(scenario_); const DiskReport& disk : health.disks) {
    used_bytes += disk.status->used_bytes;
  }
  // Three replicas of a map extent and of a log extent take 48 MiB.
  EXPECT_LT(used_bytes / volumes_.size(), 60 * kMiB);
}

TEST_F(LightWriterTest, VolumesShareDisksWithFewerSlotsThanColumns) {
  attach_volumes(230);
  ASSERT_TRUE(write_blocks(12));
  for (VolumeClient& volume : volumes_) {
    ASSERT_TRUE(scenario_.verify_and_sync(*volume.get_guest()));
  }
}

TEST_F(LightWriterTest, CleaningLeavesSlotsForCheckpointsAfterFirstWritesFillTheDisks) {
  attach_volumes(270);
  submit_writes(0);
  world_.run_for(1s);
  submit_writes(1);
  world_.run_for(10s);
  for (const ClusterHealth health = get_health(scenario_); const DiskReport& disk : health.disks) {
    EXPECT_LT(disk.status->used_bytes, disk.status->capacity_bytes);
  }
  EXPECT_TRUE(is_success(world_.run(volumes_.back().detach_volume())));
}

TEST_F(LightWriterTest, GarbageOfOpenExtentsDoesNotFillAFileSystem) {
  attach_volumes(8);
  FileSystem& file_system = scenario_.cluster.get_file_system();
  file_system.capacity_bytes = 48 * kMiB;
  for (size_t index = 0; index < 4; ++index) {
    for (Disk* disk : scenario_.get_server(index).disks) {
      file_system.capacity_bytes += disk->get_allocated_bytes();
      disk->set_file_system(file_system);
    }
  }
  for (int round_index = 0; round_index < 60; ++round_index) {
    for (VolumeClient& volume : volumes_) {
      volume.get_guest()->submit_request({nbd::Command::Write, 0, 16 * kBlockSectors});
      ASSERT_TRUE(is_success(world_.run(volume.get_guest()->wait_until_idle(45s)))) << round_index;
    }
    world_.run_for(100ms);
  }
}

TEST_F(LightWriterTest, UnwrittenBlocksOfOpenExtentsAreNotLiveData) {
  attach_volumes(80);
  ASSERT_TRUE(write_blocks(12));
  const DiskSpace space = get_health(scenario_).disks[0].space;
  EXPECT_LT(space.live_bytes, space.usable_bytes / 20);
  EXPECT_GT(space.open_bytes, space.live_bytes);
  EXPECT_LT(space.open_bytes, space.usable_bytes / 20);
}

TEST_F(LightWriterTest, UnwrittenBlocksOfDetachedVolumesAreNotLiveData) {
  attach_volumes(80);
  ASSERT_TRUE(write_blocks(12));
  for (VolumeClient& volume : volumes_) {
    ASSERT_TRUE(is_success(world_.run(volume.detach_volume())));
  }
  const DiskSpace space = get_health(scenario_).disks[0].space;
  EXPECT_GT(space.live_bytes, 0);
  EXPECT_LT(space.live_bytes, space.usable_bytes / 20);
}

TEST_F(LightWriterTest, VolumesWithUnderTwoSlotsEachCanWrite) {
  attach_volumes(270);
  EXPECT_TRUE(write_blocks(3));
}

// Each idle volume stores 4 MiB of garbage, which is less than a slot.
TEST(IdleGarbageTest, IsFreedForAWriteOnAFullFileSystem) {
  Scenario scenario({.server_count = 3, .disks_per_server = 1, .disk_bytes = 2 * kGiB}, 24 * kMiB);
  World& world = scenario.world;
  FileSystem& file_system = scenario.cluster.get_file_system();
  file_system.capacity_bytes = 128 * kMiB;
  for (size_t index = 0; index < 3; ++index) {
    Disk* disk = scenario.get_server(index).disks[0];
    file_system.capacity_bytes += disk->get_allocated_bytes();
    disk->set_file_system(file_system);
  }
  std::deque<VolumeClient> volumes;
  for (int index = 0; index < 4; ++index) {
    Guest& guest = scenario.attach_new_volume(volumes.emplace_back(
        scenario.cluster,
        CreateVolumeRequest{.name = fmt::format("idle{}", index), .size_bytes = 256 * kKiB}));
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(5s))));
    ASSERT_TRUE(overwrite_randomly(world, guest, 4 * kMiB, 45s));
  }
  world.run_for(10s);
  EXPECT_TRUE(is_success(world.run(scenario.guest.write_sequentially(150s))));
}

}  // namespace
}  // namespace firn::sim
