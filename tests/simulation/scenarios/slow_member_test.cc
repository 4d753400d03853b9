// The age limit with three servers, of which one is far slower and keeps leaving and rejoining.
#include <gmock/gmock.h>

#include <cstdlib>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

struct SlowMemberOptions {
  size_t disks_per_server = 1;
  size_t agent_count = 1;  // Each has one volume.
  ReplicationMode replication = ReplicationMode::Relay;
  bool is_link_slow = false;  // Otherwise the disks are.
  uint64_t slow_bytes_per_second = 0;
  uint64_t peer_bytes_per_second = 100'000'000;  // Of each disk.
  double offered_bytes_per_second = 0;           // Of all volumes.
  uint32_t write_sectors = 128;
  uint64_t volume_bytes = 8 * kMiB;
  Duration load_duration = 8s;
};

Task<> submit_writes(Cluster& cluster, Guest& guest, double bytes_per_second,
                     uint32_t write_sectors) {
  constexpr size_t kQueueDepth = 16;
  const std::chrono::duration<double> interval(write_sectors * kSectorBytes / bytes_per_second);
  const uint32_t block_count = guest.get_sector_count() / write_sectors;
  for (uint32_t index = 0;; ++index) {
    if (guest.get_pending_count() < kQueueDepth) {
      guest.submit_request(
          {nbd::Command::Write, index % block_count * write_sectors, write_sectors});
    }
    co_await cluster.get_client().sleep_for(std::chrono::ceil<Duration>(interval));
  }
}

// Returns the longest durability lag of any volume in seconds. The server is slow from the start.
double measure_lag(World& world, const SlowMemberOptions& options) {
  const SimulatedLog log(world, spdlog::level::off);
  ClusterOptions cluster_options{.server_count = 3,
                                 .disks_per_server = options.disks_per_server,
                                 .agent_count = options.agent_count,
                                 .disk_bytes = 64 * kGiB};
  cluster_options.volume.space_slack_bytes = 4 * kGiB;
  cluster_options.volume.replication = options.replication;
  Cluster cluster(world, cluster_options);
  std::deque<VolumeClient> volumes;
  for (size_t index = 0; index < options.agent_count; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                      .size_bytes = options.volume_bytes};
    VolumeClient& volume = volumes.emplace_back(cluster, request);
    world.run(volume.create_volume()).value();
    Guest* guest =
        world.run(volume.attach_volume(cluster.get_node(Role::Agent, index), false)).value();
    EXPECT_TRUE(is_success(world.run(guest->wait_until_idle(1s))));
  }
  for (size_t index = 0; index < 3; ++index) {
    for (Disk* disk : cluster.get_node(Role::Server, index).disks) {
      disk->get_conditions().write_bytes_per_second = index == 0 && !options.is_link_slow
                                                          ? options.slow_bytes_per_second
                                                          : options.peer_bytes_per_second;
    }
  }
  if (options.is_link_slow) {
    world.get_network().set_receive_rate(cluster.get_node(Role::Server, 0).get_host(),
                                         options.slow_bytes_per_second);
  }
  TaskScope writers;
  for (VolumeClient& volume : volumes) {
    writers.spawn(
        submit_writes(cluster, *volume.get_guest(),
                      options.offered_bytes_per_second / static_cast<double>(options.agent_count),
                      options.write_sectors));
  }
  world.run_for(options.load_duration);
  double lag_max = 0;
  for (VolumeClient& volume : volumes) {
    const VolumeStatus status = world.run(volume.get_guest()->get_status()).value();
    EXPECT_GT(status.written_bytes, 0);
    lag_max = std::max(lag_max, status.durability_lag_max_seconds);
  }
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  return lag_max;
}

int get_seed_count() {
  const char* text = std::getenv("FIRN_SLOW_MEMBER_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 4;
}

class SlowThirdServerTest : public testing::TestWithParam<int> {};

TEST_P(SlowThirdServerTest, KeepsNoWriteUnsavedBeyondTheAgeLimit) {
  World world(GetParam());
  const SlowMemberOptions options{
      .disks_per_server = world.draw_integer(1, 2),
      .agent_count = size_t{1} << world.draw_integer(0, 3),
      .replication = world.draw_boolean(0.5) ? ReplicationMode::Relay : ReplicationMode::FanOut,
      .is_link_slow = world.draw_boolean(0.5),
      .slow_bytes_per_second = world.draw_integer(4, 12) * 1'000'000,
      .offered_bytes_per_second = world.draw_boolean(0.5) ? 2e7 : 3e8};
  EXPECT_LT(measure_lag(world, options), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowThirdServerTest, testing::Range(0, get_seed_count()));

class SlowRelayFollowerTest : public testing::TestWithParam<int> {};

// Repair copies share the link with the log, and appends fail with each change of a membership.
TEST_P(SlowRelayFollowerTest, RetriesAndRedirectsKeepTheAgeLimit) {
  World world(GetParam());
  EXPECT_LT(measure_lag(world, {.disks_per_server = 2,
                                .is_link_slow = true,
                                .slow_bytes_per_second = 3'750'000,
                                .peer_bytes_per_second = 0,
                                .offered_bytes_per_second = 1.5e7,
                                .write_sectors = 64,
                                .volume_bytes = 32 * kMiB,
                                .load_duration = 20s}),
            2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowRelayFollowerTest, testing::Range(0, 4 * get_seed_count()));

class AbsentMemberCreditTest : public testing::Test {
 protected:
  static constexpr uint64_t kSlowBytesPerSecond = 3'000'000;
  static constexpr uint64_t kSlowStorableBytes = kSlowBytesPerSecond * (kUndurableAgeMax / 1s);

  static ClusterOptions get_cluster_options() {
    ClusterOptions options{.server_count = 3, .disk_bytes = 64 * kGiB};
    options.volume.space_slack_bytes = 4 * kGiB;
    return options;
  }

  void SetUp() override {
    for (size_t index = 0; index < 3; ++index) {
      scenario_.get_server(index).disks[0]->get_conditions().write_bytes_per_second =
          index == 0 ? kSlowBytesPerSecond : 50'000'000;
    }
    writer_.spawn(submit_writes(scenario_.cluster, scenario_.guest, 1e8, 128));
  }

  bool has_absent_member() {
    return scenario_.volume.read_record().columns.front().count_members(MemberState::Absent) > 0;
  }
  uint64_t get_undurable_bytes() {
    return scenario_.world.run(scenario_.guest.get_status()).value().undurable_bytes;
  }

  Scenario scenario_{get_cluster_options(), 8 * kMiB};
  TaskScope writer_;
};

TEST_F(AbsentMemberCreditTest, ARejoiningMemberCanStoreTheUndurableDataInTime) {
  // Until its first reply, the member cannot be distinguished from a paused one.
  scenario_.world.run_for(2s);
  int rejoin_count = 0;
  for (int step = 0; step < 300; ++step) {
    const bool was_absent = has_absent_member();
    scenario_.world.run_for(20ms);
    if (was_absent && !has_absent_member()) {
      ++rejoin_count;
      EXPECT_LE(get_undurable_bytes(), kSlowStorableBytes);
    }
  }
  EXPECT_GE(rejoin_count, 1);
  EXPECT_LT(scenario_.world.run(scenario_.guest.get_status())->durability_lag_max_seconds, 2);
}

TEST_F(AbsentMemberCreditTest, AStoppedMemberDoesNotLimitTheCredit) {
  Cluster::cut_power(scenario_.get_server(0));
  scenario_.world.run_for(2s);
  ASSERT_TRUE(has_absent_member());
  EXPECT_GT(get_undurable_bytes(), kSlowStorableBytes);
}

}  // namespace
}  // namespace firn::sim
