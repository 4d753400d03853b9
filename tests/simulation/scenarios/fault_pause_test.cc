// The longest write of a steady guest while disks hang or a server stops.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr int kLatencyMsMax = 10;

class SteadyWriteScenario : public Scenario {
 public:
  // Starts with 2 s of writes of 32 KiB, one per `interval`.
  SteadyWriteScenario(size_t server_count, size_t disks_per_server, Duration interval,
                      uint64_t disk_bytes_per_second = 0)
      : Scenario(get_options(server_count, disks_per_server), 8 * kMiB), interval_(interval) {
    for (size_t index = 0; index < server_count; ++index) {
      for (Disk* disk : get_server(index).disks) {
        disk->get_conditions().write_bytes_per_second = disk_bytes_per_second;
      }
    }
    measure_latency_ms(2s);
  }

  // Writes for `duration`, and returns the longest write.
  int64_t measure_latency_ms(Duration duration) {
    constexpr uint32_t kSectorCount = 64;
    for (Duration elapsed{}; elapsed < duration; elapsed += interval_) {
      sector_ = (sector_ + kSectorCount) % guest.get_sector_count();
      guest.submit_request({nbd::Command::Write, sector_, kSectorCount});
      world.run_for(interval_);
    }
    EXPECT_LE(guest.get_pending_count(), 32);
    return guest.take_latency_max() / 1ms;
  }

 private:
  static ClusterOptions get_options(size_t server_count, size_t disks_per_server) {
    return {
        .server_count = server_count, .disks_per_server = disks_per_server, .disk_bytes = 4 * kGiB};
  }

  Duration interval_;
  uint32_t sector_ = 0;
};

TEST(FaultPauseTest, StalledDisksAndStoppedServersDelayNoWrite) {
  SteadyWriteScenario scenario(12, 1, 1ms);
  scenario.get_server(0).disks[0]->stall(2s);
  EXPECT_LE(scenario.measure_latency_ms(3s), kLatencyMsMax);
  scenario.get_server(1).process.pause();
  EXPECT_LE(scenario.measure_latency_ms(2s), kLatencyMsMax);
  scenario.get_server(1).process.resume();
  EXPECT_LE(scenario.measure_latency_ms(1s), kLatencyMsMax);
  Cluster::cut_power(scenario.get_server(2));
  EXPECT_LE(scenario.measure_latency_ms(2s), kLatencyMsMax);
}

TEST(FaultPauseTest, HungDiskOfAServerWithTwoDelaysNoWrite) {
  for (size_t index = 0; index < 3; ++index) {
    SteadyWriteScenario scenario(3, 2, 2500us, 20'000'000);
    scenario.get_server(index).disks[0]->stall(1h);
    EXPECT_LE(scenario.measure_latency_ms(3s), kLatencyMsMax);
  }
}

// Every column has a member on one of them.
TEST(FaultPauseTest, TwoPausedServersDelayNoWriteByASecond) {
  SteadyWriteScenario scenario(4, 1, 2500us);
  scenario.get_server(0).process.pause();
  scenario.get_server(1).process.pause();
  EXPECT_LT(scenario.measure_latency_ms(5s), 1000);
}

// The appends that meet the stall are the only measure of the disks' latency.
TEST(FaultPauseTest, WaitingGuestIsSavedWithinTheAgeLimitAfterAStallOfAllDisks) {
  SteadyWriteScenario scenario(3, 1, 100ms);
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->stall(index == 0 ? Duration(1h) : 400ms);
  }
  for (uint32_t count = 0; count < 3; ++count) {
    scenario.guest.submit_request({nbd::Command::Write, count * 512, 512, true});
  }
  scenario.world.run_for(2s);
  EXPECT_EQ(scenario.world.run(scenario.guest.get_status()).value().undurable_bytes, 0);
}

TEST(LateProbeTest, DiskThatAnswersEveryProbeLateIsNotMissing) {
  Scenario scenario(Scenario::get_default_options(4));
  scenario.world.get_network().set_extra_delay(scenario.get_server(0).get_host(), {1200ms, 1200ms});
  for (int second = 0; second < 20; ++second) {
    scenario.world.run_for(1s);
    for (const DiskRecord& disk : scenario.cluster.list_records<DiskRecord>()) {
      ASSERT_EQ(disk.state, DiskState::Up) << disk.name << " after " << second << " s";
    }
  }
}

}  // namespace
}  // namespace firn::sim
