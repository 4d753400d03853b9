// The pace of acknowledgements under overload, and when there is none.
#include <gmock/gmock.h>

#include <cstdlib>
#include <numeric>

#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 8 * kMiB;
constexpr double kCopyCount = 3;
constexpr double kPeakRate = 1.1e9;

struct Load {
  double bytes_per_second = 0;  // Offered while fewer than `queue_depth` writes are pending.
  size_t queue_depth = 0;
  uint32_t write_sectors = 0;

  double get_write_bytes() const { return static_cast<double>(write_sectors * kSectorBytes); }
};

// Space is ample, so that only the log limits the writes.
ClusterOptions get_options(size_t server_count) {
  ClusterOptions options{.server_count = server_count, .disk_bytes = 64 * kGiB};
  options.volume.space_slack_bytes = 4 * kGiB;
  options.volume.replication = ReplicationMode::FanOut;
  return options;
}

Task<> submit_writes(Cluster& cluster, Guest& guest, Load load) {
  const std::chrono::duration<double> interval(load.get_write_bytes() / load.bytes_per_second);
  const uint32_t block_count = guest.get_sector_count() / load.write_sectors;
  for (uint32_t index = 0;; ++index) {
    if (guest.get_pending_count() < load.queue_depth) {
      guest.submit_request(
          {nbd::Command::Write, index % block_count * load.write_sectors, load.write_sectors});
    }
    co_await cluster.get_client().sleep_for(std::chrono::ceil<Duration>(interval));
  }
}

VolumeStatus get_status(World& world, Guest& guest) {
  return world.run(guest.get_status()).value();
}

enum class Bottleneck : uint8_t { AgentLink, Disks, DisksOfTwoAgents };

// The agent's link is one FIFO queue, which by itself shares nothing fairly. Limited disks are used
// by one agent or by one agent for each volume, or by two agents with any number of volumes.
class OverloadPacingTest : public testing::TestWithParam<std::tuple<Bottleneck, int>> {};

TEST_P(OverloadPacingTest, DelaysAllWritesEvenlyAndFairly) {
  constexpr Duration kQueueTimeMax = 10ms;
  constexpr Duration kConvergenceTime = 1500ms;
  constexpr Duration kMeasurementTime = 4s;
  const auto [bottleneck, seed] = GetParam();
  World world(seed);
  const SimulatedLog log(world, spdlog::level::critical);
  ClusterOptions options = get_options(world.draw_integer(4, 9));
  if (bottleneck != Bottleneck::AgentLink && world.draw_boolean(0.5)) {
    options.volume.replication = ReplicationMode::Relay;
  }
  const bool has_two_agents = bottleneck == Bottleneck::DisksOfTwoAgents;
  options.agent_count = has_two_agents ? 2 : 4;
  const bool shares_agent = bottleneck != Bottleneck::Disks || world.draw_boolean(0.5);
  Cluster cluster(world, options);
  std::deque<VolumeClient> volumes;
  const size_t volume_count = world.draw_integer(1, 4);
  for (size_t index = 0; index < volume_count; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                      .size_bytes = kVolumeBytes};
    VolumeClient& volume = volumes.emplace_back(cluster, request);
    const size_t default_agent_index = shares_agent ? 0 : index;
    const size_t agent_index = has_two_agents ? world.draw_integer(0, 1) : default_agent_index;
    Node& agent = cluster.get_node(Role::Agent, agent_index);
    ASSERT_TRUE(is_success(world.run(volume.create_volume())));
    ASSERT_TRUE(is_success(world.run(volume.attach_volume(agent, false))));
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(1s))));
  }
  const double capacity = 1e6 * static_cast<double>(world.draw_integer(30, 80));
  const double share = capacity / static_cast<double>(volume_count);
  const auto copy_rate = static_cast<uint64_t>(kCopyCount * capacity);
  if (bottleneck == Bottleneck::AgentLink) {
    world.get_network().set_send_rate(cluster.get_node(Role::Agent, 0).get_host(), copy_rate);
  } else {
    for (size_t index = 0; index < options.server_count; ++index) {
      cluster.get_node(Role::Server, index).disks[0]->get_conditions().write_bytes_per_second =
          copy_rate / options.server_count;
    }
  }
  Load load{.write_sectors = 32U << world.draw_integer(0, 2)};
  // By Little's law, no controller makes a write faster than the queue's bytes divided by the
  // share.
  const auto depth_max =
      static_cast<uint64_t>(to_seconds(kQueueTimeMax) * share / load.get_write_bytes());
  std::string description =
      fmt::format("capacity={} write_sectors={}", capacity, load.write_sectors);
  const Duration start_time = cluster.get_report().get_time();
  TaskScope writers;
  for (VolumeClient& volume : volumes) {
    load.queue_depth = world.draw_integer(1, std::max<uint64_t>(depth_max, 1));
    load.bytes_per_second = share * static_cast<double>(world.draw_integer(15, 100)) / 10;
    description +=
        fmt::format(" queue_depth={} rate={:.0f}", load.queue_depth, load.bytes_per_second);
    writers.spawn(submit_writes(cluster, *volume.get_guest(), load));
  }
  SCOPED_TRACE(description);

  // Until the first measurement, each volume takes what it is offered.
  world.run_for(kConvergenceTime);
  std::vector<double> share_bytes;
  share_bytes.reserve(volume_count);
  for (VolumeClient& volume : volumes) {
    share_bytes.push_back(
        -static_cast<double>(get_status(world, *volume.get_guest()).written_bytes));
  }
  world.run_for(kMeasurementTime);
  writers.cancel();
  for (VolumeClient& volume : volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(1min))));
  }
  for (VolumeClient& volume : volumes) {
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->sync_volume())));
  }
  const double seconds = to_seconds(cluster.get_report().get_time() - start_time);

  double written_bytes = 0;
  double appended_bytes = 0;
  double latency_max = 0;
  double lag_max = 0;
  for (size_t index = 0; index < volume_count; ++index) {
    Guest& guest = *volumes[index].get_guest();
    const VolumeStatus status = get_status(world, guest);
    latency_max = std::max(latency_max, to_seconds(guest.take_latency_max()));
    lag_max = std::max(lag_max, status.durability_lag_max_seconds);
    share_bytes[index] += static_cast<double>(status.written_bytes);
    written_bytes += static_cast<double>(status.written_bytes);
    appended_bytes += static_cast<double>(status.appended_bytes);
  }
  const double mean_bytes =
      std::reduce(share_bytes.begin(), share_bytes.end()) / static_cast<double>(volume_count);
  const auto check_limits = [&](double latency_limit, double lag_limit, double share_deviation,
                                double utilization_min) {
    EXPECT_LE(latency_max, latency_limit);
    EXPECT_LE(lag_max, lag_limit);
    for (const double bytes : share_bytes) {
      EXPECT_NEAR(bytes / mean_bytes, 1, share_deviation);
    }
    EXPECT_GE(written_bytes / seconds, utilization_min * capacity);
  };
  const auto check_goals = [&] { check_limits(0.05, 1, 0.2, 0.95); };
  if (bottleneck == Bottleneck::AgentLink) {
    check_goals();
  } else {
    check_limits(0.1, 1, 0.2, 0.9);
    expect_known_bug("K63", check_goals, /*is_strict=*/false);
  }
  EXPECT_LE(appended_bytes / written_bytes, 1.1);
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

int get_seed_count() {
  const char* text = std::getenv("FIRN_PACING_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 6;
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadPacingTest,
                         testing::Combine(testing::Values(Bottleneck::AgentLink, Bottleneck::Disks,
                                                          Bottleneck::DisksOfTwoAgents),
                                          testing::Range(0, get_seed_count())));

// Runs 30,000 writes/s of 36 KiB for `duration`, with `disturb` after `delay`. Returns the longest
// write.
Duration measure_peak_latency(Scenario& scenario, Duration delay, Duration duration,
                              const std::function<void()>& disturb) {
  scenario.world.get_network().get_conditions().socket_buffer_bytes = 16 * kMiB;
  scenario.world.get_network().set_send_rate(scenario.get_agent(0).get_host(),
                                             static_cast<uint64_t>(2 * kCopyCount * kPeakRate));
  scenario.guest.take_latency_max();
  TaskScope writer;
  writer.spawn(submit_writes(scenario.cluster, scenario.guest, {kPeakRate, 32, 72}));
  scenario.world.run_for(delay);
  disturb();
  scenario.world.run_for(duration - delay);
  writer.cancel();
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.sync_volume())));
  return scenario.guest.take_latency_max();
}

TEST(UnpacedWriteTest, ARedirectAroundAStalledDiskDelaysNoWrite) {
  Scenario scenario(get_options(12), kVolumeBytes);
  const auto stall_disk = [&] { scenario.get_server(1).disks[0]->stall(2s); };
  EXPECT_LT(to_seconds(measure_peak_latency(scenario, 50ms, 200ms, stall_disk)), 0.001);
}

TEST(UnpacedWriteTest, TheOutageOfOneServerOfThreeDelaysNoWrite) {
  Scenario scenario(get_options(3), kVolumeBytes);
  const auto pause_server = [&] { scenario.get_server(1).process.pause(); };
  EXPECT_LT(to_seconds(measure_peak_latency(scenario, 50ms, 350ms, pause_server)), 0.001);
}

TEST(UnpacedWriteTest, JitterDelaysOnlyTheStartOfABurst) {
  ClusterOptions options = get_options(16);
  options.disks_per_server = 2;
  Scenario scenario(options, kVolumeBytes);
  const auto add_jitter = [&] {
    scenario.world.get_network().get_conditions().latency = {50us, 20ms};
  };
  // Until the first entries are stored, the disks could be arbitrarily slow.
  EXPECT_LT(to_seconds(measure_peak_latency(scenario, 0ms, 200ms, add_jitter)), 0.05);
  EXPECT_LT(to_seconds(measure_peak_latency(scenario, 0ms, 400ms, add_jitter)), 0.001);
}

enum class StallKind : uint8_t { Disks, AgentLink };

// The integers are in ms: the round-trip time, the time from the first write to the stall, and the
// stall's duration.
class StallRecoveryTest : public testing::TestWithParam<std::tuple<StallKind, int, int, int>> {};

// N1441. The writer is an open loop, so a write's latency is the time that it has fallen behind.
TEST_P(StallRecoveryTest, AStartingWriterFallsBehindByLittleMoreThanTheStall) {
  constexpr size_t kLightVolumeCount = 16;
  constexpr size_t kServerCount = 6;
  const auto [stall_kind, round_trip_ms, delay_ms, stall_ms] = GetParam();
  ClusterOptions options = get_options(kServerCount);
  options.agent_count = kLightVolumeCount;
  Scenario scenario(options, kVolumeBytes);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  TaskScope writers;
  for (size_t index = 0; index < kLightVolumeCount; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("light{}", index), .size_bytes = kMiB};
    VolumeClient& volume = volumes.emplace_back(scenario.cluster, request);
    ASSERT_TRUE(is_success(world.run(volume.create_volume())));
    ASSERT_TRUE(is_success(world.run(volume.attach_volume(scenario.get_agent(index), false))));
    ASSERT_TRUE(is_success(world.run(volume.get_guest()->wait_until_idle(1s))));
    writers.spawn(submit_writes(scenario.cluster, *volume.get_guest(), {1e5, 8, 32}));
  }
  const Duration round_trip_time = round_trip_ms * 1ms;
  world.get_network().get_conditions().latency = {round_trip_time / 3, round_trip_time * 2 / 3};
  world.get_network().get_conditions().socket_buffer_bytes = 4 * kMiB;
  world.run_for(2s);

  const Duration stall_time = stall_ms * 1ms;
  scenario.guest.take_latency_max();
  writers.spawn(submit_writes(scenario.cluster, scenario.guest, {15e6, SIZE_MAX, 72}));
  world.run_for(delay_ms * 1ms);
  if (stall_kind == StallKind::Disks) {
    for (size_t index = 0; index < kServerCount; ++index) {
      scenario.get_server(index).disks[0]->stall(stall_time);
    }
  } else {
    world.get_network().isolate_host(scenario.get_agent(0).get_host());
  }
  world.run_for(stall_time);
  world.get_network().heal_partitions();
  world.run_for(2s);
  writers.cancel();
  ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(10s))));
  EXPECT_LE(to_seconds(scenario.guest.take_latency_max()), to_seconds(stall_time + 100ms));
}

INSTANTIATE_TEST_SUITE_P(Stalls, StallRecoveryTest,
                         testing::Combine(testing::Values(StallKind::Disks, StallKind::AgentLink),
                                          testing::Values(1, 15), testing::Values(0, 30, 200),
                                          testing::Values(100, 300)));

uint64_t measure_written_bytes(size_t slow_disk_count) {
  Scenario scenario(get_options(6), 32 * kMiB);
  for (size_t index = 0; index < slow_disk_count; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {150ms, 150ms};
  }
  TaskScope writer;
  writer.spawn(submit_writes(scenario.cluster, scenario.guest, {2e7, 32, 64}));
  scenario.world.run_for(30s);
  const uint64_t initial_bytes = get_status(scenario.world, scenario.guest).written_bytes;
  scenario.world.run_for(5s);
  return get_status(scenario.world, scenario.guest).written_bytes - initial_bytes;
}

TEST(MixedDiskLatencyTest, FastDisksDoNotLowerTheWriteRate) {
  const uint64_t uniform_bytes = measure_written_bytes(6);
  const uint64_t mixed_bytes = measure_written_bytes(4);
  ASSERT_GT(mixed_bytes, 0);
  EXPECT_GE(mixed_bytes, uniform_bytes / 2);
}

TEST(SlowLinkTest, OneServerOfThreeKeepsNoWriteUnsavedBeyondTheAgeLimit) {
  ClusterOptions options = get_options(3);
  options.disks_per_server = 2;
  options.volume.replication = ReplicationMode::Relay;
  Scenario scenario(options, 32 * kMiB);
  TaskScope writer;
  writer.spawn(submit_writes(scenario.cluster, scenario.guest, {1.5e7, 16, 64}));
  scenario.world.run_for(2s);
  ASSERT_LT(get_status(scenario.world, scenario.guest).durability_lag_max_seconds, 0.1);
  scenario.world.get_network().set_receive_rate(scenario.get_server(0).get_host(), 3'750'000);
  scenario.world.run_for(30s);
  const double lag_max = get_status(scenario.world, scenario.guest).durability_lag_max_seconds;
  EXPECT_LT(lag_max, 2);
}

class BottleneckTest : public testing::TestWithParam<ReplicationMode> {
 protected:
  static ClusterOptions get_cluster_options() {
    ClusterOptions options = get_options(3);
    options.volume.replication = GetParam();
    return options;
  }
  void set_receive_rate(size_t server_index, uint64_t bytes_per_second) {
    scenario_.world.get_network().set_receive_rate(scenario_.get_server(server_index).get_host(),
                                                   bytes_per_second);
  }
  // Offers 10 MB/s, and returns the achieved rate.
  double measure_write_rate(Duration duration) {
    const uint64_t initial_bytes = get_status(scenario_.world, scenario_.guest).written_bytes;
    TaskScope writer;
    writer.spawn(submit_writes(scenario_.cluster, scenario_.guest, {1e7, 16, 64}));
    scenario_.world.run_for(duration);
    const uint64_t bytes = get_status(scenario_.world, scenario_.guest).written_bytes;
    return static_cast<double>(bytes - initial_bytes) / to_seconds(duration);
  }

  Scenario scenario_{get_cluster_options(), kVolumeBytes};
};

TEST_P(BottleneckTest, IsMarkedAbsentWithABackoffAndReturnsWhenItIsFast) {
  measure_write_rate(1s);
  set_receive_rate(0, 2'000'000);
  measure_write_rate(30s);
  const uint32_t version = scenario_.volume.read_record().columns.front().version;
  EXPECT_GE(measure_write_rate(30s), 6e6);
  EXPECT_LE(scenario_.volume.read_record().columns.front().version, version + 8);
  EXPECT_LT(get_status(scenario_.world, scenario_.guest).durability_lag_max_seconds, 2);
  set_receive_rate(0, 0);
  EXPECT_TRUE(scenario_.wait_until_repaired());
}

INSTANTIATE_TEST_SUITE_P(Modes, BottleneckTest,
                         testing::Values(ReplicationMode::FanOut, ReplicationMode::Relay));

class SimilarPeersTest : public BottleneckTest {};

TEST_P(SimilarPeersTest, AMemberStaysIfItIsOnlySlightlySlowerThanItsPeers) {
  for (size_t index = 0; index < 3; ++index) {
    set_receive_rate(index, index == 0 ? 3'000'000 : 5'000'000);
  }
  EXPECT_LT(measure_write_rate(20s), 4e6);
  EXPECT_EQ(scenario_.volume.read_record().columns.front().version, 1);
}

INSTANTIATE_TEST_SUITE_P(Modes, SimilarPeersTest, testing::Values(ReplicationMode::FanOut));

TEST(SlowRejoinTest, ASlowDiskDoesNotDelayWritesThatWereAcknowledgedWithoutIt) {
  Scenario scenario(get_options(3), kVolumeBytes);
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().write_bytes_per_second =
        index == 0 ? 6'000'000 : 100'000'000;
  }
  TaskScope writer;
  writer.spawn(submit_writes(scenario.cluster, scenario.guest, {2e8, 16, 128}));
  scenario.world.run_for(8s);
  EXPECT_GT(scenario.volume.read_record().columns.front().version, 3);
  const VolumeStatus status = get_status(scenario.world, scenario.guest);
  EXPECT_LT(std::max(status.durability_lag_max_seconds, status.durability_lag_seconds), 2);
}

class SlowBurstTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 3; ++index) {
      scenario_.get_server(index).disks[0]->get_conditions().write_bytes_per_second = 6'000'000;
    }
  }

  Scenario scenario_{get_options(3), 32 * kMiB};
};

TEST_F(SlowBurstTest, IsPacedFromItsStart) {
  TaskScope writer;
  writer.spawn(submit_writes(scenario_.cluster, scenario_.guest, {kPeakRate / 2, 8, 128}));
  scenario_.world.run_for(4s);
  writer.cancel();
  ASSERT_TRUE(is_success(scenario_.world.run(scenario_.guest.wait_until_idle(1min))));
  ASSERT_TRUE(is_success(scenario_.world.run(scenario_.guest.sync_volume())));
  EXPECT_LT(to_seconds(scenario_.guest.take_latency_max()), 2);
  const double lag_max = get_status(scenario_.world, scenario_.guest).durability_lag_max_seconds;
  EXPECT_LT(lag_max, 2);
}

TEST_F(SlowBurstTest, ALargeWriteIsSavedWithinTheAgeLimitOfItsAcknowledgement) {
  scenario_.guest.submit_request({nbd::Command::Write, 0, 32 * kSectorsPerMiB});
  ASSERT_TRUE(is_success(scenario_.world.run(scenario_.guest.wait_until_idle(1min))));
  scenario_.world.run_for(2s);
  EXPECT_EQ(get_status(scenario_.world, scenario_.guest).undurable_bytes, 0);
}

}  // namespace
}  // namespace firn::sim
