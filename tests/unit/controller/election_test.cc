#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

class ElectionTest : public ClusterFixture {
 protected:
  ElectionTest() {
    first_ = &start_controller(controller_process_);
    world_.run_for(1s);
    second_ = &start_controller(world_.add_process("controller1"));
    world_.run_for(20s);
  }

  Controller* first_;
  Controller* second_;
};

TEST_F(ElectionTest, RefusesRequestsWhileAnotherControllerLeads) {
  EXPECT_TRUE(first_->is_leader());
  EXPECT_TRUE(has_error_code(call_address("controller1:7000", CreateVolumeRequest{"volume", kGiB}),
                             ErrorCode::Unavailable));
}

TEST_F(ElectionTest, TakesOverFromAPausedLeaderAfterTheTimeout) {
  controller_process_.pause();
  world_.run_for(options_.takeover_timeout - 2s);
  EXPECT_FALSE(second_->is_leader());
  world_.run_for(5s);
  EXPECT_TRUE(second_->is_leader());
  controller_process_.resume();
  world_.run_for(3s);
  EXPECT_FALSE(first_->is_leader());
  EXPECT_EQ(get_health().controller_name, "controller1");
}

TEST_F(ElectionTest, ResumesAtOnceAfterARestart) {
  controller_process_.kill();
  const Controller& restarted = start_controller(controller_process_);
  world_.run_for(100ms);
  EXPECT_TRUE(restarted.is_leader());
}

TEST_F(ElectionTest, KeepsLeadingAfterARenewalWithUnknownOutcome) {
  world_.get_metadata_service().inject_unknown_outcome(sim::UnknownOutcome::Applied);
  EXPECT_FALSE(wait_until([&] { return !first_->is_leader() || second_->is_leader(); }, 20s));
}

TEST_F(ElectionTest, HasOneLeaderAfterAMetadataOutage) {
  world_.get_metadata_service().set_available(false);
  world_.run_for(30s);
  EXPECT_FALSE(first_->is_leader() || second_->is_leader());
  world_.get_metadata_service().set_available(true);
  world_.run_for(5s);
  EXPECT_NE(first_->is_leader(), second_->is_leader());
}

// N1173.
class IsolatedLeaderTest : public ClusterFixture {
 protected:
  IsolatedLeaderTest() { start_cluster(4, 1); }

  void block_server_links(sim::Process& process) {
    for (const Server& server : servers_) {
      world_.get_network().block_link(server.process->get_host(), process.get_host());
    }
  }
};

TEST_F(IsolatedLeaderTest, IsReportedAndThenReplacedByAStandby) {
  ASSERT_TRUE(create_volume("volume"));
  block_server_links(controller_process_);
  world_.run_for(20s);
  EXPECT_EQ(get_problem_codes(), std::vector<std::string>{"disk_unreachable"});

  const Controller& standby = start_controller(world_.add_process("controller1"));
  ASSERT_TRUE(wait_until([&] { return standby.is_leader(); }, 15s));
  EXPECT_FALSE(wait_until([&] { return !standby.is_leader(); }, 1min));
  EXPECT_EQ(get_health().health, Health::Ok);
  get_disk(0).get_conditions().write_error_probability = 1;
  EXPECT_TRUE(wait_until_repaired(1min, {get_disk_id(0)}));
}

TEST_F(IsolatedLeaderTest, StaysWhileTheServersAreDown) {
  const Controller& standby = start_controller(world_.add_process("controller1"));
  for (size_t index = 0; index < 3; ++index) {
    kill_server(index);
  }
  EXPECT_FALSE(wait_until([&] { return standby.is_leader(); }, 1min));
  for (size_t index = 0; index < 3; ++index) {
    start_server(index);
  }
  EXPECT_FALSE(wait_until([&] { return standby.is_leader(); }, 1min));
}

}  // namespace
}  // namespace firn
