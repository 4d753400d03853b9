// Dead, hung, moved and cloned disks: the health is ok only with three working, separate copies.
#include <gmock/gmock.h>

#include <algorithm>

#include "controller/stop_check.h"
#include "simulation/cluster/disk_release.h"
#include "simulation/scenarios/scenario.h"
#include "storage/superblock.h"

namespace firn::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

ClusterOptions make_options(size_t server_count, size_t disks_per_server = 1) {
  ClusterOptions options = Scenario::get_default_options(server_count);
  options.disks_per_server = disks_per_server;
  options.controller.lost_grace_period = 30s;
  options.controller.rebalance_interval = 0s;
  return options;
}

// The volume is written and detached, so no request reaches a disk.
struct IdleScenario : Scenario {
  explicit IdleScenario(const ClusterOptions& options) : Scenario(options) {
    FIRN_CHECK(world.run(guest.write_sequentially(200ms)));
    FIRN_CHECK(world.run(volume.detach_volume()));
    FIRN_CHECK(wait_until_repaired());
    world.run_for(5s);
  }

  std::vector<std::string> list_problem_codes() {
    std::vector<std::string> codes;
    const ClusterHealth health = world.run(cluster.get_health()).value();
    std::ranges::transform(health.problems, std::back_inserter(codes), &ClusterProblem::code);
    return codes;
  }

  bool is_ok_to_stop(const std::string& server_name) {
    const ClusterHealth health = world.run(cluster.get_health()).value();
    return check_server_stop(health, {server_name}).unsafe_column_count == 0;
  }

  std::vector<ColumnMembership> list_columns() const {
    return cluster.list_records<VolumeRecord>().at(0).columns;
  }

  bool is_member(DiskId disk_id) const {
    return std::ranges::any_of(list_columns(), [&](const ColumnMembership& column) {
      return column.find_member(disk_id) != nullptr;
    });
  }

  DiskRecord get_record(DiskId disk_id) const {
    const std::vector<DiskRecord> records = cluster.list_records<DiskRecord>();
    const auto record = std::ranges::find(records, disk_id, &DiskRecord::id);
    FIRN_CHECK(record != records.end());
    return *record;
  }

  size_t count_columns_that_share(std::string DiskRecord::* label) const {
    return std::ranges::count_if(list_columns(), [&](const ColumnMembership& column) {
      std::set<std::string> labels;
      for (const ColumnMember& member : column.members) {
        labels.insert(get_record(member.disk_id).*label);
      }
      return labels.size() < column.members.size();
    });
  }

  void restart_node(Node& node) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }

  testing::AssertionResult verify_content() {
    const Result<Guest*> reader = world.run(volume.attach_volume(get_agent(1), false));
    return reader ? verify_and_sync(**reader) : is_success(reader);
  }

  // Starts a server with the name of `original` and an image of its first disk, on another host.
  Process& start_clone(const Node& original) {
    Process& process = world.add_process("clone");
    Disk& disk = process.get_host().add_disk("/dev/disk0", original.disks[0]->get_size());
    disk.restore_snapshot(original.disks[0]->take_snapshot());
    StorageServerOptions options = cluster.get_options().server;
    options.server_name = original.get_name();
    options.credentials = original.credentials;
    options.listen_address = "clone:7000";
    options.disks = {{"disk0", "/dev/disk0"}};
    auto& server =
        process.create_object<StorageServer>(process, process.get_metadata_store(), options);
    FIRN_CHECK(world.run(server.start()));
    return process;
  }

  bool has_disk(const std::string& address, DiskId disk_id) {
    return world.run(cluster.get_rpc().call(address, ProbeDiskRequest{disk_id})).has_value();
  }
};

TEST(HardwareTest, ReplacesAnIdleDiskThatIsDead) {
  const std::map<std::string, std::function<void(Disk&)>> faults{
      {"reads", [](Disk& disk) { disk.get_conditions().read_error_probability = 1; }},
      {"writes", [](Disk& disk) { disk.get_conditions().write_error_probability = 1; }},
      {"syncs", [](Disk& disk) { disk.get_conditions().sync_error_probability = 1; }},
      {"content", [](Disk& disk) { disk.wipe(); }}};
  for (const auto& [name, inject_fault] : faults) {
    SCOPED_TRACE(name);
    IdleScenario scenario(make_options(4));
    const DiskId disk_id = scenario.get_server(0).disk_ids[0];
    ASSERT_TRUE(scenario.is_member(disk_id));
    inject_fault(*scenario.get_server(0).disks[0]);
    scenario.world.run_for(7s);
    EXPECT_THAT(scenario.list_problem_codes(), Contains("disk_failed"));
    scenario.world.run_for(10s);
    EXPECT_FALSE(scenario.is_member(disk_id));
    EXPECT_TRUE(scenario.verify_content());
  }
}

TEST(HardwareTest, KeepsADiskWithOneDamagedSuperblock) {
  IdleScenario scenario(make_options(4));
  scenario.get_server(0).disks[0]->corrupt_byte(storage::kSuperblockOffsets[0]);
  scenario.world.run_for(20s);
  EXPECT_THAT(scenario.list_problem_codes(), IsEmpty());
}

TEST(HardwareTest, ReplacesAHungDiskAfterTheGracePeriod) {
  IdleScenario scenario(make_options(4));
  const DiskId disk_id = scenario.get_server(0).disk_ids[0];
  ASSERT_TRUE(scenario.is_ok_to_stop("server1"));
  scenario.get_server(0).disks[0]->stall(1h);
  scenario.world.run_for(11s);
  EXPECT_THAT(scenario.list_problem_codes(), Contains("disk_stalled"));
  EXPECT_FALSE(scenario.is_ok_to_stop("server1"));
  EXPECT_TRUE(scenario.is_member(disk_id));
  scenario.world.run_for(40s);
  EXPECT_FALSE(scenario.is_member(disk_id));
  EXPECT_THAT(scenario.list_problem_codes(), IsEmpty());
  EXPECT_TRUE(scenario.verify_content());
}

TEST(HardwareTest, CopiesNothingAfterAStallWithinTheGracePeriod) {
  IdleScenario scenario(make_options(4));
  const std::vector<ColumnMembership> columns = scenario.list_columns();
  scenario.get_server(0).disks[0]->stall(25s);
  scenario.world.run_for(2min);
  EXPECT_EQ(scenario.list_columns(), columns);
  EXPECT_THAT(scenario.list_problem_codes(), IsEmpty());
}

TEST(HardwareTest, StartsWithoutAHungOrLockedDiskAndOpensItLater) {
  for (const bool is_locked : {false, true}) {
    SCOPED_TRACE(is_locked);
    IdleScenario scenario(make_options(3, 2));
    Node& server = scenario.get_server(0);
    const std::vector<DiskId> disk_ids = server.disk_ids;
    Cluster::kill_node(server);
    std::unique_ptr<DiskFile> lock;
    if (is_locked) {
      lock = server.disks[0]->open(scenario.cluster.get_client()).value();
    } else {
      server.disks[0]->stall(1h);
    }
    scenario.cluster.start_node(server);
    scenario.world.run_for(10s);
    ASSERT_TRUE(scenario.has_disk(server.get_address(), disk_ids[1]));
    EXPECT_FALSE(scenario.has_disk(server.get_address(), disk_ids[0]));
    lock.reset();
    server.disks[0]->stall(0s);
    scenario.world.run_for(3s);
    EXPECT_TRUE(scenario.has_disk(server.get_address(), disk_ids[0]));
    EXPECT_TRUE(scenario.wait_until_repaired());
  }
}

TEST(HardwareTest, SeparatesMembersAfterDisksMovedToOneServer) {
  IdleScenario scenario(make_options(3, 2));
  Node& controller = scenario.cluster.get_node(Role::Controller, 0);
  Node& first = scenario.get_server(0);
  Node& second = scenario.get_server(1);
  for (Node* node : {&controller, &first, &second}) {
    Cluster::kill_node(*node);
  }
  scenario.cluster.exchange_disks(first, 0, second, 0);
  release_disk(*first.disks[0]);
  release_disk(*second.disks[0]);
  scenario.cluster.start_node(first);
  scenario.cluster.start_node(second);
  scenario.world.run_for(5s);
  ASSERT_GT(scenario.count_columns_that_share(&DiskRecord::server_name), 0);
  EXPECT_THAT(scenario.list_problem_codes(), Contains("column_shares_domain"));
  EXPECT_FALSE(scenario.is_ok_to_stop("server2"));

  scenario.cluster.start_node(controller);
  ASSERT_TRUE(scenario.wait_until_repaired());
  EXPECT_EQ(scenario.count_columns_that_share(&DiskRecord::server_name), 0);
  EXPECT_TRUE(scenario.verify_content());
}

TEST(HardwareTest, SeparatesMembersAfterRacksWereLabelled) {
  IdleScenario scenario(make_options(9));
  Node& controller = scenario.cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  // All members of the first column are in one rack.
  const ColumnMembership column = scenario.list_columns()[0];
  for (size_t index = 0, other_count = 0; index < 9; ++index) {
    Node& server = scenario.get_server(index);
    const bool is_member = column.find_member(server.disk_ids[0]) != nullptr;
    server.rack = fmt::format("rack{}", is_member ? 0 : 1 + (other_count++ % 2));
    scenario.restart_node(server);
  }
  scenario.world.run_for(5s);
  EXPECT_THAT(scenario.list_problem_codes(), Contains("column_shares_domain"));

  scenario.cluster.start_node(controller);
  ASSERT_TRUE(scenario.wait_until_repaired());
  EXPECT_EQ(scenario.count_columns_that_share(&DiskRecord::rack), 0);
  EXPECT_TRUE(scenario.verify_content());
}

TEST(HardwareTest, RefusesTheCloneOfARunningServer) {
  IdleScenario scenario(make_options(3));
  Node& original = scenario.get_server(0);
  const DiskId disk_id = original.disk_ids[0];
  scenario.start_clone(original);
  scenario.world.run_for(5s);
  EXPECT_EQ(scenario.get_record(disk_id).address, original.get_address());
  EXPECT_FALSE(scenario.has_disk("clone:7000", disk_id));

  // The clone does not wait for an outage of the original.
  Cluster::kill_node(original);
  scenario.world.run_for(20s);
  EXPECT_EQ(scenario.get_record(disk_id).address, original.get_address());
}

TEST(HardwareTest, KeepsAnOriginalThatOnlyItsCloneCannotReach) {
  IdleScenario scenario(make_options(3));
  Node& original = scenario.get_server(0);
  original.process.pause();
  Process& clone = scenario.start_clone(original);
  scenario.world.get_network().block_link(clone.get_host(), original.get_host());
  original.process.resume();
  scenario.world.run_for(1min);
  EXPECT_EQ(scenario.get_record(original.disk_ids[0]).address, original.get_address());
}

TEST(HardwareTest, StopsAnOriginalThatWasReplacedByItsCloneWhileMissing) {
  IdleScenario scenario(make_options(3));
  Node& original = scenario.get_server(0);
  const DiskId disk_id = original.disk_ids[0];
  original.process.pause();
  scenario.start_clone(original);
  scenario.world.run_for(10s);
  original.process.resume();
  scenario.world.run_for(10s);
  EXPECT_EQ(scenario.get_record(disk_id).address, "clone:7000");
  EXPECT_FALSE(scenario.has_disk(original.get_address(), disk_id));
  EXPECT_TRUE(scenario.wait_until_repaired());
  EXPECT_TRUE(scenario.verify_content());
}

TEST(HardwareTest, RegistersANewAddressWithoutAController) {
  IdleScenario scenario(make_options(3));
  Node& original = scenario.get_server(0);
  Cluster::kill_node(scenario.cluster.get_node(Role::Controller, 0));
  Cluster::cut_power(original);
  scenario.start_clone(original);
  scenario.world.run_for(15s);
  EXPECT_EQ(scenario.get_record(original.disk_ids[0]).address, "clone:7000");
}

}  // namespace
}  // namespace firn::sim
