// The load that a wide volume causes while many of its columns are impaired.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// 30 columns on 10 racks.
ClusterOptions get_wide_options() {
  ClusterOptions options = Scenario::get_default_options(10);
  options.disks_per_server = 9;
  options.rack_count = 10;
  return options;
}

uint64_t measure_sent_bytes(Scenario& scenario, Duration duration) {
  Network& network = scenario.world.get_network();
  const uint64_t earlier_bytes = network.get_sent_bytes(scenario.get_agent(0).get_host());
  scenario.world.run_for(duration);
  return network.get_sent_bytes(scenario.get_agent(0).get_host()) - earlier_bytes;
}

TEST(CongestionTest, AnIdleVolumeProbesTheColumnsOfAFailedRackInTurn) {
  Scenario scenario(get_wide_options());
  scenario.world.run_for(30s);
  const uint64_t healthy_bytes = measure_sent_bytes(scenario, 30s);
  scenario.get_server(0).process.kill();
  scenario.world.run_for(30s);
  EXPECT_LT(measure_sent_bytes(scenario, 30s), 3 * healthy_bytes);
}

// Each volume alone has too few samples to raise its deadline before the congestion ends.
TEST(CongestionTest, QuietVolumesOfOneAgentRedirectLittleWhenAllDisksBecomeSlow) {
  constexpr size_t kVolumeCount = 24;
  constexpr size_t kWriteCount = 4 * kVolumeCount;
  Scenario scenario(get_wide_options());
  std::deque<VolumeClient> volumes;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("quiet{}", index), .size_bytes = kMiB};
    scenario.attach_new_volume(volumes.emplace_back(scenario.cluster, request));
  }
  for (Node& node : scenario.cluster.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions().latency = {20ms, 40ms};
    }
  }
  for (size_t index = 0; index < kWriteCount; ++index) {
    volumes[index % kVolumeCount].get_guest()->submit_request({nbd::Command::Write, 0, 8});
    scenario.world.run_for(20ms);
  }
  uint64_t redirect_count = 0;
  for (VolumeClient& volume : volumes) {
    redirect_count += scenario.world.run(volume.get_guest()->get_status()).value().redirect_count;
  }
  EXPECT_LT(redirect_count, kWriteCount / 2);
}

TEST(CongestionTest, SlowDisksLimitTheBytesInFlight) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.undurable_bytes_max = 8 * kMiB;
  options.volume.replication = ReplicationMode::FanOut;
  Scenario scenario(options);
  for (size_t index = 0; index < 4; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {100ms, 100ms};
  }
  for (int count = 0; count < 20; ++count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 1});
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
    scenario.world.run_for(300ms);
  }
  scenario.guest.submit_request({nbd::Command::Write, 0, 4 * kSectorsPerMiB});
  const uint64_t copy_bytes = measure_sent_bytes(scenario, 50ms) / 3;
  EXPECT_GT(copy_bytes, 500 * kKiB);
  EXPECT_LT(copy_bytes, 2 * kMiB);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

TEST(CongestionTest, ASlowAgentLinkBesideAFailedServerDropsNoCopy) {
  Scenario scenario(get_wide_options());
  scenario.get_server(0).process.kill();
  scenario.world.run_for(30s);
  scenario.world.get_network().set_extra_delay(scenario.get_agent(0).get_host(), {200ms, 200ms});
  for (uint32_t index = 0; index < 1000; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index, 1});
    scenario.world.run_for(2ms);
  }
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  const Result<ClusterHealth> health = scenario.world.run(scenario.cluster.get_health());
  for (const ColumnMembership& column : health.value().volumes.front().record.columns) {
    EXPECT_EQ(column.count_members(MemberState::Active), 3);
  }
}

}  // namespace
}  // namespace firn::sim
