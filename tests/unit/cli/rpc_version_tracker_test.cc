#include "cli/daemon/rpc_version_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/operations/rpc_upgrade.h"
#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "simulation/sim/world.h"

namespace firn {
namespace {

class RpcVersionTrackerTest : public testing::Test {
 protected:
  struct Daemon {
    Daemon(sim::Process& process, const DaemonName& name)
        : tracker(process, process.get_metadata_store(), policy, name) {}

    RpcVersionPolicy policy;
    RpcVersionTracker tracker;
  };

  void set_agent_record(const std::string& name, bool exists) {
    const std::string key = get_record_key<AgentRecord>(name);
    const std::string record = encode_record(AgentRecord{name, {name + ":7000"}});
    ASSERT_TRUE(metadata.compare_and_swap(key, metadata.get_value(key).revision,
                                          exists ? std::optional(record) : std::nullopt));
  }

  std::unique_ptr<Daemon> start_daemon(const std::string& role, const std::string& name) {
    auto daemon = std::make_unique<Daemon>(process, DaemonName{role, name});
    world.run(wait_for_version_policy(process, daemon->policy));
    if (role == "agent") {
      set_agent_record(name, true);
    }
    daemon->tracker.report_started();
    world.run_for(100ms);
    return daemon;
  }

  sim::World world;
  sim::Process& process = world.add_process("host");
  sim::MetadataService& metadata = world.get_metadata_service();
};

TEST_F(RpcVersionTrackerTest, NewClusterNeverAcceptsVersion1) {
  for (const char* name : {"first", "second"}) {
    const Daemon daemon(process, {"agent", name});
    world.run(wait_for_version_policy(process, daemon.policy));
    EXPECT_EQ(daemon.policy.get_version_min(), 2);
    set_agent_record(name, true);
  }
}

TEST_F(RpcVersionTrackerTest, LastUpgradedDaemonFinishesTheUpgrade) {
  set_agent_record("first", true);
  set_agent_record("second", true);
  const auto first = start_daemon("agent", "first");
  world.run_for(100s);
  EXPECT_EQ(first->policy.get_version_min(), 1);
  EXPECT_THAT(world.run(list_daemons_to_upgrade(process.get_metadata_store())).value(),
              testing::ElementsAre("agent second"));
  const auto second = start_daemon("agent", "second");
  EXPECT_EQ(first->policy.get_version_min(), 2);
  EXPECT_EQ(second->policy.get_version_min(), 2);
  EXPECT_EQ(metadata.list_values("rpc/").entries.size(), 1);
}

TEST_F(RpcVersionTrackerTest, ControllerOnAnEmptyStoreKeepsTheUpgradeUnfinished) {
  set_agent_record("old", true);
  const auto controller = start_daemon("controller", "controller0");
  metadata.erase_values();
  world.run_for(100s);
  EXPECT_EQ(controller->policy.get_version_min(), 1);
  ASSERT_TRUE(world.run(set_rebuild_incomplete(process.get_metadata_store(), false)));
  world.run_for(100s);
  EXPECT_EQ(controller->policy.get_version_min(), 2);
}

TEST_F(RpcVersionTrackerTest, AttachmentOfAnUnregisteredAgentKeepsTheUpgradeUnfinished) {
  const VolumeRecord volume{.name = "volume", .attachment = AttachmentRecord{1, "old"}};
  ASSERT_TRUE(metadata.compare_and_swap(get_record_key<VolumeRecord>(volume.name), 0,
                                        encode_record(volume)));
  const auto controller = start_daemon("controller", "controller0");
  EXPECT_EQ(controller->policy.get_version_min(), 1);
  EXPECT_EQ(start_daemon("agent", "old")->policy.get_version_min(), 2);
}

TEST_F(RpcVersionTrackerTest, DaemonThatReturnsToThePreviousReleaseKeepsTheUpgradeUnfinished) {
  set_agent_record("first", true);
  set_agent_record("second", true);
  world.run(start_daemon("agent", "first")->tracker.report_stopped());
  EXPECT_EQ(start_daemon("agent", "second")->policy.get_version_min(), 1);
}

TEST_F(RpcVersionTrackerTest, ControllerFinishesWhenTheLastOldDaemonIsUnregistered) {
  set_agent_record("retired", true);
  const auto controller = start_daemon("controller", "controller");
  EXPECT_EQ(controller->policy.get_version_min(), 1);
  set_agent_record("retired", false);
  world.run_for(40s);
  EXPECT_EQ(controller->policy.get_version_min(), 2);
}

TEST_F(RpcVersionTrackerTest, RunningDaemonRestoresALostMinimum) {
  const auto daemon = start_daemon("agent", "first");
  metadata.erase_values();
  set_agent_record("second", true);
  world.run_for(40s);
  EXPECT_EQ(daemon->policy.get_version_min(), 2);
  EXPECT_TRUE(metadata.get_value(kRpcVersionMinKey).value);
}

TEST_F(RpcVersionTrackerTest, UnavailableStoreDelaysOnlyTheDecision) {
  set_agent_record("old", true);
  metadata.set_available(false);
  const auto daemon = start_daemon("agent", "first");
  EXPECT_EQ(daemon->policy.get_version_min(), 0);
  metadata.set_available(true);
  world.run_for(5s);
  EXPECT_EQ(daemon->policy.get_version_min(), 1);
}

}  // namespace
}  // namespace firn
