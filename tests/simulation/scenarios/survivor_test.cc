// Two members of a column are down with their servers, so the survivor has no witness.
#include "controller/disk_administration.h"
#include "simulation/scenarios/survivor_fixture.h"

namespace firn::sim {
namespace {

using testing::Contains;

TEST_F(SurvivorTest, CopyNeedsNoGracePeriodAndIsPromotedOnlyByTheOperator) {
  kill_other_members();
  world.run_for(10s);
  expect_protective_copy();
  world.run_for(11min);
  expect_protective_copy();
  declare_other_members_lost();
  EXPECT_EQ(count_new_copies(), 2);
  save_data();
  EXPECT_TRUE(verify_takeover());
}

TEST_F(SurvivorTest, AttachWaitsOnlyForASecondMember) {
  kill_other_members();
  world.run_for(20s);
  cluster.start_node(first);
  const TimePoint start_time = cluster.get_client().get_time();
  EXPECT_TRUE(verify_takeover());
  EXPECT_LT(cluster.get_client().get_time() - start_time, 15s);
  world.run_for(10s);
  EXPECT_EQ(get_column().count_members(MemberState::Active), 3);
}

TEST_F(SurvivorTest, OneOfTwoActiveMembersIsCopied) {
  Cluster::kill_node(first);
  save_data();
  ASSERT_FALSE(is_active(first));
  Cluster::kill_node(second);
  world.run_for(20s);
  expect_protective_copy();
  declare_lost({second.disk_ids[0]});
  EXPECT_GE(count_new_copies(), 1);
  EXPECT_TRUE(verify_takeover());
}

TEST_F(SurvivorTest, AbsentMemberReturnsFromTheSurvivor) {
  Cluster::kill_node(first);
  save_data();
  Cluster::kill_node(second);
  cluster.start_node(first);
  world.run_for(10s);
  expect_protective_copy();
  EXPECT_FALSE(is_active(first));
  declare_lost({second.disk_ids[0]});
  EXPECT_TRUE(is_active(first));
  EXPECT_TRUE(verify_takeover());
}

TEST_F(SurvivorTest, CopySurvivesTheLossOfItsSource) {
  kill_other_members();
  world.run_for(20s);
  declare_other_members_lost();
  save_data();
  Cluster::kill_node(survivor);
  world.run_for(20s);
  EXPECT_TRUE(verify_takeover());
}

TEST_F(SurvivorTest, SalvageReadsTheJoiningCopy) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  kill_other_members();
  world.run_for(20s);
  expect_protective_copy();
  Cluster::kill_node(survivor);
  for (const Node* server : {&survivor, &first, &second}) {
    MetadataStore& metadata = cluster.get_client().get_metadata_store();
    ASSERT_TRUE(is_success(world.run(declare_disk_lost(metadata, server->disk_ids[0], true))));
  }
  world.run_for(10s);
  const CreateVolumeRequest creation{.name = "copy", .size_bytes = 4 * kMiB};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  const auto reply = world.run(cluster.call(get_agent(1), SalvageVolumeRequest{"narrow", "copy"}));
  ASSERT_TRUE(is_success(reply));
  EXPECT_EQ(reply->copied_bytes, 4 * kMiB);
}

TEST_F(SurvivorTest, ComparisonWithOneMemberIsAProof) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  Cluster::kill_node(first);
  restart_survivor();
  world.run_for(10s);
  Cluster::kill_node(second);
  world.run_for(10s);
  expect_protective_copy();
  expect_wait_until_members_return();
}

TEST_F(SurvivorTest, OldImageWaits) {
  const Disk::Image image = survivor.disks[0]->take_snapshot();
  save_data();
  kill_other_members();
  restart_survivor(image);
  world.run_for(20s);
  EXPECT_THAT(get_problem_codes(), Contains("column_needs_operator"));
  expect_wait_until_members_return();
}

TEST_F(SurvivorTest, OldImageThatWasComparedWithAStaleMemberWaits) {
  const Disk::Image image = survivor.disks[0]->take_snapshot();
  Cluster::kill_node(controller);
  Cluster::kill_node(first);
  save_data();
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(second);
  restart_survivor(image);
  cluster.start_node(first);
  world.run_for(10s);
  Cluster::kill_node(first);
  cluster.start_node(controller);
  expect_wait_until_members_return();
}

TEST_F(SurvivorTest, DeviceThatIsRolledBackWhileOpenIsNoSource) {
  Disk& disk = *survivor.disks[0];
  const std::vector<uint64_t> old_offsets = disk.list_written_offsets();
  save_data();
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  kill_other_members();
  const std::vector<uint8_t> zeros(kBlockBytes);
  for (const uint64_t offset : disk.list_written_offsets()) {
    if (!std::ranges::binary_search(old_offsets, offset)) {
      disk.write_bytes(offset, zeros);
    }
  }
  world.run_for(20s);
  EXPECT_THAT(get_problem_codes(), Contains("column_needs_operator"));
  expect_wait_until_members_return();
}

TEST_F(SurvivorTest, StaleMemberDoesNotPassAsCurrentInAnOlderStore) {
  world.run_for(10s);
  const KeyValueList old_content = service.list_values("");
  Cluster::kill_node(controller);
  world.get_network().isolate_host(survivor.get_host());
  save_data();
  world.run_for(10s);
  ASSERT_FALSE(is_active(survivor));
  narrow.allow_ends();
  Cluster::cut_power(get_agent(0));
  kill_other_members();
  // No other server can tell the controller of the rollback.
  world.get_network().heal_partitions();
  for (Node& node : cluster.get_nodes()) {
    if (node.role == Role::Server && &node != &survivor) {
      world.get_network().block_link(node.get_host(), service.get_host());
    }
  }
  service.restore_values(old_content);
  cluster.start_node(controller);
  world.run_for(1min);
  EXPECT_EQ(get_column().members.size(), 3);
  expect_wait_until_members_return();
}

// N860: no running server has seen what the older store lacks, so all of them confirm its history.
TEST_F(SurvivorTest, StaleMemberIsNotTrustedAfterAnUndetectedRollback) {
  world.run_for(10s);
  Cluster::kill_node(controller);
  for (Node& node : cluster.get_nodes()) {
    if (node.role == Role::Server) {
      world.get_network().block_link(node.get_host(), service.get_host());
    }
  }
  world.get_network().isolate_host(survivor.get_host());
  const KeyValueList old_content = service.list_values("");
  save_data();
  ASSERT_FALSE(is_active(survivor));
  narrow.allow_ends();
  Cluster::cut_power(get_agent(0));
  kill_other_members();
  service.restore_values(old_content);
  world.get_network().heal_partitions();
  cluster.start_node(controller);
  world.run_for(1min);
  ASSERT_TRUE(is_active(survivor));
  expect_protective_copy();
  expect_wait_until_members_return();
}

TEST_F(SurvivorTest, ReplacedMembersDoNotPassAsCurrentInAnOlderStore) {
  world.run_for(10s);
  kill_other_members();
  const KeyValueList old_content = service.list_values("");
  world.run_for(20s);
  declare_other_members_lost();
  save_data();
  narrow.allow_ends();
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(controller);
  Cluster::kill_node(survivor);
  // The other servers compare the store only after the members have returned.
  for (Node& node : cluster.get_nodes()) {
    if (node.role == Role::Server && node.is_running) {
      world.get_network().block_link(node.get_host(), service.get_host());
    }
  }
  service.restore_values(old_content);
  cluster.start_node(first);
  cluster.start_node(second);
  std::optional<Result<Guest*>> attached;
  Condition finished;
  TaskScope tasks;
  tasks.spawn(store_result(narrow.attach_volume(get_agent(1), true), attached, finished));
  world.run_for(5s);
  world.get_network().heal_partitions();
  world.run_for(3min);
  ASSERT_TRUE(attached);
  EXPECT_FALSE(*attached);
  cluster.start_node(survivor);
  cluster.start_node(controller);
  world.run_for(1min);
  EXPECT_TRUE(verify_takeover());
}

TEST_F(SurvivorTest, StateDirectoryKeepsTheStateOfAnOldImage) {
  expect_old_image_to_reject_obsolete_membership([this] { service.set_available(false); });
}

TEST_F(SurvivorTest, MetadataStoreKeepsTheStateOfAnOldHost) {
  expect_old_image_to_reject_obsolete_membership([this] { survivor.state_files = {}; });
}

class HalfOfServersTest : public SurvivorTest {
 protected:
  HalfOfServersTest() : SurvivorTest(4) {}
};

TEST_F(HalfOfServersTest, CopyNeedsNoMajority) {
  kill_other_members();
  world.run_for(1min);
  expect_protective_copy();
  expect_wait_until_members_return();
}

class ThreeRackSurvivorTest : public SurvivorTest {
 protected:
  ThreeRackSurvivorTest() : SurvivorTest(9, 3) {}
};

TEST_F(ThreeRackSurvivorTest, CopyGoesToTheRackOfTheFailedMember) {
  for (Node& node : cluster.get_nodes()) {
    if (node.rack == first.rack) {
      Cluster::kill_node(node);
    }
  }
  save_data();
  Cluster::kill_node(second);
  world.run_for(10s);
  expect_protective_copy();
  declare_lost({second.disk_ids[0]});
  EXPECT_GE(count_new_copies(), 1);
  EXPECT_FALSE(is_active(second));
  EXPECT_TRUE(verify_takeover());
}

}  // namespace
}  // namespace firn::sim
