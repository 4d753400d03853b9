// Guests' writes during the loss and the rebuild of a rack, on servers whose links are the
// limit.
#include <gmock/gmock.h>

#include <cstdlib>

#include "controller/copysets.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// The parameters are the seed, and whether `entry_delay` is 1 ms instead of the default.
class RebuildLoadTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  static constexpr size_t kServerCount = 16;
  static constexpr size_t kRackCount = 8;
  static constexpr size_t kAgentCount = 4;
  static constexpr size_t kVolumeCount = 8;
  static constexpr uint64_t kLinkBytesPerSecond = 30'000'000;
  static constexpr double kCapacityBytesPerSecond = kLinkBytesPerSecond * kServerCount / 3.0;
  static constexpr int kLatencyMsMax = 50;
  static constexpr double kLoadFraction = 0.7;
  static constexpr Duration kGracePeriod = 2s;  // Follows the 4 s until a disk is missing.

  static bool has_short_entry_delay() { return std::get<bool>(GetParam()); }

  static ClusterOptions get_options() {
    ClusterOptions options{.server_count = kServerCount,
                           .disks_per_server = 2,
                           .rack_count = kRackCount,
                           .agent_count = kAgentCount,
                           .disk_bytes = 64 * kGiB};
    options.volume.space_slack_bytes = 4 * kGiB;
    options.volume.replication = ReplicationMode::Relay;
    options.controller.lost_grace_period = options.controller.rack_lost_grace_period = kGracePeriod;
    if (has_short_entry_delay()) {
      options.volume.entry_delay = 1ms;
    }
    return options;
  }

  void SetUp() override {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                        .size_bytes = 8 * kMiB};
      VolumeClient& volume = volumes_.emplace_back(cluster_, request);
      Node& agent = cluster_.get_node(Role::Agent, index % kAgentCount);
      ASSERT_TRUE(is_success(world_.run(volume.create_volume())));
      ASSERT_TRUE(is_success(world_.run(volume.attach_volume(agent, false))));
      ASSERT_TRUE(is_success(world_.run(volume.get_guest()->wait_until_idle(1s))));
    }
    for (size_t index = 0; index < kServerCount; ++index) {
      const Host& host = cluster_.get_node(Role::Server, index).get_host();
      world_.get_network().set_send_rate(host, kLinkBytesPerSecond);
      world_.get_network().set_receive_rate(host, kLinkBytesPerSecond);
    }
  }

  Task<> write_at_rate(Guest& guest, double bytes_per_second) {
    constexpr uint32_t kSectorCount = 128;
    const std::chrono::duration<double> interval(kSectorCount * kSectorBytes / bytes_per_second);
    for (uint32_t sector = 0;; sector = (sector + kSectorCount) % guest.get_sector_count()) {
      guest.submit_request({nbd::Command::Write, sector, kSectorCount});
      co_await cluster_.get_client().sleep_for(std::chrono::ceil<Duration>(interval));
    }
  }

  size_t count_degraded_columns() const {
    size_t column_count = 0;
    for (const VolumeRecord& record : cluster_.list_records<VolumeRecord>()) {
      column_count += std::ranges::count_if(record.columns, [](const ColumnMembership& column) {
        return column.count_members(MemberState::Active) < kReplicaCount;
      });
    }
    return column_count;
  }

  void start_load() {
    for (VolumeClient& volume : volumes_) {
      writers_.spawn(write_at_rate(*volume.get_guest(),
                                   kLoadFraction * kCapacityBytesPerSecond / kVolumeCount));
    }
  }

  // Returns the longest write since the previous call in milliseconds, and records it as `phase`.
  int take_latency_max_ms(const std::string& phase) {
    Duration latency_max{};
    for (VolumeClient& volume : volumes_) {
      latency_max = std::max(latency_max, volume.get_guest()->take_latency_max());
    }
    const auto latency_ms = static_cast<int>(latency_max / 1ms);
    RecordProperty(phase, latency_ms);
    return latency_ms;
  }

  World world_{static_cast<uint64_t>(std::get<int>(GetParam()))};
  SimulatedLog log_{world_, spdlog::level::critical};
  Cluster cluster_{world_, get_options()};
  std::deque<VolumeClient> volumes_;
  TaskScope writers_;
};

TEST_P(RebuildLoadTest, LossAndRebuildOfARackDelayNoWriteBy50Ms) {
  start_load();
  world_.run_for(4s);
  EXPECT_LE(take_latency_max_ms("start"), kLatencyMsMax);
  for (size_t index = 0; index < kServerCount; index += kRackCount) {
    Cluster::cut_power(cluster_.get_node(Role::Server, index));
  }
  world_.run_for(5s);
  const int loss_latency_ms = take_latency_max_ms("loss");
  ASSERT_EQ(count_degraded_columns(), 0);
  world_.run_for(kGracePeriod);
  ASSERT_GT(count_degraded_columns(), 0);
  for (int second = 0; second < 15 && count_degraded_columns() > 0; ++second) {
    world_.run_for(1s);
  }
  EXPECT_EQ(count_degraded_columns(), 0);
  EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
  const int rebuild_latency_ms = take_latency_max_ms("rebuild");
  EXPECT_LE(std::max(loss_latency_ms, rebuild_latency_ms), kLatencyMsMax);
}

TEST_P(RebuildLoadTest, ReturnOfARackDelaysNoWriteBy50Ms) {
  start_load();
  world_.run_for(2s);
  for (size_t index = 0; index < kServerCount; index += kRackCount) {
    Cluster::cut_power(cluster_.get_node(Role::Server, index));
  }
  world_.run_for(3s);
  take_latency_max_ms("loss");
  for (size_t index = 0; index < kServerCount; index += kRackCount) {
    cluster_.start_node(cluster_.get_node(Role::Server, index));
  }
  world_.run_for(5s);
  EXPECT_LE(take_latency_max_ms("return"), kLatencyMsMax);
  EXPECT_EQ(count_degraded_columns(), 0);
  EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
}

// The entries that follow a delayed one are stored at once, so slower writes would shorten no
// queue.
TEST(DelayedEntryTest, EntriesThatAreStoredBehindItDoNotPaceWrites) {
  constexpr uint32_t kSectorCount = 128;
  ClusterOptions options{.server_count = 12};
  options.volume.redirect_deadline_min = 600ms;
  Scenario scenario(options, 8 * kMiB);
  const auto write_for = [&](Duration duration) {
    constexpr Duration kInterval = 2ms;
    for (uint32_t index = 0; index < duration / kInterval; ++index) {
      const uint32_t sector = index * kSectorCount % scenario.guest.get_sector_count();
      scenario.guest.submit_request({nbd::Command::Write, sector, kSectorCount});
      scenario.world.run_for(kInterval);
    }
  };
  write_for(2s);
  scenario.guest.take_latency_max();
  Cluster::cut_power(scenario.get_server(0));
  write_for(1s);
  EXPECT_LE(scenario.guest.take_latency_max() / 1ms, 10);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

int get_seed_count() {
  const char* text = std::getenv("FIRN_REBUILD_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 1;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildLoadTest,
                         testing::Combine(testing::Range(0, get_seed_count()), testing::Bool()));

}  // namespace
}  // namespace firn::sim
