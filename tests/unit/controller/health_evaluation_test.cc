#include <gmock/gmock.h>

#include "controller/cluster_health.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class HealthEvaluationTest : public testing::Test {
 protected:
  HealthEvaluationTest() {
    cluster_.controller_name = "controller0";
    VolumeRecord& volume = cluster_.volumes.emplace_back().record;
    volume = {.name = "volume", .id = 9, .lifecycle = VolumeLifecycle::Ready};
    volume.columns.emplace_back();
    for (DiskId disk_id = 1; disk_id <= 3; ++disk_id) {
      const std::string server_name = fmt::format("server{}", disk_id);
      cluster_.disks.push_back(
          {{disk_id, server_name + "/disk0", server_name}, DiskStatus{.capacity_bytes = kGiB}});
      volume.columns[0].members.push_back({disk_id});
    }
  }

  VolumeStatus& attach_volume() {
    cluster_.volumes[0].record.attachment = {5, "agent0"};
    return cluster_.volumes[0].status.emplace();
  }

  // Expects exactly one problem, and returns it.
  ClusterProblem get_problem(Health expected_health, std::string_view expected_code) {
    evaluate_health(cluster_);
    EXPECT_EQ(cluster_.health, expected_health);
    EXPECT_THAT(cluster_.problems,
                ElementsAre(testing::Field(&ClusterProblem::code, expected_code)));
    return cluster_.problems.at(0);
  }

  ClusterHealth cluster_;
};

TEST_F(HealthEvaluationTest, IgnoresALostDiskThatIsInNoColumn) {
  attach_volume();
  cluster_.disks.push_back({{.id = 4, .state = DiskState::Lost}});
  evaluate_health(cluster_);
  EXPECT_EQ(format_health(cluster_.health), "ok");
  EXPECT_EQ(cluster_.degraded_column_count, 0);
}

TEST_F(HealthEvaluationTest, ReportsTheMissingController) {
  cluster_.controller_name.reset();
  get_problem(Health::Degraded, "no_controller");
}

TEST_F(HealthEvaluationTest, CountsJoiningAndMissingMembersAsDegraded) {
  std::vector<ColumnMember>& members = cluster_.volumes[0].record.columns[0].members;
  members[2].state = MemberState::Joining;
  get_problem(Health::Degraded, "column_repairing");
  EXPECT_EQ(cluster_.degraded_column_count, 1);
  members.pop_back();
  get_problem(Health::Degraded, "column_degraded");
  EXPECT_EQ(cluster_.degraded_column_count, 1);
}

TEST_F(HealthEvaluationTest, CountsAMemberThatIsCatchingUpAsDegraded) {
  cluster_.disks[0].status->catching_up_column_count = 1;
  cluster_.disks[0].catching_up_columns = {{9, 0}};
  get_problem(Health::Degraded, "disk_catching_up");
  EXPECT_EQ(cluster_.degraded_column_count, 1);
}

TEST_F(HealthEvaluationTest, NamesTheDisksThatShareAServer) {
  cluster_.disks[2].record.server_name = "server1";
  EXPECT_THAT(get_problem(Health::Degraded, "column_shares_domain").disks,
              ElementsAre(HasSubstr("server1/disk0"), HasSubstr("server3/disk0")));
  EXPECT_EQ(cluster_.degraded_column_count, 1);
}

TEST_F(HealthEvaluationTest, ListsErrorsFirst) {
  cluster_.controller_name.reset();
  for (DiskReport& disk : cluster_.disks) {
    disk.status.reset();
  }
  evaluate_health(cluster_);
  ASSERT_EQ(cluster_.problems.size(), 3);
  EXPECT_EQ(cluster_.problems[0].code, "column_unavailable");
  EXPECT_EQ(cluster_.problems[0].disks.size(), 3);
}

TEST_F(HealthEvaluationTest, NamesAFullDiskAndItsVolumes) {
  cluster_.disks[1].status->space_state = SpaceState::Full;
  const ClusterProblem problem = get_problem(Health::Degraded, "disk_full");
  EXPECT_THAT(problem.disks, ElementsAre("server2/disk0 (0000000000000002)"));
  EXPECT_THAT(problem.volumes, ElementsAre("volume"));
}

TEST_F(HealthEvaluationTest, NamesDiskOnFullFileSystem) {
  cluster_.disks[2].status->is_file_system_full = true;
  const ClusterProblem problem = get_problem(Health::Degraded, "file_system_full");
  EXPECT_THAT(problem.disks, ElementsAre(HasSubstr(cluster_.disks[2].record.name)));
  EXPECT_THAT(problem.volumes, ElementsAre("volume"));
}

TEST_F(HealthEvaluationTest, NamesDamagedAndUnreadableRanges) {
  cluster_.disks[0].status->damaged_ranges = {{{9, 0}, {2, 7}, 30, 4}};
  EXPECT_THAT(get_problem(Health::Error, "damaged_range").message,
              HasSubstr("4 blocks at block 30 of extent 2.7"));
  cluster_.disks[0].status->damaged_ranges.clear();
  attach_volume().unreadable_ranges = {{8192, 512}};
  EXPECT_THAT(get_problem(Health::Error, "unreadable_range").message,
              HasSubstr("512 bytes at offset 8192"));
}

TEST_F(HealthEvaluationTest, ReportsAttachmentProblems) {
  attach_volume().backpressure_reason = "cleaner_backlog";
  get_problem(Health::Degraded, "backpressure");
  attach_volume().backpressure_reason = "cluster_full";
  get_problem(Health::Error, "backpressure");
  cluster_.volumes[0].status.reset();
  EXPECT_THAT(get_problem(Health::Error, "agent_unreachable").message, HasSubstr("agent0"));
  cluster_.volumes[0].record.attachment->lost = true;
  get_problem(Health::Degraded, "attachment_lost");
}

}  // namespace
}  // namespace firn
