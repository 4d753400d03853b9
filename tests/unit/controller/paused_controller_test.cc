#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using PausedControllerTest = ClusterFixture;

TEST_F(PausedControllerTest, DoesNotCountItsPauseAsTheOutageOfADisk) {
  start_cluster(4, 1);
  ASSERT_TRUE(create_volume("volume"));
  append_extents();
  kill_server(0);
  world_.run_for(6s);
  const std::vector<ColumnMembership> columns = read_volume().columns;
  controller_process_.pause();
  start_server(0);
  world_.get_network().set_extra_delay(servers_[0].process->get_host(), {200ms, 200ms});
  world_.run_for(2 * options_.lost_grace_period);
  controller_process_.resume();
  world_.run_for(10s);
  EXPECT_EQ(read_volume().columns, columns);
}

}  // namespace
}  // namespace firn
