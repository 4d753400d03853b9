// When the controller refuses or postpones work, and what `firn status` then reports.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// N1109.
TEST(AutomaticDrainTest, AutomaticDrainThatIsCancelledAtOnceStaysCancelled) {
  ClusterOptions options = Scenario::get_default_options(5);
  options.controller.lost_grace_period = 20s;
  Scenario scenario(options);
  World& world = scenario.world;
  const auto is_draining = [&] {
    return std::ranges::any_of(scenario.cluster.list_records<DiskRecord>(), &DiskRecord::draining);
  };
  const auto wait_for_drain = [&](Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && !is_draining(); elapsed += 10ms) {
      world.run_for(10ms);
    }
    return is_draining();
  };
  for (int count = 0; !wait_for_drain(5s); ++count) {
    ASSERT_LT(count, 10) << "the disk is not drained";
    world.get_network().isolate_host(scenario.get_server(0).get_host());
    world.run_for(17s);
    world.get_network().heal_partitions();
  }
  MetadataStore& store = scenario.cluster.get_client().get_metadata_store();
  const DiskId disk_id = scenario.get_server(0).disk_ids[0];
  ASSERT_TRUE(is_success(world.run(set_disk_draining(store, disk_id, false))));
  ASSERT_FALSE(is_draining());
  EXPECT_FALSE(wait_for_drain(15s));
}

// N334. A copy needs both sources, and server0 reaches no other server.
TEST(BlockedOperationTest, SourceThatBlocksARepairIsReported) {
  constexpr size_t kServerCount = 6;
  ClusterOptions options = Scenario::get_default_options(kServerCount);
  options.controller.lost_grace_period = 20s;
  Scenario scenario(options);
  ASSERT_TRUE(scenario.raise_credit());
  const Node& source = scenario.get_server(0);
  for (size_t index = 1; index < kServerCount; ++index) {
    const Host& host = scenario.get_server(index).get_host();
    scenario.world.get_network().block_link(source.get_host(), host);
    scenario.world.get_network().block_link(host, source.get_host());
  }
  Cluster::cut_power(scenario.get_server(2));
  scenario.world.run_for(10min);
  const std::optional<ClusterProblem> problem = scenario.find_problem("repair_failing");
  ASSERT_TRUE(problem);
  EXPECT_THAT(problem->message, HasSubstr("keeps failing"));
  EXPECT_THAT(problem->disks, Contains(HasSubstr(source.get_name())));
  EXPECT_THAT(problem->volumes, ElementsAre("volume"));
  scenario.world.get_network().heal_partitions();
  scenario.world.run_for(2min);
  EXPECT_FALSE(scenario.find_problem("repair_failing"));
}

// Fills the file system of a joining member briefly, after it has received `copied_bytes`. Returns
// whether the column then still waits, which it does if the disk's refusal has preceded the probe.
bool check_report_after_refusal(uint64_t copied_bytes) {
  FileSystem file_system{.capacity_bytes = 64 * kGiB};
  Scenario scenario(Scenario::get_default_options(3), 8 * kMiB);
  World& world = scenario.world;
  Node& target = scenario.get_server(0);
  Disk& disk = *target.disks[0];
  disk.set_file_system(file_system);
  Cluster::kill_node(target);
  EXPECT_TRUE(is_success(world.run(scenario.guest.write_sequentially(15s))));
  disk.get_conditions().write_bytes_per_second = 4 * kMiB;
  scenario.cluster.start_node(target);
  const auto wait_until = [&](const std::function<bool()>& predicate) {
    for (Duration elapsed{}; elapsed < 1min && !predicate(); elapsed += 10ms) {
      world.run_for(10ms);
    }
    EXPECT_TRUE(predicate());
  };
  const auto is_joining = [&] {
    return scenario.volume.read_record().columns[0].count_members(MemberState::Joining) > 0;
  };
  wait_until(is_joining);
  const uint64_t end_bytes = disk.get_counters().data_written_bytes + copied_bytes;
  wait_until([&] { return disk.get_counters().data_written_bytes >= end_bytes; });
  file_system.foreign_bytes = file_system.capacity_bytes;
  wait_until([&] { return !is_joining(); });
  file_system.foreign_bytes = 0;
  world.run_for(15s);
  const bool is_waiting = scenario.find_problem("column_degraded").has_value();
  EXPECT_EQ(scenario.find_problem("column_waits_for_space").has_value(), is_waiting);
  EXPECT_TRUE(scenario.wait_until_repaired());
  return is_waiting;
}

// N1111. The controller avoids a disk for 30 s after its refusal, although the column fits again.
TEST(BlockedOperationTest, ColumnWhoseTargetHasRefusedForLackOfSpaceIsReported) {
  int waiting_count = 0;
  for (uint64_t copied_bytes = 0; copied_bytes < 6 * kMiB; copied_bytes += 512 * kKiB) {
    waiting_count += check_report_after_refusal(copied_bytes) ? 1 : 0;
  }
  EXPECT_GT(waiting_count, 0);
}

// K15.
class SilentDomainTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options(size_t late_server_count) {
    ClusterOptions options = get_default_options(7);
    options.saves_history = true;
    options.late_server_count = late_server_count;
    return options;
  }

  explicit SilentDomainTest(size_t late_server_count = 0)
      : Scenario(get_options(late_server_count)) {
    world.run_for(70s);
  }

  void kill_servers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      Cluster::kill_node(get_server(index));
    }
    world.run_for(10s);
  }

  void restart_controller(Duration settling_time = 1min) {
    Node& controller = cluster.get_node(Role::Controller, 0);
    Cluster::kill_node(controller);
    cluster.start_node(controller);
    world.run_for(settling_time);
  }

  Result<EmptyReply> create_volume(const std::string& name) {
    const CreateVolumeRequest request{.name = name, .size_bytes = kMiB};
    return world.run(cluster.call_controller(request, 1min));
  }
};

TEST_F(SilentDomainTest, NewLeaderCreatesAVolumeWhileTwoServersAreDown) {
  kill_servers(2);
  ASSERT_TRUE(is_success(create_volume("before")));
  restart_controller(0s);
  EXPECT_TRUE(is_success(create_volume("after")));
  world.run_for(1min);
  EXPECT_FALSE(find_problem("creation_blocked"));
}

TEST_F(SilentDomainTest, NewLeaderReportsThatThreeSilentServersBlockCreations) {
  kill_servers(3);
  restart_controller();
  EXPECT_FALSE(create_volume("refused"));
  EXPECT_TRUE(find_problem("creation_blocked"));
  cluster.start_node(get_server(0));
  world.run_for(5s);
  EXPECT_FALSE(find_problem("creation_blocked"));
  EXPECT_TRUE(is_success(create_volume("accepted")));
}

TEST_F(SilentDomainTest, LargeClusterCreatesNoVolumeOnTwoServers) {
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  kill_servers(4);
  Cluster::kill_node(get_server(4));
  // The controller still places the first volume on that server, and then finds no replacement.
  EXPECT_FALSE(create_volume("first"));
  EXPECT_TRUE(has_error_code(create_volume("second"), ErrorCode::Conflict));
  cluster.start_node(get_server(4));
  world.run_for(1min);
  EXPECT_TRUE(is_success(create_volume("first")));
}

class GrownClusterTest : public SilentDomainTest {
 protected:
  GrownClusterTest() : SilentDomainTest(3) {}
};

TEST_F(GrownClusterTest, NewLeaderCreatesAVolumeWhileTwoOfFourServersAreDown) {
  kill_servers(2);
  ASSERT_TRUE(is_success(create_volume("before")));
  restart_controller();
  expect_known_bug("K15", [this] { EXPECT_TRUE(is_success(create_volume("after"))); });
}

// The cluster of four may have created a volume on the two servers alone.
TEST_F(GrownClusterTest, ServersThatWereAddedDuringTheOutagePermitNoCreation) {
  kill_servers(2);
  for (size_t index = 4; index < 7; ++index) {
    cluster.start_node(get_server(index));
  }
  restart_controller();
  EXPECT_FALSE(create_volume("refused"));
  EXPECT_TRUE(find_problem("creation_blocked"));
}

}  // namespace
}  // namespace firn::sim
