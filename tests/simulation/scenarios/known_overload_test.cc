// Overloaded or hung disks. The README lists the bugs of the expected failures.
#include <gmock/gmock.h>

#include <numeric>

#include "controller/disk_administration.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

Task<> keep_queue_full(Guest& writer) {
  constexpr uint32_t kRequestSectors = 64;
  for (uint32_t sector = 0;; sector = (sector + kRequestSectors) % writer.get_sector_count()) {
    while (writer.get_pending_count() >= 32) {
      co_await writer.get_change_condition().wait();
    }
    writer.submit_request({nbd::Command::Write, sector, kRequestSectors});
  }
}

// Equal volumes on several agents overload equal, working disks. The first agent has only the
// scenario's own volume.
class KnownOverloadTest : public testing::Test, protected Scenario {
 protected:
  static constexpr size_t kServerCount = 4;
  static constexpr size_t kBusyAgentCount = 24;
  static constexpr size_t kNeighbourCount = 64;

  static ClusterOptions get_options() {
    ClusterOptions options{
        .server_count = kServerCount, .agent_count = 1 + kBusyAgentCount, .disk_bytes = 64 * kGiB};
    options.volume.replication = ReplicationMode::Relay;
    return options;
  }

  KnownOverloadTest() : Scenario(get_options(), 16 * kMiB) {}

  void SetUp() override {
    for (size_t index = 0; index < kNeighbourCount; ++index) {
      const CreateVolumeRequest request{.name = fmt::format("neighbour{}", index),
                                        .size_bytes = kMiB};
      VolumeClient& neighbour = neighbours.emplace_back(cluster, request);
      Node& agent = get_agent(1 + (index % kBusyAgentCount));
      ASSERT_TRUE(is_success(world.run(neighbour.create_volume())));
      ASSERT_TRUE(is_success(world.run(neighbour.attach_volume(agent, false))));
      ASSERT_TRUE(is_success(world.run(neighbour.get_guest()->wait_until_idle(1s))));
    }
  }

  void start_overload(uint64_t disk_bytes_per_second) {
    for (size_t index = 0; index < kServerCount; ++index) {
      get_server(index).disks[0]->get_conditions().write_bytes_per_second = disk_bytes_per_second;
    }
    world.run_for(5s);
    for (VolumeClient& neighbour : neighbours) {
      writers_.spawn(keep_queue_full(*neighbour.get_guest()));
    }
  }

  std::deque<VolumeClient> neighbours;

 private:
  TaskScope writers_;
};

TEST_F(KnownOverloadTest, RecoveryTakesAtMostThirtySeconds) {
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  ASSERT_TRUE(is_success(world.run(guest.sync_volume())));
  Cluster::kill_node(get_agent(0));  // Before a checkpoint ends the log tail.
  start_overload(2'000'000);
  world.run_for(5s);
  cluster.start_node(get_agent(0));
  world.run_for(30s);
  EXPECT_TRUE(is_success(world.run(guest.get_status())));
}

TEST_F(KnownOverloadTest, WorkingMembersStayActive) {
  start_overload(1'000'000);
  size_t degraded_count_max = 0;
  for (int count = 0; count < 70; ++count) {
    world.run_for(1s);
    size_t degraded_count = 0;
    for (const VolumeRecord& record : cluster.list_records<VolumeRecord>()) {
      for (const ColumnMembership& column : record.columns) {
        degraded_count += is_complete_without(column, {}) ? 0 : 1;
      }
    }
    degraded_count_max = std::max(degraded_count_max, degraded_count);
  }
  EXPECT_EQ(degraded_count_max, 0);
}

TEST_F(KnownOverloadTest, EveryVolumeGetsAFifthOfItsShare) {
  start_overload(5'000'000);
  world.run_for(5s);
  std::vector<uint64_t> write_counts;
  write_counts.reserve(neighbours.size());
  for (VolumeClient& neighbour : neighbours) {
    write_counts.push_back(neighbour.get_guest()->get_success_count());
  }
  world.run_for(10s);
  for (size_t index = 0; index < neighbours.size(); ++index) {
    write_counts[index] = neighbours[index].get_guest()->get_success_count() - write_counts[index];
  }
  const uint64_t mean_count =
      std::reduce(write_counts.begin(), write_counts.end()) / write_counts.size();
  ASSERT_GT(mean_count, 0);
  EXPECT_GE(std::ranges::min(write_counts), mean_count / 5);
}

// Three of eight disks are slow. The busy volumes have the default width, and the light volume has
// only the slow disks and an agent of its own.
class MixedDiskSpeedTest : public testing::Test, protected Scenario {
 protected:
  static constexpr size_t kServerCount = 8;
  static constexpr size_t kBusyAgentCount = 16;
  static constexpr size_t kBusyVolumeCount = 32;

  MixedDiskSpeedTest()
      : Scenario({.server_count = kServerCount,
                  .agent_count = 1 + kBusyAgentCount,
                  .disk_bytes = 64 * kGiB}),
        light_volume(cluster, {.name = "light", .size_bytes = kMiB, .stripe_width = 3}),
        light_guest(attach_new_volume(light_volume)) {}

  void SetUp() override {
    for (size_t index = 0; index < kBusyVolumeCount; ++index) {
      const CreateVolumeRequest request{.name = fmt::format("busy{}", index), .size_bytes = kMiB};
      VolumeClient& busy = busy_volumes.emplace_back(cluster, request);
      Node& agent = get_agent(1 + (index % kBusyAgentCount));
      ASSERT_TRUE(is_success(world.run(busy.create_volume())));
      ASSERT_TRUE(is_success(world.run(busy.attach_volume(agent, false))));
      ASSERT_TRUE(is_success(world.run(busy.get_guest()->wait_until_idle(1s))));
    }
  }

  // Both rates are in bytes per second.
  void start_overload(uint64_t slow_rate, uint64_t fast_rate) {
    const VolumeRecord record = light_volume.read_record();
    for (size_t index = 0; index < kServerCount; ++index) {
      Node& server = get_server(index);
      const bool is_slow = std::ranges::count(record.columns.at(0).members, server.disk_ids.at(0),
                                              &ColumnMember::disk_id) != 0;
      server.disks[0]->get_conditions().write_bytes_per_second = is_slow ? slow_rate : fast_rate;
    }
    world.run_for(8s);
    for (VolumeClient& busy : busy_volumes) {
      writers_.spawn(keep_queue_full(*busy.get_guest()));
    }
  }

  // Commits 16 KiB to the light volume every 0.2 s.
  void run_light_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 200ms) {
      if (light_guest.get_pending_count() == 0) {
        light_guest.submit_request({nbd::Command::Write, 0, 32, true});
      }
      world.run_for(200ms);
    }
  }

  double get_lag_max_seconds(Guest& writer) {
    const VolumeStatus status = world.run(writer.get_status()).value();
    return std::max(status.durability_lag_max_seconds, status.durability_lag_seconds);
  }

  // The margin is for the rare runs whose lag exceeds the usual one.
  void expect_age_limit_holds() {
    constexpr double kLagSecondsMax = 1.6;
    run_light_load(6s);
    ASSERT_GT(light_guest.get_success_count(), 1);
    EXPECT_LE(get_lag_max_seconds(light_guest), kLagSecondsMax);
    for (VolumeClient& busy : busy_volumes) {
      EXPECT_LE(get_lag_max_seconds(*busy.get_guest()), kLagSecondsMax);
    }
  }

  VolumeClient light_volume;
  Guest& light_guest;
  std::deque<VolumeClient> busy_volumes;

 private:
  TaskScope writers_;
};

TEST_F(MixedDiskSpeedTest, AgeLimitHolds) {
  start_overload(1'000'000, 40'000'000);
  expect_age_limit_holds();
}

// Until the burst, the slow disks grant as much credit as the fast ones.
TEST_F(MixedDiskSpeedTest, AgeLimitHoldsIfIdleDisksHaveEqualCredit) {
  start_overload(3'000'000, 60'000'000);
  expect_age_limit_holds();
}

// Every column has a member on a hung disk, and some have two working members.
TEST(KnownHungDiskTest, WritesContinueWhileTwoDisksHang) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_TRUE(scenario.raise_credit());
  for (const size_t index : {0, 1}) {
    scenario.get_server(index).disks[0]->stall(1min);
  }
  scenario.guest.take_latency_max();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(20s))));
    scenario.world.run_for(500ms);
  }
  EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 1);
}

// The agent's link carries 300 MB/s.
uint64_t count_writes_under_jitter(Duration jitter_max) {
  ClusterOptions options{.server_count = 6, .disk_bytes = 64 * kGiB};
  options.volume.space_slack_bytes = 4 * kGiB;
  options.volume.replication = ReplicationMode::Relay;
  Scenario scenario(options, 8 * kMiB);
  scenario.world.get_network().set_send_rate(scenario.get_agent(0).get_host(), 300'000'000);
  scenario.world.get_network().get_conditions().latency = {50us, jitter_max};
  TaskScope writer;
  writer.spawn(keep_queue_full(scenario.guest));
  scenario.world.run_for(2s);
  const uint64_t initial_count = scenario.guest.get_success_count();
  scenario.world.run_for(1s);
  return scenario.guest.get_success_count() - initial_count;
}

TEST(KnownJitterTest, DoesNotCutTheWriteRateFivefold) {
  const uint64_t plain_count = count_writes_under_jitter(1ms);
  const uint64_t jitter_count = count_writes_under_jitter(40ms);
  ASSERT_GT(plain_count, 5000);
  EXPECT_GT(jitter_count, plain_count / 10);
  expect_known_bug("N1490", [&] { EXPECT_GT(jitter_count, plain_count / 5); }, /*is_strict=*/false);
}

// The round trip exceeds the target latency of the windows without any queue.
TEST(HighLatencyTest, WideVolumeUsesAllDisksEvenly) {
  constexpr size_t kServerCount = 15;
  ClusterOptions options{
      .server_count = kServerCount, .disks_per_server = 6, .disk_bytes = 64 * kGiB};
  options.volume.space_slack_bytes = 4 * kGiB;
  options.volume.replication = ReplicationMode::FanOut;
  Scenario scenario(options, 8 * kMiB);
  scenario.world.get_network().get_conditions().latency = {40ms, 45ms};
  scenario.world.get_network().get_conditions().socket_buffer_bytes = 16 * kMiB;
  TaskScope writer;
  writer.spawn(keep_queue_full(scenario.guest));
  scenario.world.run_until([&] { return scenario.guest.get_success_count() >= 12'000; }, 60s);
  std::vector<uint64_t> disk_bytes;
  for (size_t index = 0; index < kServerCount; ++index) {
    for (Disk* disk : scenario.get_server(index).disks) {
      disk_bytes.push_back(disk->get_counters().data_written_bytes);
    }
  }
  const uint64_t mean_bytes = std::reduce(disk_bytes.begin(), disk_bytes.end()) / disk_bytes.size();
  ASSERT_GT(mean_bytes, 10 * kMiB);
  EXPECT_GE(std::ranges::min(disk_bytes), mean_bytes * 3 / 4);
}

}  // namespace
}  // namespace firn::sim
