// An agent restarts at each moment of an attach, a detach and a migration.
#include "simulation/cluster/migration.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// A volume with one saved epoch, and an unflushed write after it.
struct WrittenVolume : Scenario {
  WrittenVolume() : Scenario(get_default_options(3), kMiB) {
    guest.submit_request({nbd::Command::Write, 0, 64});
    EXPECT_TRUE(verify_and_sync(guest));
    guest.submit_request({nbd::Command::Write, 64, 64});
    EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  }

  // Returns whether `step` had finished before the restart.
  template <typename T>
  bool restart_during(Task<Result<T>> step, Duration delay, Node& agent) {
    std::optional<Result<T>> result;
    Condition finished;
    TaskScope scope;
    scope.spawn(store_result(std::move(step), result, finished));
    world.run_for(delay);
    const bool has_finished = result.has_value();
    Cluster::kill_node(agent);
    cluster.start_node(agent);
    world.run_for(10s);
    return has_finished;
  }

  std::optional<uint64_t> find_saved_epoch() {
    return volume.read_record().find_saved_epoch(guest.get_history().get_id());
  }
};

TEST(InterruptedStepTest, AttachReportsTheRecoveredEpoch) {
  bool has_finished = false;
  // Nothing happens while the silent owner is asked, and during the lease wait.
  const auto get_next_delay = [](Duration delay) {
    const bool is_idle = (delay >= 20ms && delay < 1s) || (delay >= 1100ms && delay < 3200ms);
    return delay + (is_idle ? 100ms : 4ms);
  };
  for (Duration delay = 0ms; !has_finished; delay = get_next_delay(delay)) {
    SCOPED_TRACE(fmt::format("delay={}us", delay / 1us));
    WrittenVolume test;
    Node& agent = test.get_agent(1);
    Cluster::cut_power(test.get_agent(0));
    const AttachVolumeRequest request{.name = "volume", .force = true};
    has_finished = test.restart_during(test.cluster.call(agent, request), delay, agent);
    const auto reply = test.world.run(test.cluster.call(agent, request));
    ASSERT_TRUE(is_success(reply));
    EXPECT_EQ(reply->recovered_attachment_id, test.guest.get_history().get_id());
    EXPECT_EQ(reply->recovered_epoch, 1);
    EXPECT_EQ(test.find_saved_epoch(), 1);
    EXPECT_TRUE(
        test.verify_and_sync(*test.world.run(test.volume.attach_volume(agent, false)).value()));
  }
}

TEST(InterruptedStepTest, DetachSavesEveryWrite) {
  bool has_finished = false;
  for (Duration delay = 0ms; !has_finished; delay += 2ms) {
    SCOPED_TRACE(fmt::format("delay={}us", delay / 1us));
    WrittenVolume test;
    has_finished = test.restart_during(test.volume.detach_volume(), delay, test.get_agent(0));
    if (test.volume.read_record().is_attached()) {
      ASSERT_TRUE(is_success(test.world.run(test.volume.detach_volume())));
    }
    EXPECT_EQ(test.find_saved_epoch(), 1);
    Guest& successor = *test.world.run(test.volume.attach_volume(test.get_agent(1), false)).value();
    ASSERT_TRUE(test.verify_and_sync(successor));
    EXPECT_EQ(successor.get_history().get_base_image(),
              test.guest.get_history().get_applied_image());
  }
}

TEST(InterruptedStepTest, MigrationCompletes) {
  for (const size_t agent_index : {0, 1}) {
    bool has_finished = false;
    for (Duration delay = 0ms; !has_finished; delay += 4ms) {
      SCOPED_TRACE(fmt::format("agent_index={} delay={}us", agent_index, delay / 1us));
      WrittenVolume test;
      Migration migration(test.cluster, test.volume, test.guest, test.get_agent(1));
      ASSERT_TRUE(is_success(test.world.run(migration.open_destination())));
      Guest& successor = *test.world.run(migration.switch_over()).value();
      ASSERT_TRUE(is_success(test.world.run(successor.wait_until_idle(1s))));
      successor.submit_request({nbd::Command::Write, 8, 8});
      has_finished =
          test.restart_during(successor.wait_until_idle(5s), delay, test.get_agent(agent_index));
      successor.submit_request({nbd::Command::Write, 16, 8});
      ASSERT_TRUE(test.verify_and_sync(successor));
      migration.finish();
      EXPECT_EQ(test.volume.get_guest(), &successor);
    }
  }
}

}  // namespace
}  // namespace firn::sim
