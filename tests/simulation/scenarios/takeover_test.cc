// An attach replaces the attachment of a host that has been silent for long enough.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class TakeoverTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(4);
    options.agent_count = 3;
    return options;
  }

  TakeoverTest() : Scenario(get_options()) {
    EXPECT_TRUE(is_success(world.run(guest.write_sequentially(20s))));
    EXPECT_TRUE(verify_and_sync(guest));
    volume.allow_ends();
  }

  Task<Result<AttachVolumeRequest::Reply>> take_over(size_t agent_index) {
    const AttachVolumeRequest request{.name = "volume", .takeover_after_ms = 30'000};
    return cluster.call(get_agent(agent_index), request);
  }

  void expect_refusal(const std::string& reason) {
    const auto reply = world.run(take_over(1));
    ASSERT_TRUE(has_error_code(reply, ErrorCode::Conflict));
    EXPECT_THAT(reply.error().message, testing::HasSubstr(reason));
    EXPECT_EQ(volume.read_record().attachment->agent_name, owner.get_name());
  }

  Network& network = world.get_network();
  Node& owner = get_agent(0);
  Node& controller = cluster.get_node(Role::Controller, 0);
};

TEST_F(TakeoverTest, SilentHostIsTakenOverAfterTheDuration) {
  network.isolate_host(owner.get_host());
  world.run_for(25s);
  expect_refusal("silent for only");
  world.run_for(12s);
  EXPECT_TRUE(has_error_code(world.run(cluster.call(get_agent(1), AttachVolumeRequest{"volume"})),
                             ErrorCode::Conflict));
  ASSERT_TRUE(is_success(world.run(take_over(1))));
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(TakeoverTest, SilentHostWhoseNameIsWithdrawnIsTakenOver) {
  network.isolate_host(owner.get_host());
  network.withdraw_name(get_agent(1).get_host(), owner.get_host());
  world.run_for(1min);
  EXPECT_TRUE(is_success(world.run(take_over(1))));
}

TEST_F(TakeoverTest, RunningHostWhoseNameOnlyTheControllerResolvesIsNotTakenOver) {
  network.block_link(controller.get_host(), owner.get_host());
  network.withdraw_name(get_agent(1).get_host(), owner.get_host());
  world.run_for(2min);
  expect_refusal("answers through etcd");
}

TEST_F(TakeoverTest, RunningHostWhoseNameNobodyResolvesIsNotTakenOver) {
  network.withdraw_name(get_agent(1).get_host(), owner.get_host());
  network.withdraw_name(controller.get_host(), owner.get_host());
  Cluster::kill_node(controller);
  cluster.start_node(controller);
  world.run_for(2min);
  expect_refusal("does not find its host silent");
}

TEST_F(TakeoverTest, AnswerRestartsTheDuration) {
  network.isolate_host(owner.get_host());
  world.run_for(25s);
  network.heal_partitions();
  world.run_for(5s);
  network.isolate_host(owner.get_host());
  world.run_for(25s);
  expect_refusal("silent for only");
}

TEST_F(TakeoverTest, HostThatRefusesConnectionsIsNotTakenOver) {
  Cluster::kill_node(owner);
  world.run_for(2min);
  expect_refusal("does not find its host silent");
}

TEST_F(TakeoverTest, HostThatOnlyTheControllerCannotReachIsNotTakenOver) {
  network.block_link(controller.get_host(), owner.get_host());
  world.run_for(2min);
  expect_refusal("its host answers this one");
}

TEST_F(TakeoverTest, IsolatedControllerFindsNoHostSilent) {
  network.isolate_host(owner.get_host());
  for (size_t index = 0; index < 3; ++index) {
    network.block_link(controller.get_host(), get_server(index).get_host());
  }
  world.run_for(2min);
  expect_refusal("does not find its host silent");
}

TEST_F(TakeoverTest, OneOfTwoSimultaneousTakeoversWins) {
  network.isolate_host(owner.get_host());
  world.run_for(1min);
  std::array<std::optional<Result<AttachVolumeRequest::Reply>>, 2> replies;
  Condition replied;
  TaskScope tasks;
  tasks.spawn(store_result(take_over(1), replies[0], replied));
  tasks.spawn(store_result(take_over(2), replies[1], replied));
  world.run_for(30s);
  ASSERT_TRUE(replies[0] && replies[1]);
  EXPECT_NE(replies[0]->has_value(), replies[1]->has_value());
  EXPECT_EQ(volume.read_record().attachment->agent_name,
            get_agent(replies[0]->has_value() ? 1 : 2).get_name());
}

}  // namespace
}  // namespace firn::sim
