// The limits that a controller sends for a project's quota.
#include "metadata/record_store.h"
#include "rpc/quota_messages.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

TEST(ChargeLimitTest, AppliesOnlyWhileTheRecordHasAProject) {
  Scenario scenario(Scenario::get_default_options(3));
  Cluster::kill_node(scenario.cluster.get_node(Role::Controller, 0));
  const LimitChargeRequest request{"volume", scenario.volume.read_record().attachment->id, kMiB};
  const auto send_limit = [&] {
    return scenario.world.run(scenario.cluster.call(scenario.get_agent(0), request, 1s))
        .value()
        .charged_bytes_max;
  };
  EXPECT_EQ(send_limit(), kUnlimitedCharge);

  const auto join_project = [](VolumeRecord& record) {
    record.set_project({"acme", 1});
    return Result<void>();
  };
  MetadataStore& metadata = scenario.cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(scenario.world.run(update_volume(metadata, "volume", join_project))));
  EXPECT_EQ(send_limit(), kMiB);
}

}  // namespace
}  // namespace firn::sim
