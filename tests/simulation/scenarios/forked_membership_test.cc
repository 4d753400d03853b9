// A rollback of the metadata store has let one version of a column name different members.
#include "controller/metadata_rebuild.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class ForkedMembershipTest : public testing::Test, protected Scenario {
 protected:
  ForkedMembershipTest() : Scenario(get_default_options(4)) {}

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(100ms))));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(2s);
    Cluster::kill_node(cluster.get_node(Role::Controller, 0));
    record = volume.read_record();
    membership = record.columns[0];
    ++membership.version;
  }

  // Installs `forked` on the first member of column 0, and `membership` on the others.
  void install_memberships(const ColumnMembership& forked) {
    for (size_t index = 0; index < 4; ++index) {
      const DiskId disk_id = get_server(index).disk_ids[0];
      if (membership.find_member(disk_id) != nullptr) {
        const ColumnState state{record.generation,
                                disk_id == membership.members[0].disk_id ? forked : membership};
        const HeartbeatRequest request{{disk_id, {record.id, 0}, state}};
        ASSERT_FALSE(
            world.run(cluster.call(get_server(index), request)).value().status.newer_state);
      }
    }
  }

  RebuildReport run_rebuild() {
    Process& client = cluster.get_client();
    return world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}))
        .value();
  }

  VolumeRecord record;
  ColumnMembership membership;
};

TEST_F(ForkedMembershipTest, RebuildCompletesIfTheActiveMembersAgree) {
  ColumnMembership forked = membership;
  for (size_t index = 0; index < 4; ++index) {
    if (const DiskId disk_id = get_server(index).disk_ids[0];
        membership.find_member(disk_id) == nullptr) {
      forked.members.push_back({disk_id, MemberState::Joining});
    }
  }
  install_memberships(forked);
  ASSERT_TRUE(run_rebuild().is_complete);
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(ForkedMembershipTest, RebuildCompletesIfTheActiveMembersDiffer) {
  ColumnMembership forked = membership;
  forked.members[2].state = MemberState::Absent;
  install_memberships(forked);
  ASSERT_TRUE(run_rebuild().is_complete);
  const ColumnMembership restored = volume.read_record().columns[0];
  EXPECT_EQ(restored.count_members(MemberState::Active), 2);
  EXPECT_EQ(restored.find_member(forked.members[2].disk_id)->state, MemberState::Joining);
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  EXPECT_TRUE(wait_until_repaired());
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(ForkedMembershipTest, RebuildTrustsNoSingleCommonMember) {
  ColumnMembership forked = membership;
  forked.members[2].state = MemberState::Absent;
  membership.members[1].state = MemberState::Absent;
  install_memberships(forked);
  EXPECT_EQ(run_rebuild().deferred_volumes.size(), 1);
}

}  // namespace
}  // namespace firn::sim
