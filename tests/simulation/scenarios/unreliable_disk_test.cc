// Servers keep going missing, each time for less than the grace period.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class UnreliableDiskTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options(size_t server_count) {
    ClusterOptions options = get_default_options(server_count);
    options.disks_per_server = 2;
    options.controller.lost_grace_period = 20s;
    return options;
  }

  explicit UnreliableDiskTest(size_t server_count = 7) : Scenario(get_options(server_count)) {}

  // The first `server_count` servers are down for `down_time` of every 17 s, for 170 s.
  void flap_servers(size_t server_count, Duration down_time = 12s) {
    for (int cycle = 0; cycle < 10; ++cycle) {
      for (size_t index = 0; index < server_count; ++index) {
        world.get_network().isolate_host(get_server(index).get_host());
      }
      ASSERT_TRUE(is_success(world.run(guest.write_sequentially(20s))));
      world.run_for(down_time);
      world.get_network().heal_partitions();
      world.run_for(17s - down_time);
    }
    EXPECT_TRUE(verify_and_sync(guest));
  }

  size_t count_draining_disks() {
    return std::ranges::count(cluster.list_records<DiskRecord>(), true, &DiskRecord::draining);
  }

  void apply_to_first_server(auto change_disk) {
    for (const DiskId disk_id : get_server(0).disk_ids) {
      MetadataStore& store = cluster.get_client().get_metadata_store();
      ASSERT_TRUE(is_success(world.run(change_disk(store, disk_id, true))));
    }
  }
};

TEST_F(UnreliableDiskTest, FlappingServerIsDrainedAndReported) {
  flap_servers(1);
  Cluster::kill_node(get_server(0));
  cluster.start_node(get_server(0));
  world.run_for(15s);
  EXPECT_EQ(world.run(cluster.get_health()).value().degraded_column_count, 0);
  const std::set<DiskId> disk_ids(get_server(0).disk_ids.begin(), get_server(0).disk_ids.end());
  EXPECT_THAT(list_member_columns(volume.read_record(), disk_ids), testing::IsEmpty());
  const std::vector<ClusterProblem> problems = world.run(cluster.get_health()).value().problems;
  const auto problem = std::ranges::find(problems, "disk_unreliable", &ClusterProblem::code);
  ASSERT_NE(problem, problems.end());
  EXPECT_THAT(problem->message, testing::HasSubstr("missing for over half of 60 s"));

  apply_to_first_server(set_disk_exempt);
  EXPECT_EQ(count_draining_disks(), 0);
}

TEST_F(UnreliableDiskTest, ServerThatIsMostlyUpStays) {
  flap_servers(1, 5s);
  EXPECT_EQ(count_draining_disks(), 0);
}

TEST_F(UnreliableDiskTest, ExemptServerStays) {
  apply_to_first_server(set_disk_exempt);
  flap_servers(1);
  EXPECT_EQ(count_draining_disks(), 0);
}

TEST_F(UnreliableDiskTest, ServerInMaintenanceStays) {
  apply_to_first_server(set_disk_maintenance);
  flap_servers(1);
  EXPECT_EQ(count_draining_disks(), 0);
}

TEST_F(UnreliableDiskTest, OnlyOneOfSeveralServersIsDrained) {
  flap_servers(2);
  flap_servers(2);
  EXPECT_EQ(count_draining_disks(), 2);
}

class ThreeUnreliableServersTest : public UnreliableDiskTest {
 protected:
  ThreeUnreliableServersTest() : UnreliableDiskTest(3) {}
};

TEST_F(ThreeUnreliableServersTest, ServerWithoutAReplacementStays) {
  flap_servers(1);
  EXPECT_EQ(count_draining_disks(), 0);
}

}  // namespace
}  // namespace firn::sim
