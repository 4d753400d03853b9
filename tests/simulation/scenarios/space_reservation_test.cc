// Many volumes, jobs and repairs compete for the reserve. FIRN_SPACE_SEED_COUNT sets the number of
// seeds.
#include <deque>

#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

void attach_volumes(Scenario& scenario, std::deque<VolumeClient>& volumes, uint64_t volume_count,
                    uint64_t size_bytes, uint32_t stripe_width = 0) {
  for (uint64_t index = 0; index < volume_count; ++index) {
    scenario.attach_new_volume(volumes.emplace_back(
        scenario.cluster, CreateVolumeRequest{.name = fmt::format("volume{}", volumes.size()),
                                              .size_bytes = size_bytes,
                                              .stripe_width = stripe_width}));
  }
}

testing::AssertionResult wait_for_guests(World& world, std::deque<VolumeClient>& volumes,
                                         Duration timeout) {
  for (VolumeClient& volume : volumes) {
    if (!world.run(volume.get_guest()->wait_until_idle(timeout))) {
      return testing::AssertionFailure()
             << volume.get_volume().name << " waits for "
             << world.run(volume.get_guest()->get_status())->backpressure_reason;
    }
  }
  return testing::AssertionSuccess();
}

void submit_overwrites(World& world, std::deque<VolumeClient>& volumes) {
  for (VolumeClient& volume : volumes) {
    Guest& guest = *volume.get_guest();
    const auto index = static_cast<uint32_t>(
        world.draw_integer(0, (guest.get_sector_count() / kWriteSectors) - 1));
    guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    guest.submit_request({nbd::Command::Flush});
  }
}

// The default development cluster, whose disks then take 5 ms per operation.
class IdleNeighbourTest : public testing::Test {
 protected:
  Duration measure_longest_commit(Guest& guest) {
    for (Node& node : scenario_.cluster.get_nodes()) {
      for (Disk* disk : node.disks) {
        disk->get_conditions().latency = {5ms, 5ms};
      }
    }
    guest.take_latency_max();
    for (uint32_t index = 0; index < 20; ++index) {
      guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
      guest.submit_request({nbd::Command::Flush});
      EXPECT_TRUE(is_success(scenario_.world.run(guest.wait_until_idle(1s))));
      scenario_.world.run_for(5ms);
    }
    return guest.take_latency_max();
  }

  Scenario scenario_{{.server_count = 4, .disks_per_server = 2, .disk_bytes = 8 * kGiB}, kMiB};
};

TEST_F(IdleNeighbourTest, DetachedVolumesHoldNoReserve) {
  const uint64_t usable_bytes = get_health(scenario_).disks[0].space.usable_bytes;
  for (int index = 0; index < 100; ++index) {
    VolumeClient volume(scenario_.cluster,
                        {.name = fmt::format("idle{}", index), .size_bytes = kMiB});
    ASSERT_TRUE(is_success(scenario_.world.run(volume.create_volume())));
  }
  scenario_.world.run_for(15s);
  EXPECT_GE(get_health(scenario_).disks[0].space.usable_bytes, usable_bytes - (2 * kMiB));
  EXPECT_LT(measure_longest_commit(scenario_.guest), 5ms);
}

TEST_F(IdleNeighbourTest, CommitsDoNotWaitBesideLightlyWrittenVolumes) {
  std::deque<VolumeClient> volumes;
  attach_volumes(scenario_, volumes, 200, 64 * kKiB);
  submit_overwrites(scenario_.world, volumes);
  ASSERT_TRUE(wait_for_guests(scenario_.world, volumes, 1s));
  scenario_.world.run_for(2s);
  EXPECT_LT(measure_longest_commit(scenario_.guest), 5ms);
}

class SpaceReservationTest : public testing::TestWithParam<int> {
 protected:
  World draws_{static_cast<uint64_t>(GetParam())};
};

// Together, the first victims of the volumes have more live data than the reserve has space.
TEST_P(SpaceReservationTest, SimultaneousCleanersOnAFullClusterFinish) {
  const size_t server_count = draws_.draw_integer(3, 4);
  ClusterOptions options = get_full_cluster_options(server_count);
  options.server.extent_blocks = 128;
  options.volume.record_payload_bytes_max = 16 * kKiB;
  options.volume.cleaning = draws_.draw_boolean(0.5) ? CleaningMode::Server : CleaningMode::Agent;
  Scenario scenario(options, 31 * kMiB);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  attach_volumes(scenario, volumes, draws_.draw_integer(24, 32), 512 * kKiB, 3);
  for (VolumeClient& volume : volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->write_sequentially(10s))));
  }
  ASSERT_FALSE(world.run(scenario.guest.write_sequentially(15s)));
  // The copies of all cleaners are then in flight at once.
  for (size_t index = 0; index < server_count; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {5ms, 10ms};
  }
  if (draws_.draw_boolean(0.3)) {
    Cluster::cut_power(scenario.get_server(draws_.draw_integer(0, server_count - 1)));
  }
  for (VolumeClient& volume : volumes) {
    Guest& guest = *volume.get_guest();
    for (uint32_t sector = 0; sector < guest.get_sector_count(); sector += 128) {
      guest.submit_request({nbd::Command::Trim, sector, 24});
    }
  }
  ASSERT_TRUE(wait_for_guests(world, volumes, 10s));
  EXPECT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(30s))));
  for (int round = 0; round < 8; ++round) {
    submit_overwrites(world, volumes);
    ASSERT_TRUE(wait_for_guests(world, volumes, 10s)) << round;
  }
}

// With 8 servers, the survivors cannot hold a third copy of everything.
TEST_P(SpaceReservationTest, RepairLeavesGuestsTheirSpace) {
  ClusterOptions options = get_full_cluster_options(8);
  options.disk_bytes = 24 * kMiB;
  options.server.extent_blocks = 16;
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  Scenario scenario(options, 512 * kKiB);
  World& world = scenario.world;
  std::deque<VolumeClient> busy_volumes;
  attach_volumes(scenario, busy_volumes, 2, kMiB);
  for (VolumeClient& volume : busy_volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->write_sequentially(1s))));
  }
  const uint64_t percent = draws_.draw_integer(68, 78);
  SCOPED_TRACE(fmt::format("percent={}", percent));
  for (uint64_t index = 0; index < 4; ++index) {
    VolumeClient filler(scenario.cluster,
                        {.name = fmt::format("filler{}", index),
                         .size_bytes = get_volume_bytes(8, percent, 4, options.disk_bytes)});
    ASSERT_TRUE(is_success(world.run(scenario.attach_new_volume(filler).write_sequentially(10s))));
    ASSERT_TRUE(is_success(world.run(filler.detach_volume())));
  }
  Cluster::cut_power(scenario.get_server(draws_.draw_integer(0, 7)));
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += 8) {
    scenario.guest.submit_request({nbd::Command::Write, sector, 8});
    ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(1s)))) << sector;
    submit_overwrites(world, busy_volumes);
    ASSERT_TRUE(wait_for_guests(world, busy_volumes, 1s)) << sector;
    world.run_for(200ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceReservationTest,
                         testing::Range(0, get_space_seed_count() / 2));

}  // namespace
}  // namespace firn::sim
