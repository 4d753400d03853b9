#include "controller/stop_check.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(StopCheckTest, CountsNoMemberThatARunningMoveMayReplace) {
  ClusterHealth cluster;
  VolumeRecord& volume = cluster.volumes.emplace_back().record;
  volume = {.name = "volume", .id = 9, .lifecycle = VolumeLifecycle::Ready};
  volume.columns.emplace_back();
  for (DiskId disk_id = 1; disk_id <= 4; ++disk_id) {
    const std::string server_name = fmt::format("server{}", disk_id);
    cluster.disks.push_back({{disk_id, server_name + "/disk0", server_name}, DiskStatus()});
    volume.columns[0].members.push_back(
        {disk_id, disk_id == 4 ? MemberState::Joining : MemberState::Active});
  }
  EXPECT_EQ(check_server_stop(cluster, {"server2"}).unsafe_column_count, 0);
  EXPECT_EQ(check_server_stop(cluster, {"server4"}).unsafe_column_count, 0);
  EXPECT_EQ(check_server_stop(cluster, {"server2", "server4"}).unsafe_column_count, 1);
}

// A volume with one column on three servers, attached to agent0.
class AgentLinkTest : public testing::Test {
 protected:
  AgentLinkTest() {
    VolumeReport& volume = cluster_.volumes.emplace_back();
    volume.record = {.name = "volume", .id = 9, .lifecycle = VolumeLifecycle::Ready};
    volume.record.attachment = {5, "agent0"};
    volume.status.emplace();
    volume.record.columns.emplace_back();
    for (DiskId disk_id = 1; disk_id <= 3; ++disk_id) {
      const std::string server_name = fmt::format("server{}", disk_id);
      cluster_.disks.push_back({{disk_id, server_name + "/disk0", server_name}, DiskStatus()});
      volume.record.columns[0].members.push_back({disk_id});
    }
    cluster_.agent_links["agent0"].probed_disk_ids = {1, 2, 3};
  }

  bool is_ok_to_stop() const {
    return check_server_stop(cluster_, {"server1"}).unsafe_column_count == 0;
  }

  ClusterHealth cluster_;
};

TEST_F(AgentLinkTest, OwnerOfAnEarlierReleaseCountsWithItsOwnViewButADestinationDoesNot) {
  const AgentLinks unsupported{.error = Error{ErrorCode::UnsupportedVersion, "unknown method"}};
  cluster_.agent_links = {{"agent0", unsupported}, {"agent1", unsupported}};
  EXPECT_TRUE(is_ok_to_stop());
  VolumeReport& volume = cluster_.volumes[0];
  volume.status->unreachable_disk_ids = {2};
  EXPECT_FALSE(is_ok_to_stop());
  volume.status->unreachable_disk_ids.clear();
  volume.record.incoming = {6, "agent1"};
  EXPECT_FALSE(is_ok_to_stop());
}

TEST_F(AgentLinkTest, OwnerThatStoppedWithEverythingSavedNeedsNoLink) {
  cluster_.agent_links.clear();
  cluster_.volumes[0].status.reset();
  EXPECT_FALSE(is_ok_to_stop());
  cluster_.volumes[0].record.attachment->stopped_epoch = 7;
  EXPECT_TRUE(is_ok_to_stop());
}

TEST_F(AgentLinkTest, ReadersOfSnapshotsAndOwnersOfClonesNeedTheirLinks) {
  cluster_.agent_links["agent1"] = {{1, 2, 3}, {2}};
  ASSERT_TRUE(is_ok_to_stop());
  cluster_.volumes[0].record.snapshot_attachments.push_back({6, "agent1"});
  EXPECT_FALSE(is_ok_to_stop());
  cluster_.volumes[0].record.snapshot_attachments.clear();
  VolumeRecord& clone = cluster_.volumes.emplace_back().record;
  clone = {.name = "clone", .id = 10, .lifecycle = VolumeLifecycle::Ready};
  clone.attachment = {7, "agent1"};
  clone.origin.emplace().volume_id = 9;
  EXPECT_FALSE(is_ok_to_stop());
}

}  // namespace
}  // namespace firn
