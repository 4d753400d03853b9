// A rollback of the metadata store has let one version of a column name different members.
#include "controller/metadata_rebuild.h"
#include "metadata/lost_keys.h"
#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"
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

  // Only the first member is active in both.
  void install_distant_forks() {
    ColumnMembership forked = membership;
    forked.members[2].state = MemberState::Absent;
    membership.members[1].state = MemberState::Absent;
    install_memberships(forked);
  }

  RebuildReport run_rebuild(const RebuildOptions& options = {}) {
    Process& client = cluster.get_client();
    return world
        .run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), options))
        .value();
  }

  Result<EmptyReply> create_volume(std::string name) {
    return world.run(cluster.call_controller(CreateVolumeRequest{std::move(name), kMiB}));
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
  install_distant_forks();
  EXPECT_EQ(run_rebuild().deferred_volumes.size(), 1);
}

// N1232. The survey reaches either fork first, depending on which member has it.
class ForkOnOneMemberTest : public ForkedMembershipTest,
                            public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    ForkedMembershipTest::SetUp();
    ColumnMembership forked = membership;
    forked.members[(GetParam() + 1) % 3].state = MemberState::Absent;
    membership.members[GetParam()].state = MemberState::Absent;
    holder_id = membership.members[GetParam()].disk_id;
    for (size_t index = 0; index < 4; ++index) {
      const DiskId disk_id = get_server(index).disk_ids[0];
      if (membership.find_member(disk_id) != nullptr) {
        const ColumnState state{record.generation, disk_id == holder_id ? forked : membership};
        const HeartbeatRequest request{{disk_id, {record.id, 0}, state}};
        ASSERT_TRUE(is_success(world.run(cluster.call(get_server(index), request))));
        holder_index = disk_id == holder_id ? index : holder_index;
      }
    }
  }

  DiskId holder_id = 0;
  size_t holder_index = 0;
};

TEST_P(ForkOnOneMemberTest, RebuildRequiresAcceptanceAndDropsTheOtherHistory) {
  ASSERT_EQ(run_rebuild().deferred_volumes.size(), 1);
  ASSERT_TRUE(run_rebuild({.accepted_fork_ids = {record.id}}).is_complete);
  const ListColumnsRequest request{holder_id};
  const auto listing = world.run(cluster.call(get_server(holder_index), request));
  ASSERT_TRUE(is_success(listing));
  EXPECT_EQ(std::ranges::count(listing->columns, ColumnId{record.id, 0}, &ColumnSummary::column_id),
            0);
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  EXPECT_TRUE(wait_until_repaired());
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

INSTANTIATE_TEST_SUITE_P(EachMember, ForkOnOneMemberTest, testing::Range<size_t>(0, 3));

TEST_F(ForkedMembershipTest, OperatorCanAcceptASingleCommonMember) {
  install_distant_forks();
  const RebuildReport report = run_rebuild({.accepted_fork_ids = {record.id + 1}});
  EXPECT_NE(report.deferred_volumes.at(0).reason.find("--accept-fork " + format_id(record.id)),
            std::string::npos);
  ASSERT_TRUE(run_rebuild({.accepted_fork_ids = {record.id}}).is_complete);
  const ColumnMembership restored = volume.read_record().columns[0];
  EXPECT_EQ(restored.count_members(MemberState::Active), 1);
  EXPECT_EQ(restored.find_member(membership.members[0].disk_id)->state, MemberState::Active);
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  EXPECT_TRUE(wait_until_repaired());
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

// The controller repeats its rebuild meanwhile.
TEST_F(ForkedMembershipTest, OutdatedVolumeBlocksNoCreation) {
  install_distant_forks();
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  world.run_for(20s);
  ASSERT_TRUE(volume.read_record().is_outdated);
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(is_success(create_volume(fmt::format("other{}", index))));
    world.run_for(3s);
  }
}

// N472.
TEST_F(ForkedMembershipTest, StatusNamesTheRemedyForADeferredVolume) {
  install_distant_forks();
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  world.run_for(20s);
  const std::optional<ClusterProblem> problem = find_problem("volume_deferred");
  ASSERT_TRUE(problem);
  EXPECT_TRUE(problem->message.contains("--accept-fork " + format_id(record.id)))
      << problem->message;
  EXPECT_EQ(problem->volumes, std::vector<std::string>{"volume"});
  ASSERT_TRUE(run_rebuild({.accepted_fork_ids = {record.id}}).is_complete);
  EXPECT_FALSE(find_problem("volume_deferred"));
}

// N1012.
TEST_F(ForkedMembershipTest, OnlyTheProjectOfAnUnrecordedVolumeCannotGrow) {
  MetadataService& service = world.get_metadata_service();
  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  const std::array<ProjectRecord, 2> projects{{{"deferred", 7, kGiB}, {"other", 8, 2 * kMiB}}};
  const auto create_in_project = [&](const std::string& name, const ProjectRecord& project) {
    const CreateVolumeRequest request{
        .name = name, .size_bytes = kMiB, .project = project.name, .project_id = project.id};
    return world.run(cluster.call_controller(request));
  };
  const auto store_project = [&](const ProjectRecord& project) {
    ASSERT_TRUE(service.compare_and_swap(get_record_key<ProjectRecord>(project.name), 0,
                                         encode_record(project)));
  };
  const auto assign_project = [&](std::optional<VolumeRecord>& stored) {
    stored->project = "deferred";
    ++stored->settings_version;
    return Result<void>();
  };
  std::ranges::for_each(projects, store_project);
  ASSERT_TRUE(is_success(world.run(
      update_record<VolumeRecord>(metadata, "volume", assign_project, QuotaCheck::Skip))));
  Node& controller = cluster.get_node(Role::Controller, 0);
  cluster.start_node(controller);
  ASSERT_TRUE(is_success(create_in_project("first", projects[1])));
  world.run_for(20s);
  Cluster::kill_node(controller);
  install_distant_forks();
  service.erase_values();
  for (Node& node : cluster.get_nodes()) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }
  world.run_for(10s);
  // As the servers report their copies. The project without a recorded volume is not restored.
  const KeyCopy copy{{1, 1}, get_record_key<ProjectRecord>("other"), encode_record(projects[1])};
  ASSERT_TRUE(is_success(world.run(report_lost_key(metadata, copy))));
  store_project(projects[0]);
  ASSERT_EQ(run_rebuild().deferred_volumes.size(), 1);
  EXPECT_TRUE(is_success(create_in_project("second", projects[1])));
  EXPECT_TRUE(has_error_code(create_in_project("third", projects[1]), ErrorCode::QuotaExceeded));
  const Result<EmptyReply> refused = create_in_project("fourth", projects[0]);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().message.contains("is unknown until")) << refused.error().message;
}

TEST_F(ForkedMembershipTest, UnrecordedVolumeReservesOnlyItsName) {
  install_distant_forks();
  world.get_metadata_service().erase_values();
  for (Node& node : cluster.get_nodes()) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }
  world.run_for(10s);
  EXPECT_FALSE(create_volume("other"));
  ASSERT_EQ(run_rebuild().deferred_volumes.size(), 1);
  MetadataStore& metadata = cluster.get_client().get_metadata_store();
  EXPECT_TRUE(has_error_code(world.run(get_volume(metadata, "volume")), ErrorCode::Unavailable));
  EXPECT_TRUE(has_error_code(world.run(get_volume(metadata, "other")), ErrorCode::NotFound));
  EXPECT_FALSE(create_volume("volume"));
  ASSERT_TRUE(is_success(create_volume("other")));
  EXPECT_TRUE(is_success(world.run(cluster.call(get_agent(1), AttachVolumeRequest{"other"}))));

  // Silent disks of two servers may hold volumes of any name.
  Cluster::kill_node(get_server(0));
  Cluster::kill_node(get_server(1));
  ASSERT_FALSE(run_rebuild().is_complete);
  EXPECT_TRUE(has_error_code(world.run(get_volume(metadata, "third")), ErrorCode::Unavailable));
}

}  // namespace
}  // namespace firn::sim
