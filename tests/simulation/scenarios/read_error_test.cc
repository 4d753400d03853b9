// Disks that fail a small fraction of their reads (K20, N503).
#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "controller/disk_administration.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr uint64_t kVolumeBytes = 16 * kMiB;

struct ReadErrorScenario : Scenario {
  explicit ReadErrorScenario(size_t server_count)
      : Scenario(make_options(server_count), kVolumeBytes) {
    FIRN_CHECK(world.run(guest.write_sequentially(1s)));
    FIRN_CHECK(verify_and_sync(guest));
  }

  static ClusterOptions make_options(size_t server_count) {
    ClusterOptions options = get_default_options(server_count);
    options.disks_per_server = 1;
    options.controller.rebalance_interval = 0s;
    return options;
  }

  void set_error_probability(size_t server_index, double probability) {
    get_server(server_index).disks[0]->get_conditions().read_error_probability = probability;
  }

  // Reads 100 random blocks per second. Every column must keep three active members.
  void read_randomly(Duration duration) {
    for (int64_t second = 0; second < duration / 1s; ++second) {
      for (int count = 0; count < 100; ++count) {
        const auto block_index =
            static_cast<uint32_t>(world.draw_integer(0, (kVolumeBytes / kBlockBytes) - 1));
        guest.submit_request({nbd::Command::Read, block_index * 8, 8});
        ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
        world.run_for(10ms);
      }
      for (const ColumnMembership& column : volume.read_record().columns) {
        ASSERT_GE(column.count_members(MemberState::Active), 3);
      }
    }
  }

  std::vector<DiskId> list_draining_disks() {
    std::vector<DiskId> disk_ids;
    for (const DiskRecord& disk : cluster.list_records<DiskRecord>()) {
      if (disk.draining) {
        disk_ids.push_back(disk.id);
      }
    }
    return disk_ids;
  }

  // Returns an empty string without that problem.
  std::string get_problem_message() {
    const ClusterHealth health = get_health(*this);
    const auto problem =
        std::ranges::find(health.problems, "disk_read_errors", &ClusterProblem::code);
    return problem == health.problems.end() ? "" : problem->message;
  }
};

TEST(ReadErrorTest, DiskThatFailsOnePercentOfItsReadsIsReportedAndDrained) {
  ReadErrorScenario scenario(4);
  const DiskId disk_id = scenario.get_server(0).disk_ids[0];
  ASSERT_THAT(list_member_columns(scenario.volume.read_record(), {disk_id}), Not(IsEmpty()));
  scenario.set_error_probability(0, 0.01);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(5min));
  EXPECT_THAT(list_member_columns(scenario.volume.read_record(), {disk_id}), IsEmpty());
  EXPECT_THAT(scenario.list_draining_disks(), ElementsAre(disk_id));
  EXPECT_THAT(scenario.get_problem_message(), HasSubstr("move to other disks"));
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(ReadErrorTest, DiskWithoutAReplacementIsOnlyReported) {
  ReadErrorScenario scenario(3);
  scenario.set_error_probability(0, 0.05);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(3min));
  EXPECT_THAT(scenario.list_draining_disks(), IsEmpty());
  EXPECT_THAT(scenario.get_problem_message(), HasSubstr("lack the space or the failure domains"));
}

TEST(ReadErrorTest, RestartOfTheServerKeepsItsFaultsForAnHour) {
  ReadErrorScenario scenario(3);
  scenario.set_error_probability(0, 0.05);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(1min));
  scenario.set_error_probability(0, 0);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.volume.detach_volume())));
  for (int count = 0; count < 2; ++count) {
    scenario.world.run_for(10s);
    Cluster::kill_node(scenario.get_server(0));
    scenario.cluster.start_node(scenario.get_server(0));
    scenario.world.run_for(20min);
    EXPECT_THAT(scenario.get_problem_message(), HasSubstr("keep failing reads"));
  }
  scenario.world.run_for(21min);
  EXPECT_EQ(scenario.get_problem_message(), "");
}

TEST(ReadErrorTest, DrainedDiskIsStillReportedAfterARestart) {
  ReadErrorScenario scenario(4);
  scenario.set_error_probability(0, 0.05);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(2min));
  scenario.set_error_probability(0, 0);
  scenario.world.run_for(1min);
  Node& server = scenario.get_server(0);
  ASSERT_THAT(list_member_columns(scenario.volume.read_record(), {server.disk_ids[0]}), IsEmpty());
  Cluster::kill_node(server);
  scenario.cluster.start_node(server);
  scenario.world.run_for(10s);
  EXPECT_THAT(scenario.get_problem_message(), HasSubstr("move to other disks"));
}

TEST(ReadErrorTest, ServerLogsItsErrorsOncePerMinute) {
  ReadErrorScenario scenario(3);
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  spdlog::default_logger()->sinks() = {sink};
  spdlog::default_logger()->set_level(spdlog::level::warn);
  scenario.set_error_probability(0, 0.05);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(90s));
  const std::string prefix =
      fmt::format("disk {} has failed ", format_id(scenario.get_server(0).disk_ids[0]));
  EXPECT_THAT(sink->last_formatted(), testing::Contains(HasSubstr(prefix)).Times(2));
}

TEST(ReadErrorTest, FaultOfAllDisksDrainsOnlyOne) {
  ReadErrorScenario scenario(6);
  for (size_t index = 0; index < 6; ++index) {
    scenario.set_error_probability(index, 0.02);
  }
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(5min));
  EXPECT_EQ(scenario.list_draining_disks().size(), 1);
}

TEST(ReadErrorTest, DrainWaitsForMaintenanceAndItsCancellationHolds) {
  ReadErrorScenario scenario(5);
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  const DiskId disk_id = scenario.get_server(0).disk_ids[0];
  const DiskId maintained_id = scenario.get_server(1).disk_ids[0];
  ASSERT_TRUE(is_success(scenario.world.run(set_disk_maintenance(metadata, maintained_id, true))));
  scenario.set_error_probability(0, 0.05);
  ASSERT_NO_FATAL_FAILURE(scenario.read_randomly(3min));
  EXPECT_THAT(scenario.list_draining_disks(), IsEmpty());

  ASSERT_TRUE(is_success(scenario.world.run(set_disk_maintenance(metadata, maintained_id, false))));
  scenario.world.run_for(1min);
  EXPECT_THAT(scenario.list_draining_disks(), ElementsAre(disk_id));

  ASSERT_TRUE(is_success(scenario.world.run(set_disk_draining(metadata, disk_id, false))));
  scenario.world.run_for(2min);
  EXPECT_THAT(scenario.list_draining_disks(), IsEmpty());
}

}  // namespace
}  // namespace firn::sim
