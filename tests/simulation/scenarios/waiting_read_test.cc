// Reads that wait because no member of their column answers.
#include "metadata/record_store.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class WaitingReadTest : public testing::Test {
 protected:
  static constexpr uint32_t kReadCount = 100;

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(scenario.verify_and_sync(guest));
    world.run_for(60s);
  }

  void stall_disks_and_submit_reads(Duration stall_duration) {
    for (size_t index = 0; index < 4; ++index) {
      scenario.get_server(index).disks[0]->stall(stall_duration);
    }
    for (uint32_t index = 0; index < kReadCount; ++index) {
      guest.submit_request({nbd::Command::Read, index * 64, 8});
      world.run_for(1ms);
    }
    EXPECT_EQ(guest.get_pending_count(), kReadCount);
  }

  Scenario scenario{Scenario::get_default_options(4)};
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  MetadataService& metadata = world.get_metadata_service();
};

TEST_F(WaitingReadTest, ReadsShareTheirMembershipRefreshes) {
  const std::string key = get_record_key<VolumeRecord>(scenario.volume.read_record().name);
  const size_t previous_count = metadata.get_read_count(key);
  stall_disks_and_submit_reads(7s);
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(10s))));
  const size_t refresh_count = metadata.get_read_count(key) - previous_count;
  EXPECT_GE(refresh_count, 3U);
  EXPECT_LE(refresh_count, kReadCount / 4);
}

TEST_F(WaitingReadTest, AnsweredReadDoesNotWaitForTheMetadataStore) {
  metadata.set_available(false);
  stall_disks_and_submit_reads(2500ms);
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(10s))));
  EXPECT_LT(to_seconds(guest.take_latency_max()), 2.7);
}

}  // namespace
}  // namespace firn::sim
