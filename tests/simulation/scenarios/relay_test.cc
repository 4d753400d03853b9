// Relay replication: link use, and slow members, broken links and membership changes.
#include <gmock/gmock.h>

#include "format/block.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kRecordSectors = 256 * kKiB / kSectorBytes;

ClusterOptions get_options(size_t server_count, ReplicationMode mode = ReplicationMode::Relay) {
  ClusterOptions options = Scenario::get_default_options(server_count);
  options.server.extent_blocks = 2048;
  options.volume.replication = mode;
  return options;
}

struct RelayScenario : Scenario {
  explicit RelayScenario(const ClusterOptions& options) : Scenario(options, 16 * kMiB) {
    // Opens the connections between the servers.
    submit_records(24);
    EXPECT_TRUE(is_success(wait_until_saved()));
  }

  Network& get_network() { return world.get_network(); }
  VolumeStatus get_status() { return world.run(guest.get_status()).value(); }
  uint64_t get_sent_bytes(const Node& node) {
    return get_network().get_sent_bytes(node.get_host());
  }
  std::vector<ColumnMembership> get_columns() {
    return cluster.list_records<VolumeRecord>().at(0).columns;
  }

  void submit_records(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      guest.submit_request({nbd::Command::Write, index % 64 * kRecordSectors, kRecordSectors});
    }
  }

  // Returns the simulated time that this took.
  Result<Duration> wait_until_saved() {
    const Duration start_time = world.get_elapsed_time();
    FIRN_RETURN_IF_ERROR(world.run(guest.wait_until_idle(1min)));
    FIRN_RETURN_IF_ERROR(world.run(guest.sync_volume()));
    return world.get_elapsed_time() - start_time;
  }

  void block_server_link(size_t first_index, size_t second_index) {
    const Host& first = get_server(first_index).get_host();
    const Host& second = get_server(second_index).get_host();
    get_network().block_link(first, second);
    get_network().block_link(second, first);
  }

  void expect_unchanged_memberships() {
    EXPECT_THAT(get_columns(), testing::Each(testing::Field(&ColumnMembership::version, 1)));
  }
};

TEST(RelayTest, AgentSendsOneCopyAndMembersShareTheForwarding) {
  RelayScenario scenario(get_options(3));
  // Members take turns by entry, and those of the first burst differ in size while its credit
  // grows.
  for (int count = 0; count < 72; ++count) {
    scenario.submit_records(1);
    ASSERT_TRUE(is_success(scenario.wait_until_saved()));
  }
  const double record_bytes = scenario.get_status().appended_bytes;
  EXPECT_EQ(scenario.get_status().relayed_bytes, record_bytes);
  EXPECT_NEAR(scenario.get_sent_bytes(scenario.get_agent(0)) / record_bytes, 1, 0.05);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_NEAR(scenario.get_sent_bytes(scenario.get_server(index)) / record_bytes, 2.0 / 3, 0.05);
  }
  EXPECT_TRUE(scenario.wait_until_repaired());
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(RelayTest, MembersShareTheForwardingOfTheFirstBurst) {
  RelayScenario scenario(get_options(3));
  const double record_bytes = scenario.get_status().appended_bytes;
  EXPECT_EQ(scenario.get_status().relayed_bytes, record_bytes);
  EXPECT_NEAR(scenario.get_sent_bytes(scenario.get_agent(0)) / record_bytes, 1, 0.05);
  const auto check_shares = [&] {
    for (size_t index = 0; index < 3; ++index) {
      const double sent_bytes = scenario.get_sent_bytes(scenario.get_server(index));
      EXPECT_NEAR(sent_bytes / record_bytes, 2.0 / 3, 0.05);
    }
  };
  expect_known_bug("N710", check_shares, /*is_strict=*/false);
}

TEST(RelayTest, FanOutSendsThreeCopies) {
  RelayScenario scenario(get_options(3, ReplicationMode::FanOut));
  const double record_bytes = scenario.get_status().appended_bytes;
  EXPECT_EQ(scenario.get_status().relayed_bytes, 0);
  EXPECT_NEAR(scenario.get_sent_bytes(scenario.get_agent(0)) / record_bytes, 3, 0.1);
}

TEST(RelayTest, AutoRelaysOnlyLargeOrBackloggedRecords) {
  RelayScenario scenario(get_options(3, ReplicationMode::Auto));
  const uint64_t relayed_bytes = scenario.get_status().relayed_bytes;
  EXPECT_GE(relayed_bytes, 24 * 256 * kKiB);
  for (uint32_t index = 0; index < 10; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index, 128});
    ASSERT_TRUE(is_success(scenario.wait_until_saved()));
  }
  EXPECT_EQ(scenario.get_status().relayed_bytes, relayed_bytes);
}

TEST(RelayTest, AutoRelaysOnlyALargerBacklogOfADurableVolume) {
  Scenario scenario(get_options(3, ReplicationMode::Auto), 16 * kMiB, FlushMode::Durable);
  const auto count_relayed_bytes = [&](uint32_t sector_count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, sector_count});
    EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
    return scenario.world.run(scenario.guest.get_status()).value().relayed_bytes;
  };
  EXPECT_EQ(count_relayed_bytes(2 * kRecordSectors), 0);
  EXPECT_GE(count_relayed_bytes(16 * kRecordSectors), 2 * kMiB);
}

TEST(RelayTest, DirectRecordDoesNotOvertakeRelayedRecord) {
  ClusterOptions options = get_options(3);
  options.volume.entry_delay = 50us;
  RelayScenario scenario(options);
  for (size_t index = 0; index < 3; ++index) {
    scenario.block_server_link(index, (index + 1) % 3);
  }
  const uint64_t appended_bytes = scenario.get_status().appended_bytes;
  // The first records wait for their relays, until the later ones fan out.
  for (uint32_t index = 0; index < 200; ++index) {
    scenario.guest.submit_request({nbd::Command::Write, index, 1});
    scenario.world.run_for(200us);
  }
  ASSERT_TRUE(is_success(scenario.wait_until_saved()));
  // One block per write and one for the flush: no record was refused and sent again.
  EXPECT_EQ(scenario.get_status().appended_bytes - appended_bytes, 201 * kBlockBytes);
}

enum class Fault : uint8_t { StallDisk, PauseServer, KillServer, IsolateServer };

void inject_fault(RelayScenario& scenario, Fault fault, Node& server) {
  if (fault == Fault::StallDisk) {
    server.disks[0]->stall(2s);
  } else if (fault == Fault::PauseServer) {
    server.process.pause();
  } else if (fault == Fault::KillServer) {
    Cluster::kill_node(server);
  } else {
    scenario.get_network().isolate_host(server.get_host());
  }
}

// Of the three server indexes, one is the relay of the next record and two are its followers.
class SlowMemberTest : public testing::TestWithParam<std::tuple<Fault, size_t>> {};

TEST_P(SlowMemberTest, OnlyThatMemberIsMarkedAbsent) {
  const auto [fault, server_index] = GetParam();
  RelayScenario scenario(get_options(3));
  Node& server = scenario.get_server(server_index);
  inject_fault(scenario, fault, server);
  scenario.submit_records(1);
  EXPECT_LE(scenario.wait_until_saved().value(), 250ms);
  for (const ColumnMembership& column : scenario.get_columns()) {
    for (const ColumnMember& member : column.members) {
      EXPECT_EQ(member.is_in_write_set(), member.disk_id != server.disk_ids[0]);
    }
  }
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST_P(SlowMemberTest, OnlyItsColumnsAreAvoided) {
  const auto [fault, server_index] = GetParam();
  RelayScenario scenario(get_options(7));
  Node& server = scenario.get_server(server_index);
  const auto unaffected_count =
      std::ranges::count_if(scenario.get_columns(), [&](const ColumnMembership& column) {
        return column.find_member(server.disk_ids[0]) == nullptr;
      });
  inject_fault(scenario, fault, server);
  scenario.submit_records(24);
  EXPECT_LE(scenario.wait_until_saved().value(), 60ms);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(scenario.get_status().whole_column_count, unaffected_count);
    scenario.submit_records(2);
    EXPECT_LE(scenario.wait_until_saved().value(), 10ms);
    scenario.world.run_for(20ms);
  }
  scenario.expect_unchanged_memberships();
  EXPECT_TRUE(scenario.verify_recovery());
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowMemberTest,
                         testing::Combine(testing::Values(Fault::StallDisk, Fault::PauseServer,
                                                          Fault::KillServer, Fault::IsolateServer),
                                          testing::Range<size_t>(0, 3)));

TEST(RelayTest, ResumedRelayRejoinsWithIdenticalData) {
  RelayScenario scenario(get_options(6));
  scenario.get_server(0).process.pause();
  scenario.submit_records(24);
  scenario.world.run_for(2s);
  scenario.get_server(0).process.resume();
  scenario.submit_records(24);
  EXPECT_LE(scenario.wait_until_saved().value(), 60ms);
  EXPECT_EQ(scenario.get_status().whole_column_count, scenario.get_columns().size());
  scenario.expect_unchanged_memberships();
  EXPECT_TRUE(scenario.wait_until_repaired());
  EXPECT_TRUE(scenario.verify_recovery());
}

// Saves records for 10 s, and returns the copies that the agent sent per record.
double measure_sent_copies(RelayScenario& scenario) {
  const uint64_t sent_bytes = scenario.get_sent_bytes(scenario.get_agent(0));
  for (int count = 0; count < 100; ++count) {
    scenario.submit_records(1);
    EXPECT_LE(scenario.wait_until_saved().value(), 20ms);
    scenario.world.run_for(100ms);
  }
  scenario.expect_unchanged_memberships();
  return (scenario.get_sent_bytes(scenario.get_agent(0)) - sent_bytes) / (100.0 * 256 * kKiB);
}

TEST(BrokenLinkTest, ThirdMemberRelays) {
  RelayScenario scenario(get_options(3));
  scenario.block_server_link(0, 1);
  EXPECT_LE(measure_sent_copies(scenario), 1.2);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(BrokenLinkTest, WriterFansOutUntilTheLinksWork) {
  RelayScenario scenario(get_options(3));
  for (size_t index = 0; index < 3; ++index) {
    scenario.block_server_link(index, (index + 1) % 3);
  }
  EXPECT_NEAR(measure_sent_copies(scenario), 3, 0.1);
  scenario.get_network().heal_partitions();
  scenario.world.run_for(6s);
  EXPECT_NEAR(measure_sent_copies(scenario), 1, 0.05);
  EXPECT_TRUE(scenario.verify_recovery());
}

// Parameters: the server count, and the rate of every host's link in MB/s.
class LimitedLinkTest : public testing::TestWithParam<std::tuple<size_t, uint64_t>> {};

// Time is simulated, so the rate does not depend on the machine.
TEST_P(LimitedLinkTest, PayloadFillsTheAgentsLink) {
  const uint64_t link_rate = std::get<1>(GetParam()) * 1'000'000;
  ClusterOptions options = get_options(std::get<0>(GetParam()), ReplicationMode::Auto);
  RelayScenario scenario(options);
  for (Node& node : scenario.cluster.get_nodes()) {
    scenario.get_network().set_send_rate(node.get_host(), link_rate);
  }
  constexpr uint32_t kRecordCount = 1536;
  scenario.submit_records(kRecordCount);
  const double rate = kRecordCount * 256 * kKiB / to_seconds(scenario.wait_until_saved().value());
  EXPECT_GE(rate / link_rate, 0.9);
  scenario.expect_unchanged_memberships();
}

INSTANTIATE_TEST_SUITE_P(Links, LimitedLinkTest,
                         testing::Combine(testing::Values(3, 6, 24), testing::Values(125, 1250)));

}  // namespace
}  // namespace firn::sim
