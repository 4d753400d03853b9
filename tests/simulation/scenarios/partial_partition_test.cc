// One link is down, while the controller and the commands reach every daemon.
#include <gmock/gmock.h>

#include "controller/link_probe.h"
#include "controller/stop_check.h"
#include "metadata/record_store.h"
#include "rpc/migration_messages.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ClusterOptions make_options(size_t server_count, size_t disks_per_server,
                            bool saves_history = false) {
  ClusterOptions options = Scenario::get_default_options(server_count);
  options.disks_per_server = disks_per_server;
  options.saves_history = saves_history;
  options.controller.lost_grace_period = 10s;
  options.controller.rebalance_interval = 0s;
  return options;
}

struct PartitionScenario : Scenario {
  PartitionScenario(size_t server_count, size_t disks_per_server, bool saves_history = false)
      : Scenario(make_options(server_count, disks_per_server, saves_history)) {
    FIRN_CHECK(world.run(guest.write_sequentially(200ms)));
    FIRN_CHECK(verify_and_sync(guest));
    world.run_for(1min);
  }

  void block_both_directions(const Host& first, const Host& second) {
    world.get_network().block_link(first, second);
    world.get_network().block_link(second, first);
  }

  void block_metadata_service(const Node& server) {
    block_both_directions(server.get_host(), world.get_metadata_service().get_host());
  }

  // Requires three servers.
  void block_agent_from_servers() {
    for (const size_t index : {0, 1, 2}) {
      block_both_directions(get_agent(0).get_host(), get_server(index).get_host());
    }
  }

  std::string get_backpressure_reason() {
    return world.run(guest.get_status()).value().backpressure_reason;
  }

  bool is_ok_to_stop(const Node& server) {
    return is_ok_to_stop(server, world.run(cluster.get_health()).value());
  }

  // Continues a check that began with `health`.
  bool is_ok_to_stop(const Node& server, ClusterHealth health) {
    FIRN_CHECK(world.run(probe_links_of_current_records(cluster.get_client().get_metadata_store(),
                                                        cluster.get_rpc(), 1s, health)));
    return check_server_stop(health, {server.get_name()}).unsafe_column_count == 0;
  }

  // As `firn status` reports them.
  std::vector<std::string> list_problem_codes() {
    ClusterHealth health = world.run(cluster.get_health()).value();
    FIRN_CHECK(world.run(
        probe_links(cluster.get_client().get_metadata_store(), cluster.get_rpc(), 1s, health)));
    std::vector<std::string> codes;
    std::ranges::transform(health.problems, std::back_inserter(codes), &ClusterProblem::code);
    return codes;
  }

  void start_migration() {
    const VolumeRecord record = volume.read_record();
    const OpenIncomingRequest request{record.name, record.attachment.value().id};
    FIRN_CHECK(world.run(cluster.call(get_agent(1), request)));
  }

  void set_draining(const Node& server, bool is_draining) {
    const RecordMutation<DiskRecord> set_flag = [&](std::optional<DiskRecord>& disk) {
      disk.value().draining = is_draining;
      return Result<void>();
    };
    for (const DiskId disk_id : server.disk_ids) {
      ASSERT_TRUE(is_success(world.run(
          update_record(cluster.get_client().get_metadata_store(), format_id(disk_id), set_flag))));
    }
  }

  size_t count_replicas(const Node& server) {
    size_t replica_count = 0;
    const VolumeRecord record = volume.read_record();
    for (const ColumnMembership& column : record.columns) {
      for (const DiskId disk_id : server.disk_ids) {
        replica_count += column.find_member(disk_id) != nullptr ? 1 : 0;
      }
    }
    return replica_count;
  }
};

TEST(PartialPartitionTest, StopIsRefusedIfTheRemainingMembersHaveNotCompared) {
  PartitionScenario scenario(3, 1);
  Node& restarted = scenario.get_server(0);
  scenario.block_both_directions(restarted.get_host(), scenario.get_server(1).get_host());
  Cluster::kill_node(restarted);
  scenario.cluster.start_node(restarted);
  scenario.world.run_for(10s);
  ASSERT_EQ(scenario.world.run(scenario.cluster.get_health())->degraded_column_count, 0);
  EXPECT_TRUE(scenario.is_ok_to_stop(restarted));
  EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(1)));
  EXPECT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2)));
  EXPECT_THAT(scenario.list_problem_codes(), ElementsAre("comparison_pending"));
  scenario.world.get_network().heal_partitions();
  scenario.world.run_for(10s);
  EXPECT_THAT(scenario.list_problem_codes(), IsEmpty());
  EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2)));
}

TEST(PartialPartitionTest, StopIsRefusedIfAnAgentDoesNotReachARemainingMember) {
  for (const size_t server_count : {3, 4}) {
    PartitionScenario scenario(server_count, 1);
    scenario.block_both_directions(scenario.get_agent(0).get_host(),
                                   scenario.get_server(0).get_host());
    scenario.world.run_for(10s);
    // With three servers, the agent marks the member absent and the controller activates it again.
    for (int index = 0; index < 100; ++index) {
      ASSERT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2))) << server_count;
      scenario.world.run_for(300ms);
    }
    if (server_count == 4) {
      EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(0)));
    }
    scenario.world.get_network().heal_partitions();
    scenario.world.run_for(1min);
    EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2)));
  }
}

TEST(PartialPartitionTest, StopIsRefusedIfADestinationDoesNotReachARemainingMember) {
  PartitionScenario scenario(4, 1);
  scenario.block_both_directions(scenario.get_agent(1).get_host(),
                                 scenario.get_server(0).get_host());
  scenario.start_migration();
  scenario.world.run_for(10s);
  EXPECT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2)));
  EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(0)));
  EXPECT_THAT(scenario.list_problem_codes(), ElementsAre("disk_unreachable"));
  scenario.world.get_network().heal_partitions();
  scenario.world.run_for(10s);
  EXPECT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2)));
  EXPECT_THAT(scenario.list_problem_codes(), IsEmpty());
}

// N391. The idle volume has sent no request over that link since.
TEST(PartialPartitionTest, StopIsRefusedDirectlyAfterTheLinkOfAnAgentFails) {
  PartitionScenario scenario(4, 1);
  ASSERT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2)));
  scenario.block_both_directions(scenario.get_agent(0).get_host(),
                                 scenario.get_server(0).get_host());
  EXPECT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2)));
  EXPECT_THAT(scenario.list_problem_codes(), ElementsAre("disk_unreachable"));
}

// N415.
TEST(PartialPartitionTest, StopIsRefusedIfAMigrationStartsDuringTheCheck) {
  PartitionScenario scenario(4, 1);
  scenario.block_both_directions(scenario.get_agent(1).get_host(),
                                 scenario.get_server(0).get_host());
  const ClusterHealth health = scenario.world.run(scenario.cluster.get_health()).value();
  ASSERT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2), health));
  scenario.start_migration();
  EXPECT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2), health));
}

// N415.
TEST(PartialPartitionTest, StopIsRefusedWhileTheOwnerOrTheDestinationDoesNotAnswer) {
  for (const size_t agent_index : {0, 1}) {
    PartitionScenario scenario(4, 1);
    scenario.start_migration();
    ASSERT_TRUE(scenario.is_ok_to_stop(scenario.get_server(2)));
    scenario.block_both_directions(scenario.get_agent(agent_index).get_host(),
                                   scenario.cluster.get_client().get_host());
    EXPECT_FALSE(scenario.is_ok_to_stop(scenario.get_server(2))) << agent_index;
    EXPECT_THAT(scenario.list_problem_codes(),
                ElementsAre(agent_index == 0 ? "agent_unreachable" : "destination_unreachable"));
  }
}

TEST(PartialPartitionTest, RepairReplacesATargetThatCannotReachASource) {
  PartitionScenario scenario(6, 2);
  scenario.block_both_directions(scenario.get_server(0).get_host(),
                                 scenario.get_server(1).get_host());
  scenario.block_both_directions(scenario.get_server(3).get_host(),
                                 scenario.get_server(4).get_host());
  Cluster::cut_power(scenario.get_server(2));
  scenario.world.run_for(4min);
  EXPECT_EQ(scenario.count_replicas(scenario.get_server(2)), 0);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(PartialPartitionTest, RepairReplacesATargetThatCannotReachTheMetadataStore) {
  PartitionScenario scenario(5, 2);
  scenario.block_metadata_service(scenario.get_server(0));
  Cluster::cut_power(scenario.get_server(2));
  scenario.world.run_for(3min);
  EXPECT_EQ(scenario.count_replicas(scenario.get_server(2)), 0);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(PartialPartitionTest, DrainReplacesATargetThatCannotReachTheMetadataStore) {
  PartitionScenario scenario(5, 2);
  scenario.block_metadata_service(scenario.get_server(0));
  scenario.set_draining(scenario.get_server(2), true);
  scenario.world.run_for(4min);
  EXPECT_EQ(scenario.count_replicas(scenario.get_server(2)), 0);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(PartialPartitionTest, DrainLeavesTwoEmptyTargetsThatCannotReachTheMetadataStore) {
  PartitionScenario scenario(6, 1);
  for (const size_t index : {0, 1}) {
    scenario.set_draining(scenario.get_server(index), true);
  }
  scenario.world.run_for(1min);
  for (const size_t index : {0, 1}) {
    ASSERT_EQ(scenario.count_replicas(scenario.get_server(index)), 0);
    scenario.set_draining(scenario.get_server(index), false);
    scenario.block_metadata_service(scenario.get_server(index));
  }
  scenario.set_draining(scenario.get_server(2), true);
  scenario.world.run_for(10min);
  EXPECT_EQ(scenario.count_replicas(scenario.get_server(2)), 0);
  EXPECT_TRUE(scenario.verify_recovery());
}

// N411. No write waits for its admission.
TEST(PartialPartitionTest, HealthReportsAnExpiredLeaseThatBlocksAReadOrUndurableData) {
  for (const nbd::Command command : {nbd::Command::Read, nbd::Command::Write}) {
    PartitionScenario scenario(3, 1);
    scenario.block_agent_from_servers();
    scenario.guest.submit_request({.command = command, .sector_count = 8});
    scenario.world.run_for(5s);
    EXPECT_EQ(scenario.guest.get_pending_count(), command == nbd::Command::Read ? 1 : 0);
    EXPECT_EQ(scenario.get_backpressure_reason(), "lease_expired");
    EXPECT_EQ(scenario.world.run(scenario.cluster.get_health())->health, Health::Error);
    scenario.world.get_network().heal_partitions();
    EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
    EXPECT_EQ(scenario.get_backpressure_reason(), "");
  }
}

TEST(PartialPartitionTest, ExpiredLeaseIsNotReportedAfterAPauseOrForAnIdleVolume) {
  PartitionScenario scenario(3, 1);
  Node& agent = scenario.get_agent(0);
  // The status then overtakes the renewal of the lease.
  scenario.block_agent_from_servers();
  scenario.guest.submit_request({.command = nbd::Command::Read, .sector_count = 8});
  scenario.world.run_for(10ms);
  agent.process.pause();
  scenario.world.run_for(5s);
  agent.process.resume();
  scenario.world.run_for(100ms);
  EXPECT_EQ(scenario.guest.get_pending_count(), 1);
  EXPECT_EQ(scenario.get_backpressure_reason(), "");
  scenario.world.get_network().heal_partitions();
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  scenario.block_agent_from_servers();
  scenario.world.run_for(10s);
  EXPECT_EQ(scenario.get_backpressure_reason(), "");
}

// N335.
TEST(PartialPartitionTest, HealthReportsAServerThatCannotReachTheMetadataStore) {
  PartitionScenario scenario(5, 2, /*saves_history=*/true);
  scenario.block_metadata_service(scenario.get_server(0));
  scenario.world.run_for(2min);
  const ClusterHealth health = scenario.world.run(scenario.cluster.get_health()).value();
  ASSERT_EQ(health.problems.size(), 1);
  EXPECT_EQ(health.problems[0].code, "etcd_unreachable");
  EXPECT_EQ(health.problems[0].disks.size(), 2);
  scenario.world.get_network().heal_partitions();
  scenario.world.run_for(10s);
  EXPECT_EQ(scenario.world.run(scenario.cluster.get_health()).value().health, Health::Ok);
}

TEST(PartialPartitionTest, CreationAvoidsAServerThatCannotReachTheMetadataStore) {
  PartitionScenario scenario(5, 2);
  scenario.block_metadata_service(scenario.get_server(0));
  const CreateVolumeRequest request{.name = "second", .size_bytes = 4 * kMiB};
  EXPECT_TRUE(is_success(scenario.world.run(
      scenario.cluster.call(scenario.cluster.get_node(Role::Controller, 0), request))));
  scenario.world.get_network().heal_partitions();
  EXPECT_TRUE(scenario.wait_until_repaired());
}

}  // namespace
}  // namespace firn::sim
