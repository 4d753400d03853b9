// How long a successor waits for the lease of the previous writer.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr size_t kServerCount = 4;

class LeaseWaitTest : public testing::Test, protected Scenario {
 protected:
  LeaseWaitTest() : Scenario(get_default_options(kServerCount)) {
    world.run_for(5s);
    renewal_time = world.get_elapsed_time();
    guest.submit_request({nbd::Command::Write, 0, 64});
    EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
    EXPECT_TRUE(is_success(world.run(guest.sync_volume())));
    guest.allow_end();
  }

  // Returns the time from the owner's last renewal until the successor serves.
  Duration force_attach() {
    const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
    const Duration elapsed_time = world.get_elapsed_time() - renewal_time;
    EXPECT_TRUE(is_success(successor));
    EXPECT_TRUE(successor && verify_and_sync(**successor));
    return elapsed_time;
  }

  void expect_attach_at_lease_expiry(Duration elapsed_time_max) {
    const Duration elapsed_time = force_attach();
    EXPECT_GE(to_seconds(elapsed_time), to_seconds(kLeaseDuration + kLeaseMargin));
    EXPECT_LT(to_seconds(elapsed_time), to_seconds(elapsed_time_max));
  }

  Node& owner = get_agent(0);
  Duration renewal_time{};
};

TEST_F(LeaseWaitTest, OverlapsTheWaitForASilentOwner) {
  Cluster::cut_power(owner);
  expect_attach_at_lease_expiry(2600ms);
}

TEST_F(LeaseWaitTest, OverlapsTheWaitForAnOwnerThatRefusesConnections) {
  Cluster::kill_node(owner);
  expect_attach_at_lease_expiry(2600ms);
}

TEST_F(LeaseWaitTest, IsOmittedAfterALongSilenceOfTheOwner) {
  Cluster::cut_power(owner);
  world.run_for(10s);
  EXPECT_LT(to_seconds(force_attach()), 11.2);
}

TEST_F(LeaseWaitTest, ClockJumpOfTheSuccessorDoesNotShortenIt) {
  Cluster::cut_power(owner);
  world.schedule(1500ms, [this] { Cluster::advance_clock(get_agent(1), 3s); });
  expect_attach_at_lease_expiry(2600ms);
}

TEST_F(LeaseWaitTest, ClockJumpsOfAllServersDoNotShortenIt) {
  Cluster::cut_power(owner);
  world.schedule(500ms, [this] {
    for (size_t index = 0; index < kServerCount; ++index) {
      Cluster::advance_clock(get_server(index), 3s);
    }
  });
  expect_attach_at_lease_expiry(2600ms);
}

TEST_F(LeaseWaitTest, RestartsOfAllServersDoNotShortenIt) {
  Cluster::cut_power(owner);
  for (size_t index = 0; index < kServerCount; ++index) {
    Cluster::kill_node(get_server(index));
    cluster.start_node(get_server(index));
  }
  expect_attach_at_lease_expiry(3500ms);
}

// The owner is fenced with a lease that is at most 1 s old.
TEST_F(LeaseWaitTest, CoversAnOwnerThatStillReachesTheDisks) {
  world.get_network().block_link(get_agent(1).get_host(), owner.get_host());
  world.run_for(10s);
  EXPECT_GE(to_seconds(force_attach()), 10 + to_seconds(kLeaseDuration + kLeaseMargin));
}

}  // namespace
}  // namespace firn::sim
