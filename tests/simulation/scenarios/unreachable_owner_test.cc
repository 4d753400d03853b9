// A forced attach whose agent cannot reach an owner that still reaches the disks.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class UnreachableOwnerTest : public testing::Test, protected Scenario {
 protected:
  UnreachableOwnerTest() : Scenario(get_default_options(4)) {
    world.get_network().block_link(get_agent(1).get_host(), owner.get_host());
    guest.allow_end();
    writer.spawn(submit_writes());
    world.run_for(1s);
  }

  Task<> submit_writes() {
    for (uint32_t index = 0;; ++index) {
      if (guest.is_ready() && guest.get_pending_count() == 0) {
        guest.submit_request({nbd::Command::Write, index % 1024 * 8, 8, true});
      }
      co_await cluster.get_client().sleep_for(1ms);
    }
  }

  // The history reports every acknowledged write that the successor lacks.
  void expect_attach_without_loss(Duration duration_max) {
    const Duration start_time = world.get_elapsed_time();
    const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
    ASSERT_TRUE(is_success(successor));
    EXPECT_LT(to_seconds(world.get_elapsed_time() - start_time), to_seconds(duration_max));
    EXPECT_TRUE(verify_and_sync(**successor));
    guest.get_history().record_clean_end();
  }

  Node& owner = get_agent(0);
  TaskScope writer;
};

TEST_F(UnreachableOwnerTest, LosesNoAcknowledgedWrite) {
  expect_attach_without_loss(4s);
}

TEST_F(UnreachableOwnerTest, LosesNoWriteWithoutAServer) {
  Cluster::cut_power(get_server(0));
  world.run_for(1s);
  expect_attach_without_loss(5s);
}

TEST_F(UnreachableOwnerTest, WaitsThroughAStallOfTheDisks) {
  world.schedule(900ms, [this] {
    for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
      get_server(index).disks[0]->stall(3s);
    }
  });
  expect_attach_without_loss(8s);
}

TEST_F(UnreachableOwnerTest, WaitsForAnOwnerThatRestarts) {
  world.schedule(900ms, [this] { Cluster::kill_node(owner); });
  world.schedule(1900ms, [this] { cluster.start_node(owner); });
  expect_attach_without_loss(6s);
}

TEST_F(UnreachableOwnerTest, AcknowledgesEarlyAgainAfterAnAbandonedAttach) {
  writer.cancel();
  world.schedule(1010ms, [this] { Cluster::kill_node(get_agent(1)); });
  const AttachVolumeRequest request{.name = "volume", .force = true};
  ASSERT_FALSE(world.run(cluster.call(get_agent(1), request, 2s)));
  const auto count_late_writes = [this] {
    guest.submit_request({nbd::Command::Write, 0, 8});
    EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
    const VolumeStatus status = world.run(guest.get_status()).value();
    return std::ranges::find(status.late_operation_counts, "forced_attach",
                             &LateOperationCount::reason)
        ->operation_count;
  };
  world.run_for(2s);
  EXPECT_EQ(count_late_writes(), 1);
  world.run_for(2min);
  EXPECT_EQ(count_late_writes(), 1);
}

}  // namespace
}  // namespace firn::sim
