// Recoveries whose log tail takes longer to read than their timeouts.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// The disks need about 30 s to list the log tail, which holds the whole volume.
class SlowRecoveryTest : public testing::Test, protected Scenario {
 protected:
  static constexpr uint64_t kVolumeBytes = 24 * kMiB;

  explicit SlowRecoveryTest(const ClusterOptions& options = get_options())
      : Scenario(options, kVolumeBytes) {}

  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(3);
    options.volume.recovery_timeout = 15s;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(is_success(world.run(guest.sync_volume())));
    Cluster::cut_power(get_agent(0));
    set_disk_latency(500ms);
  }

  void set_disk_latency(Duration latency) {
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).disks[0]->get_conditions().latency = {latency, latency};
    }
  }

  void stall_disks(Duration duration) {
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).disks[0]->stall(duration);
    }
  }

  void verify_salvage() {
    // A salvage needs a failed attach, which ends the attachment and keeps its log tail.
    stall_disks(1h);
    ASSERT_FALSE(world.run(volume.attach_volume(get_agent(1), true)));
    stall_disks(0s);
    world.run_for(10s);

    const CreateVolumeRequest creation{.name = "copy", .size_bytes = kVolumeBytes};
    ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
    const SalvageVolumeRequest request{"volume", "copy"};
    const auto reply = world.run(cluster.call(get_agent(1), request, 30min));
    ASSERT_TRUE(is_success(reply));
    EXPECT_FALSE(reply->log_truncated);
    EXPECT_THAT(reply->missing_ranges, testing::IsEmpty());
  }
};

TEST_F(SlowRecoveryTest, AttachOutlastsTheTimeoutWhileTheListingProgresses) {
  const Duration start_time = cluster.get_report().get_time();
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  ASSERT_TRUE(is_success(successor));
  EXPECT_GT(to_seconds(cluster.get_report().get_time() - start_time), 15);
  set_disk_latency(100us);
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(SlowRecoveryTest, AttachFailsIfTheDisksHangDuringTheListing) {
  const auto stall_disks_later = [&]() -> Task<> {
    co_await get_server(0).process.sleep_for(10s);
    stall_disks(1h);
  };
  TaskScope tasks;
  tasks.spawn(stall_disks_later());
  const Duration start_time = cluster.get_report().get_time();
  EXPECT_TRUE(
      has_error_code(world.run(volume.attach_volume(get_agent(1), true)), ErrorCode::Unavailable));
  EXPECT_LT(to_seconds(cluster.get_report().get_time() - start_time), 40);
}

TEST_F(SlowRecoveryTest, SalvageKeepsTheWholeLogTail) {
  verify_salvage();
}

// With default extents, the first page of the listing takes over 10 s.
struct SlowListingTest : SlowRecoveryTest {
  SlowListingTest() : SlowRecoveryTest(get_listing_options()) {}

  static ClusterOptions get_listing_options() {
    ClusterOptions options = get_default_options(3);
    options.server.extent_blocks = 2048;
    return options;
  }
};

TEST_F(SlowListingTest, SalvageWaitsForMembersThatHaveAnsweredTheFence) {
  verify_salvage();
}

}  // namespace
}  // namespace firn::sim
