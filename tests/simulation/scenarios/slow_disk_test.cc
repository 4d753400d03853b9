// Disks that answer, but more slowly than the others.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kCommitSectors = 32;

ClusterOptions get_options() {
  ClusterOptions options{.server_count = 8, .disk_bytes = 16 * kGiB};
  options.disks_per_server = 4;
  options.volume.space_slack_bytes = kGiB;
  return options;
}

// Returns the number of writes with FUA that complete within `duration`, one at a time.
double count_commits(Scenario& scenario, Duration duration) {
  const Duration end_time = scenario.world.get_elapsed_time() + duration;
  double commit_count = 0;
  for (; scenario.world.get_elapsed_time() < end_time; ++commit_count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, kCommitSectors, true});
    EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  }
  return commit_count;
}

void add_disk_latency(Node& server, Duration delay) {
  for (Disk* disk : server.disks) {
    const DelayRange normal = DiskConditions().latency;
    disk->get_conditions().latency = {normal.minimum + delay, normal.maximum + delay};
  }
}

std::vector<DiskId> list_slow_disks(Scenario& scenario) {
  return scenario.world.run(scenario.guest.get_status()).value().slow_disk_ids;
}

uint64_t count_written_bytes(const Node& server) {
  uint64_t bytes = 0;
  for (const Disk* disk : server.disks) {
    bytes += disk->get_counters().written_bytes;
  }
  return bytes;
}

class SlowServerTest : public testing::TestWithParam<std::tuple<ReplicationMode, int>> {};

TEST_P(SlowServerTest, DurableCommitsAvoidItUntilItRecovers) {
  const auto [replication, delay_milliseconds] = GetParam();
  ClusterOptions options = get_options();
  options.volume.replication = replication;
  Scenario scenario(options, 4 * kMiB, FlushMode::Durable);
  Node& server = scenario.get_server(0);
  const double healthy_count = count_commits(scenario, 1s);
  EXPECT_THAT(list_slow_disks(scenario), testing::IsEmpty());

  add_disk_latency(server, delay_milliseconds * 1ms);
  const double slow_count = count_commits(scenario, 2s) / 2;
  EXPECT_GE(slow_count, 0.8 * healthy_count);
  EXPECT_THAT(list_slow_disks(scenario), testing::UnorderedElementsAreArray(server.disk_ids));

  add_disk_latency(server, 0ms);
  scenario.world.run_for(10s);
  const uint64_t earlier_bytes = count_written_bytes(server);
  const double commit_count = count_commits(scenario, 500ms);
  EXPECT_GE(count_written_bytes(server) - earlier_bytes,
            commit_count * kCommitSectors * kSectorBytes / 4);
  EXPECT_THAT(list_slow_disks(scenario), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowServerTest,
                         testing::Combine(testing::Values(ReplicationMode::Auto,
                                                          ReplicationMode::Relay),
                                          testing::Values(3, 8, 40)));

TEST(SlowDiskTest, GetsItsShareOfAVolumeWhoseFlushesDoNotWait) {
  Scenario scenario(get_options());
  add_disk_latency(scenario.get_server(0), 4ms);
  for (int count = 0; count < 1000; ++count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 256, true});
    scenario.world.run_for(1ms);
  }
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_GE(count_written_bytes(scenario.get_server(0)), 0.9 * 1000 * 128 * kKiB * 3 / 8);
}

// The disks are small, so that the volume's garbage fills them noticeably.
TEST(SlowDiskTest, IsUsedAgainBeforeTheOtherDisksFill) {
  ClusterOptions options = Scenario::get_default_options(6);
  options.disk_bytes = 40 * kMiB;
  Scenario scenario(options, 32 * kMiB, FlushMode::Durable);
  add_disk_latency(scenario.get_server(0), 8ms);
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += 128) {
    scenario.guest.submit_request({nbd::Command::Write, sector, 128, true});
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  }
  // An equal share is 16 MiB, and the measurements of its latency alone are below 2 MiB.
  const uint64_t written_bytes = count_written_bytes(scenario.get_server(0));
  EXPECT_GE(written_bytes, 8 * kMiB);
}

// The volume fits only if the slow disk takes nearly its share.
TEST(SlowDiskTest, WritesDoNotStopWhileItHasSpace) {
  ClusterOptions options = Scenario::get_default_options(6);
  options.disk_bytes = 24 * kMiB;
  options.server.extent_blocks = 32;
  Scenario scenario(options, 30 * kMiB, FlushMode::Durable);
  add_disk_latency(scenario.get_server(0), 8ms);
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += 128) {
    scenario.guest.submit_request({nbd::Command::Write, sector, 128, true});
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s)))) << sector;
  }
}

// Three servers whose disks take 400 ms per operation after `onset_delay`.
struct SlowClusterScenario : Scenario {
  explicit SlowClusterScenario(Duration onset_delay) : Scenario({.server_count = 3}, 32 * kMiB) {
    world.run_for(onset_delay);
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).disks[0]->get_conditions().latency = {400ms, 440ms};
    }
  }

  // Offers 10 MiB/s, and returns the membership of the column afterwards.
  ColumnMembership write_for_duration(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      if (guest.get_pending_count() == 0) {
        guest.submit_request(
            {nbd::Command::Write, write_count++ % 32 * kSectorsPerMiB, kSectorsPerMiB});
      }
      world.run_for(100ms);
    }
    return volume.read_record().columns.front();
  }

  uint32_t write_count = 0;
};

// An append takes one to five operations, depending on the phase of its disk's journal.
TEST(SlowClusterTest, UnequalAppendLatenciesDropNoCopy) {
  for (Duration onset_delay{}; onset_delay < 1s; onset_delay += 100ms) {
    SlowClusterScenario scenario(onset_delay);
    EXPECT_EQ(scenario.write_for_duration(8s).version, 1) << to_seconds(onset_delay);
  }
}

TEST(SlowClusterTest, AJoiningMemberIsNotDroppedForTheLoadOfItsCopy) {
  for (Duration onset_delay{}; onset_delay < 1s; onset_delay += 250ms) {
    SlowClusterScenario scenario(onset_delay);
    scenario.get_server(1).process.pause();
    ASSERT_EQ(scenario.write_for_duration(15s).count_members(MemberState::Absent), 1);
    scenario.get_server(1).process.resume();
    const ColumnMembership membership = scenario.write_for_duration(100s);
    // The member is absent in version 2, joining in version 3 and active in version 4.
    EXPECT_LE(membership.version, 4) << to_seconds(onset_delay);
    EXPECT_EQ(membership.count_members(MemberState::Absent), 0) << to_seconds(onset_delay);
  }
}

TEST(SlowDiskTest, AHungDiskIsDroppedWithinTheAgeLimitAfterAShortStallOfAllDisks) {
  Scenario scenario({.server_count = 3}, 4 * kMiB);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  scenario.world.run_for(100ms);
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->stall(index == 0 ? Duration(1h) : 400ms);
  }
  scenario.guest.submit_request({nbd::Command::Write, 0, 32, true});
  scenario.world.run_for(2s);
  EXPECT_EQ(scenario.world.run(scenario.guest.get_status()).value().undurable_bytes, 0);
}

TEST(SlowClusterTest, AHungDiskIsDroppedAfterFourSeconds) {
  SlowClusterScenario scenario(0ms);
  ASSERT_EQ(scenario.write_for_duration(10s).version, 1);
  // The four seconds begin with the next append. A write that only waits for another disk would
  // delay it.
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));
  scenario.get_server(1).disks[0]->stall(1h);
  EXPECT_EQ(scenario.write_for_duration(4500ms).count_members(MemberState::Absent), 1);
}

}  // namespace
}  // namespace firn::sim
