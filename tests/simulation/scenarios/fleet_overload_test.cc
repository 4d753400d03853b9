// Many volumes that start at once, and together offer far more than the disks store.
#include <gmock/gmock.h>

#include <cstdlib>
#include <deque>
#include <numeric>

#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 2 * kMiB;

Task<> submit_writes(Guest& guest, size_t queue_depth, uint32_t write_sectors) {
  const uint32_t block_count = guest.get_sector_count() / write_sectors;
  for (uint32_t index = 0;; ++index) {
    while (guest.get_pending_count() >= queue_depth) {
      co_await guest.get_change_condition().wait();
    }
    guest.submit_request({nbd::Command::Write, index % block_count * write_sectors, write_sectors});
  }
}

class FleetOverloadTest : public testing::TestWithParam<int> {};

TEST_P(FleetOverloadTest, KeepsTheAgeLimitAndTheDisksBusy) {
  constexpr Duration kLoadDuration = 10s;
  World world(GetParam());
  const SimulatedLog log(world, spdlog::level::critical);
  ClusterOptions options{.server_count = world.draw_integer(4, 6),
                         .agent_count = world.draw_integer(1, 4),
                         .disk_bytes = 256 * kGiB};
  options.volume.space_slack_bytes = 4 * kGiB;
  options.volume.checkpoint_bytes_min = 4 * kGiB;
  Cluster cluster(world, options);
  std::deque<VolumeClient> volumes;
  const size_t volume_count = world.draw_integer(10, 50);
  for (size_t index = 0; index < volume_count; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                      .size_bytes = kVolumeBytes};
    VolumeClient& volume = volumes.emplace_back(cluster, request);
    Node& agent = cluster.get_node(Role::Agent, index % options.agent_count);
    ASSERT_TRUE(is_success(world.run(volume.create_volume())));
    ASSERT_TRUE(is_success(world.run(volume.attach_volume(agent, false))));
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(1s))));
  }
  const double capacity = 1e6 * static_cast<double>(world.draw_integer(30, 60));
  for (size_t index = 0; index < options.server_count; ++index) {
    cluster.get_node(Role::Server, index).disks[0]->get_conditions().write_bytes_per_second =
        static_cast<uint64_t>(3 * capacity) / options.server_count;
  }
  world.run_for(5s);
  const size_t queue_depth = 1U << world.draw_integer(0, 5);
  const uint32_t write_sectors = 32U << world.draw_integer(0, 2);

  const Duration start_time = cluster.get_report().get_time();
  TaskScope writers;
  for (VolumeClient& volume : volumes) {
    volume.get_guest()->take_latency_max();
    writers.spawn(submit_writes(*volume.get_guest(), queue_depth, write_sectors));
  }
  world.run_for(kLoadDuration);
  writers.cancel();
  for (VolumeClient& volume : volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(1min))));
  }
  for (VolumeClient& volume : volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->sync_volume())));
  }
  const double seconds = to_seconds(cluster.get_report().get_time() - start_time);

  std::vector<double> written_bytes;
  double latency_max = 0;
  double lag_max = 0;
  for (VolumeClient& volume : volumes) {
    const VolumeStatus status = world.run(volume.get_guest()->get_status()).value();
    written_bytes.push_back(static_cast<double>(status.written_bytes));
    latency_max = std::max(latency_max, to_seconds(volume.get_guest()->take_latency_max()));
    lag_max = std::max(lag_max, status.durability_lag_max_seconds);
  }
  const double total_bytes = std::reduce(written_bytes.begin(), written_bytes.end());
  const double mean_bytes = total_bytes / static_cast<double>(volume_count);
  // By Little's law.
  const double mean_latency = to_seconds(kLoadDuration) *
                              static_cast<double>(queue_depth * write_sectors * kSectorBytes) /
                              mean_bytes;
  const double utilization = total_bytes / seconds / capacity;
  SCOPED_TRACE(fmt::format("agent_count={} volume_count={} capacity={} queue_depth={}",
                           options.agent_count, volume_count, capacity, queue_depth));
  EXPECT_LE(lag_max, 1);
  for (const double bytes : written_bytes) {
    EXPECT_NEAR(bytes / mean_bytes, 1, 0.4);
  }
  EXPECT_GE(utilization, 0.9);
  const auto check_goals = [&] {
    EXPECT_LE(latency_max, 0.05 + (2 * mean_latency));
    EXPECT_GE(utilization, 0.95);
    for (const double bytes : written_bytes) {
      EXPECT_NEAR(bytes / mean_bytes, 1, 0.2);
    }
  };
  expect_known_bug("K63", check_goals, /*is_strict=*/false);
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

int get_seed_count() {
  const char* text = std::getenv("FIRN_FLEET_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 3;
}

INSTANTIATE_TEST_SUITE_P(Seeds, FleetOverloadTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace firn::sim
