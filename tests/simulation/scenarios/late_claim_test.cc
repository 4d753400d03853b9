// An attach whose write to the metadata store takes effect after the attach has failed.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

TEST(LateClaimTest, FailedAttachLeavesNoAttachmentThatNoAgentServes) {
  Scenario scenario(ClusterOptions{}, kMiB);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  world.run_for(5s);
  MetadataService& metadata = world.get_metadata_service();
  metadata.get_conditions().late_apply_delay = {5s, 5s};
  for (int count = 0; count < 3; ++count) {
    metadata.inject_unknown_outcome(UnknownOutcome::AppliedLate);
  }
  ASSERT_FALSE(world.run(scenario.volume.attach_volume(scenario.get_agent(1), false)));
  world.run_for(20s);
  EXPECT_FALSE(scenario.volume.read_record().is_attached());
  EXPECT_TRUE(is_success(world.run(scenario.volume.attach_volume(scenario.get_agent(0), false))));
}

}  // namespace
}  // namespace firn::sim
