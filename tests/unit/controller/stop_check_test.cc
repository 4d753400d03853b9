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

}  // namespace
}  // namespace firn
