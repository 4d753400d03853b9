// Early acknowledgement only of what the disks can store within the age limit.
#include <gmock/gmock.h>

#include "client/throughput_meter.h"
#include "simulation/cluster/slow_disk_run.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

void expect_age_limit_holds(const SlowDiskOptions& options) {
  World world;
  const SimulatedLog log(world, spdlog::level::off);
  SlowDiskRun run(world, options);
  EXPECT_TRUE(is_success(world.run(run.run())));
  EXPECT_THAT(run.get_report().get_violations(), testing::IsEmpty());
}

TEST(AgeLimitTest, HoldsForAHundredVolumesOfOneAgent) {
  expect_age_limit_holds({.volume_count = 100, .disk = {.write_bytes_per_second = 10'000'000}});
}

TEST(AgeLimitTest, HoldsForTenAgents) {
  expect_age_limit_holds({.agent_count = 10,
                          .volume_count = 10,
                          .disk = {.write_bytes_per_second = 6'000'000},
                          .idle_duration = 5s});
}

TEST(AgeLimitTest, HoldsForAVolumeThatStartsJustBeforeManyOthers) {
  expect_age_limit_holds(
      {.volume_count = 30, .disk = {.write_bytes_per_second = 6'000'000}, .start_interval = 10ms});
}

TEST(AgeLimitTest, HoldsOnDisksWithAHighLatency) {
  expect_age_limit_holds({.server_count = 4,
                          .disk = {.latency = {400ms, 440ms}},
                          .idle_duration = 13s,
                          .load_duration = 12s});
}

TEST(AgeLimitTest, HoldsForTheFirstBurstOnIdleDisksWithALowBandwidth) {
  expect_age_limit_holds({.disk = {.write_bytes_per_second = 1'000'000}, .idle_duration = 20s});
}

TEST(AgeLimitTest, HoldsSoonAfterTheLatencyOfIdleDisksHasRisen) {
  expect_age_limit_holds({.disk = {.latency = {700ms, 770ms}}, .idle_duration = 3s});
}

TEST(AgeLimitTest, HoldsWhenUncreditedAppendsDelayTheJournalOfASlowDisk) {
  expect_age_limit_holds({.disks_per_server = 2,
                          .volume_count = 30,
                          .replication = ReplicationMode::FanOut,
                          .disk = {.latency = {150ms, 165ms}, .write_bytes_per_second = 1'000'000},
                          .idle_duration = 6s,
                          .queue_depth = 8});
}

TEST(AgeLimitTest, HoldsForAgentsThatWriteToManySlowColumns) {
  expect_age_limit_holds({.server_count = 6,
                          .disks_per_server = 2,
                          .agent_count = 4,
                          .volume_count = 30,
                          .disk = {.write_bytes_per_second = 1'000'000},
                          .idle_duration = 4s,
                          .start_interval = 20ms});
}

// The margin is for the rare runs whose lag exceeds the usual one.
TEST(AgeLimitTest, HasAMarginWhenEntriesWaitForAWindowAndThenForADisk) {
  expect_age_limit_holds({.server_count = 6,
                          .disks_per_server = 2,
                          .volume_count = 100,
                          .replication = ReplicationMode::Relay,
                          .disk = {.write_bytes_per_second = 20'000'000},
                          .idle_duration = 3s,
                          .queue_depth = 1,
                          .lag_max = 1600ms});
}

// The credit of each disk exceeds the 16 MiB that a thread may have in flight there.
TEST(AgeLimitTest, HoldsWhenCreditedEntriesExhaustTheCapacityForAppendsInFlight) {
  expect_age_limit_holds({.server_count = 4,
                          .volume_count = 26,
                          .disk = {.write_bytes_per_second = 45'000'000},
                          .idle_duration = 5s,
                          .queue_depth = 1});
}

// Each entry has one sector of payload, and takes a block.
TEST(AgeLimitTest, HoldsForTinyWritesThatOverloadSlowDisks) {
  expect_age_limit_holds({.volume_count = 24,
                          .disk = {.write_bytes_per_second = 1'000'000},
                          .idle_duration = 10s,
                          .load_duration = 10s,
                          .write_sectors = 1,
                          .write_interval = 17ms});
}

TEST(AgeLimitTest, HoldsForABurstAtTheInstantAtWhichIdleDisksSlowDown) {
  for (const size_t agent_count : {1, 4}) {
    expect_age_limit_holds(
        {.server_count = 4,
         .disks_per_server = 2,
         .agent_count = agent_count,
         .volume_count = agent_count,
         .disk = {.latency = {50ms, 55ms}, .write_bytes_per_second = 1'000'000}});
  }
}

// The writer has no sign of the latency, so its first entries may wait for two operations at most.
TEST(AgeLimitTest, HoldsForABurstAtTheInstantAtWhichTheLatencyOfIdleDisksRisesTo700Milliseconds) {
  expect_age_limit_holds({.disk = {.latency = {700ms, 770ms}}, .queue_depth = 1});
}

// A write that is acknowledged at once cannot wait for less than one device operation.
TEST(AgeLimitTest, HoldsForABurstAtTheInstantAtWhichTheLatencyOfIdleDisksRisesToTwoSeconds) {
  World world;
  const SimulatedLog log(world, spdlog::level::off);
  SlowDiskRun run(world, {.disk = {.latency = {2s, 2s}}, .load_duration = 12s, .queue_depth = 1});
  ASSERT_TRUE(is_success(world.run(run.run())));
  expect_known_bug("N1102",
                   [&] { EXPECT_THAT(run.get_report().get_violations(), testing::IsEmpty()); });
}

VolumeStatus get_status(Scenario& scenario) {
  return scenario.world.run(scenario.guest.get_status()).value();
}

void set_disk_latency(Scenario& scenario, DelayRange latency) {
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = latency;
  }
}

// Writes `write_sectors` at random, with a pause of at least `interval` after each write.
Task<> submit_random_writes(Scenario& scenario, Guest& guest, uint32_t write_sectors,
                            size_t queue_depth, Duration interval) {
  while (true) {
    while (guest.get_pending_count() >= queue_depth) {
      co_await guest.get_change_condition().wait();
    }
    const auto index = static_cast<uint32_t>(
        scenario.world.draw_integer(0, (guest.get_sector_count() / write_sectors) - 1));
    guest.submit_request({nbd::Command::Write, index * write_sectors, write_sectors});
    co_await scenario.cluster.get_client().sleep_for(interval);
  }
}

void limit_disk_operations(Scenario& scenario, Duration operation_time) {
  for (Node& node : scenario.cluster.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions().serial_operation_time = operation_time;
    }
  }
}

double get_lag_max_seconds(Scenario& scenario, Guest& guest) {
  const VolumeStatus status = scenario.world.run(guest.get_status()).value();
  return std::max(status.durability_lag_max_seconds, status.durability_lag_seconds);
}

TEST(AgeLimitTest, HoldsWhileTheCleanerOfTheSameVolumeFillsTheWindows) {
  ClusterOptions options{.server_count = 4};
  options.volume.cleaning = CleaningMode::Agent;
  options.volume.space_slack_bytes = 16 * kMiB;
  Scenario scenario(options, 32 * kMiB);
  limit_disk_operations(scenario, 8ms);
  scenario.world.run_for(5s);
  TaskScope writer;
  writer.spawn(submit_random_writes(scenario, scenario.guest, 64, 1, 1ms));
  scenario.world.run_for(40s);
  writer.cancel();
  EXPECT_GT(get_status(scenario).cleaned_bytes, 16 * kMiB);
  EXPECT_LT(get_lag_max_seconds(scenario, scenario.guest), to_seconds(kUndurableAgeMax));
}

TEST(AgeLimitTest, HoldsForSmallWritesAfterLargeOnesOnDisksThatAreLimitedByOperations) {
  Scenario scenario({.server_count = 3, .disk_bytes = 256 * kGiB}, 16 * kMiB);
  std::deque<VolumeClient> volumes;
  for (int index = 0; index < 48; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("small{}", index), .size_bytes = kMiB};
    scenario.attach_new_volume(volumes.emplace_back(scenario.cluster, request));
  }
  limit_disk_operations(scenario, 8ms);
  scenario.world.run_for(15s);
  TaskScope bulk_writer;
  bulk_writer.spawn(submit_random_writes(scenario, scenario.guest, kSectorsPerMiB, 1, 1ms));
  scenario.world.run_for(4s);
  bulk_writer.cancel();
  TaskScope writers;
  for (VolumeClient& volume : volumes) {
    writers.spawn(submit_random_writes(scenario, *volume.get_guest(), 8, 1, 17ms));
  }
  scenario.world.run_for(8s);
  writers.cancel();
  double lag_max_seconds = 0;
  for (VolumeClient& volume : volumes) {
    EXPECT_GT(volume.get_guest()->get_success_count(), 4);
    lag_max_seconds = std::max(lag_max_seconds, get_lag_max_seconds(scenario, *volume.get_guest()));
  }
  EXPECT_LT(lag_max_seconds, to_seconds(kUndurableAgeMax));
}

TEST(IdleMeasurementTest, WritesOneBlockPerSecondToAFastDiskWhileAVolumeIsAttached) {
  Scenario scenario({.server_count = 3});
  scenario.world.run_for(5min);
  const DiskCounters& counters = scenario.get_server(0).disks[0]->get_counters();
  const uint64_t earlier_bytes = counters.written_bytes;
  scenario.world.run_for(100s);
  EXPECT_NEAR(counters.written_bytes - earlier_bytes, 100 * kBlockBytes, kBlockBytes);
}

TEST(IdleMeasurementTest, ShowsTheFullCreditOfDisksWithAModerateLatency) {
  Scenario scenario({.server_count = 3});
  set_disk_latency(scenario, {20ms, 22ms});
  scenario.world.run_for(70s);
  const VolumeRecord record = scenario.volume.read_record();
  Node& server = scenario.get_server(0);
  size_t grant_count = 0;
  for (const ColumnMember& member : record.columns.at(0).members) {
    const HeartbeatRequest request{
        {member.disk_id, {record.id, 0}, {record.generation, record.columns[0]}}};
    if (const auto reply = scenario.world.run(scenario.cluster.call(server, request))) {
      EXPECT_EQ(reply->status.credit_grant.value().bytes, kAssumedDiskBytes);
      ++grant_count;
    }
  }
  EXPECT_EQ(grant_count, 1);
  // A burst uses only a part of the grant until its first entry is stored.
  scenario.guest.take_latency_max();
  for (uint32_t index = 0; index < 14; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index % 8 * 64, 64});
  }
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 0.005);
  // The next burst needs the rest of the grant.
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.sync_volume())));
  for (uint32_t index = 0; index < 48; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index % 8 * 64, 64});
  }
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 0.005);
}

TEST(LateAcknowledgementTest, IsPipelinedAndReportedAndEndsWithItsCause) {
  constexpr uint32_t kWriteCount = 32;
  Scenario scenario({.server_count = 3});
  set_disk_latency(scenario, {400ms, 400ms});
  scenario.world.run_for(15s);
  for (uint32_t index = 0; index < kWriteCount; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index * 8, 16});
    scenario.guest.submit_request({nbd::Command::Read, index * 8, 8});
  }
  scenario.world.run_for(300ms);
  EXPECT_EQ(scenario.guest.get_pending_count(), kWriteCount);
  EXPECT_TRUE(get_status(scenario).acknowledges_late);
  EXPECT_EQ(get_status(scenario).backpressure_reason, "undurable_limit");
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(2s))));
  EXPECT_EQ(get_status(scenario).undurable_bytes, 0);
  EXPECT_EQ(get_status(scenario).late_acknowledgement_count, kWriteCount);
  const LateOperationCount late = get_status(scenario).late_operation_counts.at(0);
  EXPECT_EQ(late.reason, "credit");
  EXPECT_EQ(late.operation_count, kWriteCount);

  set_disk_latency(scenario, DiskConditions().latency);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  const uint64_t late_count = get_status(scenario).late_acknowledgement_count;
  EXPECT_LE(late_count, kWriteCount + 2);
  scenario.world.run_for(6s);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  EXPECT_EQ(get_status(scenario).late_acknowledgement_count, late_count);
  EXPECT_FALSE(get_status(scenario).acknowledges_late);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(LateAcknowledgementTest, DoesNotAffectTheLoneCommitsOfManyAgents) {
  constexpr size_t kAgentCount = 16;
  Scenario scenario({.server_count = 3, .agent_count = kAgentCount, .disk_bytes = 256 * kGiB});
  std::deque<VolumeClient> volumes;
  for (size_t index = 1; index < kAgentCount; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("idle{}", index), .size_bytes = kMiB};
    VolumeClient& volume = volumes.emplace_back(scenario.cluster, request);
    ASSERT_TRUE(is_success(scenario.world.run(volume.create_volume())));
    ASSERT_TRUE(
        is_success(scenario.world.run(volume.attach_volume(scenario.get_agent(index), false))));
  }
  for (int index = 0; index < 3; ++index) {
    scenario.world.run_for(20s);
    scenario.guest.submit_request({nbd::Command::Write, 0, 128, true});
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  }
  EXPECT_EQ(get_status(scenario).late_acknowledgement_count, 0);
}

TEST(LateAcknowledgementTest, DoesNotAffectABurstOnHealthyDisksBesideIdleVolumes) {
  Scenario scenario({.server_count = 6, .disk_bytes = 256 * kGiB});
  std::deque<VolumeClient> idle_volumes;
  for (int index = 0; index < 30; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("idle{}", index), .size_bytes = kMiB};
    scenario.attach_new_volume(idle_volumes.emplace_back(scenario.cluster, request));
  }
  scenario.world.run_for(70s);
  scenario.guest.take_latency_max();
  for (uint32_t index = 0; index < 1000; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index % 64 * 72, 72});
    scenario.world.run_for(33us);
  }
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 0.001);
  EXPECT_EQ(get_status(scenario).late_acknowledgement_count, 0);
}

// Writes 30,000 times 36 KiB per second for 0.1 s. Returns the longest write in seconds.
double measure_burst_latency(Scenario& scenario) {
  scenario.guest.take_latency_max();
  for (uint32_t index = 0; index < 3000; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index % 64 * 72, 72});
    scenario.world.run_for(33us);
  }
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  EXPECT_EQ(get_status(scenario).late_acknowledgement_count, 0);
  return to_seconds(scenario.guest.take_latency_max());
}

TEST(BurstCreditTest, GrowsWithinARoundTripBesideTheIdleVolumesOfManyAgents) {
  constexpr size_t kAgentCount = 60;
  Scenario scenario({.server_count = 12,
                     .disks_per_server = 2,
                     .agent_count = kAgentCount,
                     .disk_bytes = 256 * kGiB});
  std::deque<VolumeClient> volumes;
  for (size_t index = 1; index < kAgentCount; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("idle{}", index), .size_bytes = kMiB};
    VolumeClient& volume = volumes.emplace_back(scenario.cluster, request);
    ASSERT_TRUE(is_success(scenario.world.run(volume.create_volume())));
    ASSERT_TRUE(
        is_success(scenario.world.run(volume.attach_volume(scenario.get_agent(index), false))));
  }
  scenario.world.run_for(20s);
  EXPECT_LT(measure_burst_latency(scenario), 0.003);
}

TEST(BurstCreditTest, GrowsWithEntriesThatAreStoredBeforeTheFirstOne) {
  Scenario scenario({.server_count = 12, .disk_bytes = 256 * kGiB});
  scenario.world.run_for(20s);
  for (size_t index = 0; index < 12; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency =
        index == 0 ? DelayRange{4ms, 4ms} : DelayRange{600us, 600us};
  }
  EXPECT_LT(measure_burst_latency(scenario), 0.003);
}

}  // namespace
}  // namespace firn::sim
