// Unreachable disks, servers, agents and control services.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

TEST(BackpressureTest, BoundsUndurableBytesAndResumesUnaided) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.undurable_bytes_max = 2 * kMiB;
  Scenario scenario(options);
  ASSERT_TRUE(scenario.raise_credit());
  const size_t initial_count = scenario.guest.get_history().get_applied_count();
  Host& host = scenario.get_agent(0).get_host();
  scenario.world.get_network().isolate_host(host);
  for (uint32_t index = 0; index < 256; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index % 64 * 128, 128});
  }
  scenario.world.run_for(5s);
  const uint64_t buffer_bytes = host.get_shared_memory().get_allocated_bytes();
  scenario.world.run_for(60s);
  EXPECT_EQ((scenario.guest.get_history().get_applied_count() - initial_count) * 64 * kKiB,
            2 * kMiB);
  EXPECT_EQ(host.get_shared_memory().get_allocated_bytes(), buffer_bytes);
  EXPECT_LE(buffer_bytes, 5 * kMiB);

  scenario.world.get_network().heal_partitions();
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_EQ(scenario.guest.get_history().get_applied_count() - initial_count, 256);
  EXPECT_TRUE(scenario.verify_recovery());
}

// Heartbeats touch no disk, so the lease stays valid and only the age limit stops the writes.
TEST(BackpressureTest, BoundsUndurableAgeWhileAllDisksStall) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_TRUE(scenario.raise_credit());
  const size_t initial_count = scenario.guest.get_history().get_applied_count();
  for (size_t index = 0; index < 4; ++index) {
    scenario.get_server(index).disks[0]->stall(10s);
  }
  for (uint32_t index = 0; index < 500; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index, 1});
    scenario.world.run_for(10ms);
  }
  EXPECT_GT(scenario.guest.get_history().get_applied_count() - initial_count, 100);
  EXPECT_LE(scenario.guest.get_history().get_applied_count() - initial_count, 200);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_EQ(scenario.guest.get_history().get_applied_count() - initial_count, 500);
}

// The outages end at different phases of the agent's probe interval.
TEST(MembershipTest, ReturnedMemberIsNotMarkedAbsentAgain) {
  Scenario scenario(Scenario::get_default_options(3));
  for (int round_index = 0; round_index < 30; ++round_index) {
    const uint32_t version = scenario.volume.read_record().columns.at(0).version;
    Node& server = scenario.get_server(round_index % 3);
    Cluster::kill_node(server);
    scenario.world.run_for(3s + round_index * 70ms);
    scenario.cluster.start_node(server);
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
    scenario.world.run_for(10s);
    ASSERT_TRUE(scenario.wait_until_repaired());
    // Absent, joining and active.
    EXPECT_EQ(scenario.volume.read_record().columns.at(0).version, version + 3) << round_index;
  }
}

TEST(MembershipTest, OverloadThatReachesServersInTurnDropsNoCopy) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  for (size_t index = 0; index < 4; ++index) {
    scenario.get_server(index).disks[0]->stall(800ms);
    for (uint32_t count = 0; count < (index == 0 ? 60U : 26U); ++count) {
      scenario.guest.submit_request({nbd::Command::Write, count * 8, 8});
      scenario.world.run_for(5ms);
    }
  }
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  for (const ColumnMembership& column : scenario.volume.read_record().columns) {
    EXPECT_EQ(column.version, 1);
  }
}

// Submits one write per millisecond, and returns the number of membership changes so far.
uint32_t write_and_count_changes(Scenario& scenario, Duration duration, uint32_t sector_count = 8) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
    scenario.guest.submit_request({nbd::Command::Write, 0, sector_count});
    scenario.world.run_for(1ms);
  }
  uint32_t change_count = 0;
  for (const ColumnMembership& column : scenario.volume.read_record().columns) {
    change_count += column.version - 1;
  }
  return change_count;
}

TEST(MembershipTest, SlowDisksDropNoCopyForAnyIntervalBetweenTheirOnsets) {
  for (const Duration interval : {0ms, 30ms, 90ms, 150ms, 400ms, 1200ms}) {
    Scenario scenario(Scenario::get_default_options(4));
    write_and_count_changes(scenario, 100ms);
    for (size_t index = 0; index < 4; ++index) {
      scenario.get_server(index).disks[0]->get_conditions().latency = {300ms, 300ms};
      write_and_count_changes(scenario, interval);
    }
    EXPECT_EQ(write_and_count_changes(scenario, 2s), 0) << "interval=" << to_seconds(interval);
    EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
  }
}

// The other disks meet their deadline, but their queues are full.
TEST(MembershipTest, AShortStallBesideFullQueuesDropsNoCopy) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.server.extent_blocks = 2048;
  options.volume.redirect_deadline_min = 200ms;
  options.volume.space_slack_bytes = kGiB;
  Scenario scenario(options);
  for (size_t index = 1; index < 4; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {20ms, 20ms};
  }
  scenario.get_server(0).disks[0]->stall(700ms);
  write_and_count_changes(scenario, 200ms, kSectorsPerMiB);
  EXPECT_EQ(write_and_count_changes(scenario, 800ms), 0);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

TEST(MembershipTest, AStalledServerOfThreeIsDroppedWithin150Milliseconds) {
  Scenario scenario(Scenario::get_default_options(3));
  ASSERT_EQ(write_and_count_changes(scenario, 100ms), 0);
  scenario.get_server(1).disks[0]->stall(10s);
  EXPECT_EQ(write_and_count_changes(scenario, 100ms), 0);
  EXPECT_EQ(write_and_count_changes(scenario, 50ms), scenario.volume.read_record().columns.size());
  EXPECT_LT(scenario.world.run(scenario.guest.get_status()).value().durability_lag_seconds, 0.15);
}

TEST(MembershipTest, ALongStallIsDroppedAfterTheWaitForACongestedColumn) {
  Scenario scenario(Scenario::get_default_options(4));
  scenario.get_server(0).disks[0]->stall(1min);
  ASSERT_EQ(write_and_count_changes(scenario, 5s), 0);
  scenario.get_server(1).disks[0]->stall(1min);
  EXPECT_EQ(write_and_count_changes(scenario, 900ms), 0);
  EXPECT_GT(write_and_count_changes(scenario, 400ms), 0);
  EXPECT_LT(scenario.world.run(scenario.guest.get_status()).value().durability_lag_seconds, 0.1);
}

TEST(MembershipTest, TwoDisksThatHangTogetherAreDropped) {
  Scenario scenario(Scenario::get_default_options(4));
  ASSERT_EQ(write_and_count_changes(scenario, 100ms), 0);
  scenario.get_server(0).disks[0]->stall(1h);
  scenario.get_server(1).disks[0]->stall(1h);
  for (uint32_t count = 0; count < 8; ++count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, kSectorsPerMiB});
  }
  EXPECT_GT(write_and_count_changes(scenario, 7s), 0);
  EXPECT_LT(scenario.world.run(scenario.guest.get_status()).value().durability_lag_seconds, 0.1);
}

TEST(BackpressureTest, HungDiskDoesNotCloseTheWindowOfItsServer) {
  for (size_t server_index = 0; server_index < 3; ++server_index) {
    ClusterOptions options = Scenario::get_default_options(3);
    options.disks_per_server = 2;
    options.server.extent_blocks = 2048;
    options.disk_bytes = 4 * kGiB;
    Scenario scenario(options);
    for (size_t index = 0; index < 6; ++index) {
      scenario.get_server(index / 2).disks[index % 2]->get_conditions().write_bytes_per_second =
          20'000'000;
    }
    const auto write_for = [&](Duration duration) {
      for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
        scenario.guest.submit_request({nbd::Command::Write, 0, kSectorsPerMiB / 2});
        scenario.world.run_for(10ms);
      }
    };
    write_for(2s);
    scenario.get_server(server_index).disks[0]->stall(1h);
    write_for(3s);
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(30s))));
    scenario.world.run_for(10s);
    EXPECT_EQ(scenario.world.run(scenario.guest.get_status()).value().undurable_bytes, 0);
  }
}

TEST(MembershipTest, ThreeServersKeepSavingWithOneDownAndCatchUp) {
  Scenario scenario(Scenario::get_default_options(3));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  Cluster::cut_power(scenario.get_server(2));
  scenario.guest.submit_request({nbd::Command::Write, 100, 1000});
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_EQ(scenario.world.run(scenario.cluster.get_health())->health, Health::Degraded);

  scenario.cluster.start_node(scenario.get_server(2));
  ASSERT_TRUE(scenario.wait_until_repaired());
  uint64_t copied_bytes = 0;
  const Result<ClusterHealth> health = scenario.world.run(scenario.cluster.get_health());
  for (const DiskReport& disk : health->disks) {
    copied_bytes += disk.status->copied_bytes;
  }
  EXPECT_GE(copied_bytes, 1000 * kSectorBytes);
  EXPECT_LT(copied_bytes, 2 * kMiB);
  // Only server2 can now return data.
  scenario.get_server(0).disks[0]->get_conditions().read_error_probability = 1;
  scenario.get_server(1).disks[0]->get_conditions().read_error_probability = 1;
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

TEST(ControlOutageTest, VolumeRunsWithoutMetadataServiceAndController) {
  ClusterOptions options = Scenario::get_default_options(5);
  options.volume.checkpoint_bytes_min = options.volume.space_slack_bytes = kMiB;
  Scenario scenario(options);
  scenario.world.get_metadata_service().set_available(false);
  Cluster::cut_power(scenario.cluster.get_node(Role::Controller, 0));
  scenario.volume.start_workloads({.burst_interval = {0ms, 40ms}});
  scenario.world.run_for(10s);
  Cluster::cut_power(scenario.get_server(1));
  scenario.world.run_for(20s);
  scenario.volume.stop_workloads();
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  EXPECT_LE(scenario.guest.take_latency_max(), 250ms);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  const Result<VolumeStatus> status = scenario.world.run(scenario.guest.get_status());
  EXPECT_GT(status->checkpoint_count, 2);
  EXPECT_GT(status->cleaned_bytes, 0);
  scenario.world.get_metadata_service().set_available(true);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(AgentRestartTest, KillLosesNoAcknowledgedWrite) {
  Scenario scenario(Scenario::get_default_options(3));
  ASSERT_TRUE(scenario.raise_credit());
  for (size_t index = 0; index < 3; ++index) {
    scenario.world.get_network().block_link(scenario.get_agent(0).get_host(),
                                            scenario.get_server(index).get_host());
  }
  scenario.guest.submit_request({nbd::Command::Write, 7, 3000});
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  ASSERT_EQ(scenario.world.run(scenario.guest.get_status()).value().undurable_bytes,
            3000 * kSectorBytes);
  Cluster::kill_node(scenario.get_agent(0));
  scenario.world.run_for(1s);
  scenario.world.get_network().heal_partitions();
  scenario.cluster.start_node(scenario.get_agent(0));
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_EQ(scenario.cluster.get_report().get_counters().at("guest.reconnection_verified"), 1);
  EXPECT_TRUE(scenario.verify_recovery());
}

enum class ServerFault : uint8_t { DiskStall, Pause, Kill, PowerLoss };

class LatencyTest : public testing::TestWithParam<std::tuple<ServerFault, size_t>> {};

// Durable flushes make every delay of the log visible to the guest.
TEST_P(LatencyTest, OneFaultyServerDelaysNoRequestBeyond250Milliseconds) {
  const auto [fault, server_count] = GetParam();
  Scenario scenario(Scenario::get_default_options(server_count), 4 * kMiB, FlushMode::Durable);
  scenario.volume.start_workloads({.queue_depth = 64});
  scenario.world.run_for(1s);
  Node& server = scenario.get_server(1);
  switch (fault) {
    case ServerFault::DiskStall:
      server.disks[0]->stall(2s);
      break;
    case ServerFault::Pause:
      server.process.pause();
      break;
    case ServerFault::Kill:
      Cluster::kill_node(server);
      break;
    case ServerFault::PowerLoss:
      Cluster::cut_power(server);
      break;
  }
  const size_t initial_count = scenario.guest.get_history().get_applied_count();
  scenario.world.run_for(2s);
  EXPECT_GT(scenario.guest.get_history().get_applied_count(), initial_count + 300);
  server.process.resume();
  scenario.world.run_for(6s);
  scenario.volume.stop_workloads();
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  EXPECT_LE(to_seconds(scenario.guest.take_latency_max()), 0.25);
}

std::string format_latency_case(const testing::TestParamInfo<LatencyTest::ParamType>& info) {
  constexpr std::array kNames{"DiskStall", "Pause", "Kill", "PowerLoss"};
  return fmt::format("{}With{}Servers", kNames[std::to_underlying(std::get<0>(info.param))],
                     std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Faults, LatencyTest,
                         testing::Combine(testing::Values(ServerFault::DiskStall,
                                                          ServerFault::Pause, ServerFault::Kill,
                                                          ServerFault::PowerLoss),
                                          testing::Values(3, 4, 16)),
                         format_latency_case);

}  // namespace
}  // namespace firn::sim
