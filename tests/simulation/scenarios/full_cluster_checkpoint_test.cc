// Operations that change no data take no slot of full disks.
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

// The new size needs a second map page.
constexpr uint64_t kOldBytes = kMiB;
constexpr uint64_t kNewBytes = 20 * kMiB;

class FullClusterCheckpointTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(is_success(world_.run(volume_.create_volume(kOldBytes)))); }

  void fill_cluster_and_attach() {
    ASSERT_FALSE(world_.run(scenario_.attach_new_volume(runaway_).write_sequentially(10s)));
    ASSERT_NO_FATAL_FAILURE(attach_volume(1));
    initial_used_bytes_ = measure_used_bytes();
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

}  // namespace
}  // namespace firn::sim
