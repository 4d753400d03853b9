// Two members of a column are down, and the server of one still runs. That one is the witness.
#include "controller/copysets.h"
#include "controller/membership_plan.h"
#include "rpc/survivor_messages.h"
#include "simulation/scenarios/survivor_fixture.h"

namespace firn::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class WitnessTest : public SurvivorTest {
 protected:
  static void fail_disk(const Node& server) {
    server.disks[0]->get_conditions().write_error_probability = 1;
  }

  static void repair_disk(const Node& server) { server.disks[0]->get_conditions() = {}; }

  // Returns the content of the store at each version of the column, up to the promotion of a copy.
  std::vector<KeyValueList> run_until_promotion() {
    std::vector<KeyValueList> contents;
    const TimePoint deadline = cluster.get_client().get_time() + 30s;
    for (uint32_t version = 0;
         count_new_copies() == 0 && cluster.get_client().get_time() < deadline;
         world.run_for(1ms)) {
      if (std::exchange(version, get_column().version) != get_column().version) {
        contents.emplace_back();
      }
      contents.back() = service.list_values("");
    }
    EXPECT_EQ(count_new_copies(), 1);
    return contents;
  }

  void block_servers_from_store() {
    for (Node& node : cluster.get_nodes()) {
      if (node.role == Role::Server) {
        world.get_network().block_link(node.get_host(), service.get_host());
      }
    }
  }

  Result<ReplicaReply> compare_survivor_with(const Node& witness) {
    const VolumeRecord record = narrow.read_record();
    const ColumnState state{record.generation, record.columns[0]};
    const ListWitnessRequest request{{witness.disk_ids[0], {record.id, 0}, state}};
    const WitnessListing listing = world.run(cluster.call(witness, request)).value().listing;
    return world.run(cluster.call(
        survivor, CompareWitnessRequest{{survivor.disk_ids[0], {record.id, 0}, state}, listing}));
  }
};

TEST_F(WitnessTest, WritesContinueBesideAStoppedServerAndAFailedDisk) {
  Cluster::kill_node(first);
  save_data();
  ASSERT_FALSE(is_active(first));
  fail_disk(second);
  save_data();
  EXPECT_GE(count_new_copies(), 1);
  world.run_for(10s);  // For the columns of the other volume.
  EXPECT_THAT(get_problem_codes(), Not(Contains("column_needs_operator")));
  EXPECT_TRUE(verify_takeover());
}

TEST_F(WitnessTest, DetachedVolumeAttachesBesideTwoStalledDisks) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  first.disks[0]->stall(1h);
  second.disks[0]->stall(1h);
  run_until_promotion();
  EXPECT_TRUE(verify_takeover());
  world.run_for(11min);
  EXPECT_EQ(count_new_copies(), 2);
}

// N1174.
class RestartedSurvivorTest : public WitnessTest {
 protected:
  RestartedSurvivorTest() {
    EXPECT_TRUE(is_success(world.run(narrow.detach_volume())));
    Cluster::kill_node(first);
    restart_survivor();
    world.run_for(15s);
  }
};

TEST_F(RestartedSurvivorTest, AcceptsItsWitness) {
  fail_disk(second);
  run_until_promotion();
  EXPECT_TRUE(verify_takeover());
}

TEST_F(RestartedSurvivorTest, CountsAsTheRemainingCopy) {
  Cluster::kill_node(second);
  world.run_for(30s);
  expect_protective_copy();
  ASSERT_NO_FATAL_FAILURE(declare_other_members_lost());
  EXPECT_TRUE(verify_takeover());
}

TEST_F(WitnessTest, RestartedAgentResumesItsWrites) {
  Cluster::kill_node(first);
  second.disks[0]->stall(1h);
  narrow_guest.submit_request({.sector_count = 64});
  world.run_for(1s);
  Cluster::kill_node(get_agent(0));
  cluster.start_node(get_agent(0));
  world.run_for(30s);
  EXPECT_TRUE(verify_and_sync(narrow_guest));
}

TEST_F(WitnessTest, WitnessThatHasRestartedAloneDoesNotCount) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  Cluster::kill_node(first);
  Cluster::kill_node(second);
  world.get_network().block_link(second.get_host(), survivor.get_host());
  cluster.start_node(second);
  world.run_for(1s);
  fail_disk(second);
  world.run_for(1min);
  EXPECT_EQ(count_new_copies(), 0);
  EXPECT_TRUE(is_active(first));
}

// N860, with a witness. The older store replaces targets until its version exceeds the witness's.
TEST_F(WitnessTest, StaleSurvivorLacksTheBlocksOfTheWitness) {
  world.run_for(10s);
  Cluster::kill_node(controller);
  block_servers_from_store();
  world.get_network().isolate_host(survivor.get_host());
  const KeyValueList old_content = service.list_values("");
  save_data();
  ASSERT_FALSE(is_active(survivor));
  const uint32_t lost_version = get_column().version;
  narrow.allow_ends();
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(first);
  fail_disk(second);
  world.run_for(10s);
  service.restore_values(old_content);
  world.get_network().heal_partitions();
  cluster.start_node(controller);
  world.run_for(20s);
  ASSERT_EQ(get_column().members.size(), 4);
  Cluster::kill_node(find_member_server(3));
  world.run_for(2min);
  ASSERT_GT(get_column().version, lost_version);
  ASSERT_EQ(get_column().count_members(MemberState::Joining), 1);
  EXPECT_EQ(count_new_copies(), 0);
  EXPECT_TRUE(is_active(first));
  const Result<ReplicaReply> compared = compare_survivor_with(second);
  ASSERT_FALSE(compared);
  EXPECT_THAT(compared.error().message, HasSubstr("lacks"));
}

TEST_F(WitnessTest, PendingAppendOfAStalledDiskCounts) {
  Cluster::kill_node(controller);
  ASSERT_TRUE(is_success(compare_survivor_with(second)));
  world.get_network().isolate_host(survivor.get_host());
  second.disks[0]->stall(1h);
  narrow_guest.submit_request({.sector_count = 1});
  world.run_for(10ms);
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(first);
  world.run_for(1min);
  world.get_network().heal_partitions();
  const Result<ReplicaReply> compared = compare_survivor_with(second);
  ASSERT_FALSE(compared);
  EXPECT_THAT(compared.error().message, HasSubstr("blocks of extent"));
}

TEST_F(WitnessTest, ThirdMemberLeavesBeforeThePromotion) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  Cluster::kill_node(first);
  fail_disk(second);
  const std::vector<KeyValueList> contents = run_until_promotion();
  Cluster::kill_node(controller);
  service.restore_values(contents.back());
  EXPECT_TRUE(is_active(survivor) && is_active(second));
  EXPECT_FALSE(is_active(first));
}

// The writer has a membership from a lost history of the store, with one skip of the margin.
TEST_F(WitnessTest, ReopenedWitnessRejectsAStaleWriter) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  VolumeRecord record = narrow.read_record();
  ASSERT_TRUE(record.columns[0].mark_absent(survivor.disk_ids[0]));
  record.columns[0].version += kWitnessVersionMargin + 100;
  Cluster::kill_node(first);
  fail_disk(second);
  run_until_promotion();
  for (Node& node : cluster.get_nodes()) {
    Cluster::kill_node(node);
  }
  service.set_available(false);
  repair_disk(second);
  cluster.start_node(first);
  cluster.start_node(second);
  world.run_for(20s);
  const HeartbeatRequest request{
      {second.disk_ids[0], {record.id, 0}, {record.generation, record.columns[0]}}};
  EXPECT_TRUE(world.run(cluster.call(second, request)).value().status.newer_state);
}

TEST_F(WitnessTest, FailedWitnessRejectsAnEarlierMembership) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  const VolumeRecord record = narrow.read_record();
  Cluster::kill_node(first);
  fail_disk(second);
  run_until_promotion();
  const ListWitnessRequest request{
      {second.disk_ids[0], {record.id, 0}, {record.generation, record.columns[0]}}};
  EXPECT_TRUE(world.run(cluster.call(second, request)).value().status.newer_state);
}

// The parameter counts the versions between the store's copy and the promotion.
class WitnessRollbackTest : public WitnessTest, public testing::WithParamInterface<size_t> {};

// Both replaced members return to an older store, which only their own servers reach.
TEST_P(WitnessRollbackTest, ReplacedMembersServeNoOldContent) {
  Cluster::kill_node(first);
  fail_disk(second);
  const std::vector<KeyValueList> contents = run_until_promotion();
  ASSERT_LT(GetParam(), contents.size());
  block_servers_from_store();
  save_data();
  narrow.allow_ends();
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(controller);
  Cluster::kill_node(survivor);
  Cluster::kill_node(second);
  service.restore_values(contents[contents.size() - 1 - GetParam()]);
  repair_disk(second);
  for (Node* server : {&first, &second}) {
    world.get_network().unblock_link(server->get_host(), service.get_host());
    cluster.start_node(*server);
  }
  const ColumnMembership column = get_column();
  for (size_t index = kReplicaCount; index < column.members.size(); ++index) {
    Cluster::kill_node(find_member_server(index));
  }
  world.run_for(1min);
  EXPECT_FALSE(world.run(narrow.attach_volume(get_agent(1), true)));

  world.get_network().heal_partitions();
  for (Node& node : cluster.get_nodes()) {
    cluster.start_node(node);
  }
  world.run_for(2min);
  EXPECT_TRUE(verify_takeover());
}

INSTANTIATE_TEST_SUITE_P(Versions, WitnessRollbackTest, testing::Values(0, 1, 2, 3));

}  // namespace
}  // namespace firn::sim
