// The space that an idle volume keeps: padding in the cleaner's records, and open extents.
#include "format/block.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kColumnCount = 4;

struct IdleScenario : Scenario {
  IdleScenario(uint32_t extent_blocks, uint64_t size_bytes, bool keeps_garbage_slot)
      : Scenario(get_options(extent_blocks, keeps_garbage_slot), size_bytes) {}

  static ClusterOptions get_options(uint32_t extent_blocks, bool keeps_garbage_slot) {
    ClusterOptions options = get_default_options(kColumnCount);
    options.server.extent_blocks = extent_blocks;
    options.volume.cleaning = CleaningMode::Server;
    options.volume.idle_delay = 100ms;
    options.volume.keeps_idle_garbage_slot = keeps_garbage_slot;
    return options;
  }

  // Leaves `live_sectors` of a write of `written_sectors`, and lets the cleaner move them.
  void write_sparse_record(uint32_t first_sector, uint32_t written_sectors, uint32_t live_sectors) {
    guest.submit_request({nbd::Command::Write, first_sector, written_sectors});
    ASSERT_TRUE(verify_and_sync(guest));
    guest.submit_request(
        {nbd::Command::Trim, first_sector + live_sectors, written_sectors - live_sectors});
    world.run_for(1s);
  }

  // Also expects that the cleaner has stopped.
  VolumeStatus get_idle_status() {
    world.run_for(30s);
    const VolumeStatus status = world.run(guest.get_status()).value();
    world.run_for(30s);
    EXPECT_EQ(world.run(guest.get_status()).value().cleaned_bytes, status.cleaned_bytes);
    return status;
  }

  Result<void> audit_space(const VolumeStatus& status) {
    const uint64_t bytes_max = get_idle_bytes_max(cluster.get_options(), status, kColumnCount);
    return world.run(audit_disk_space(cluster, bytes_max));
  }
};

// The parameter is `keeps_idle_garbage_slot`. Without it, each write is cleaned in its own pass.
class IdlePaddingTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(GarbageSlot, IdlePaddingTest, testing::Bool());

// Each pass writes a record of one sector, which occupies a block.
TEST_P(IdlePaddingTest, ReclaimsThePaddingOfSmallCleaningPasses) {
  constexpr uint32_t kPassCount = 128;
  IdleScenario scenario(4, kMiB, GetParam());
  for (uint32_t index = 0; index < kPassCount; ++index) {
    scenario.write_sparse_record(index * 8, 7, 1);
  }
  const VolumeStatus status = scenario.get_idle_status();
  EXPECT_EQ(status.live_bytes, kPassCount * kSectorBytes);
  EXPECT_TRUE(is_success(scenario.audit_space(status)));
  EXPECT_TRUE(scenario.verify_recovery());
}

// A block holds less than 4 KiB of data, so each compacted write of that size occupies two.
TEST_P(IdlePaddingTest, ReclaimsThePaddingOfCompactedVictims) {
  constexpr uint32_t kVictimCount = 256;
  IdleScenario scenario(16, 2 * kMiB, GetParam());
  for (uint32_t index = 0; index < kVictimCount; ++index) {
    scenario.write_sparse_record(index * 8, 32, 8);
  }
  const VolumeStatus status = scenario.get_idle_status();
  EXPECT_GE(status.compacted_bytes, status.live_bytes);
  EXPECT_LT(status.stored_bytes, status.live_bytes * 7 / 5);
  EXPECT_TRUE(scenario.verify_recovery());
}

// Log, map, relocation and compaction each keep an extent open on a column.
TEST(IdleSpaceTest, FourOpenExtentsPerColumnTakeLessThanThreeSlots) {
  IdleScenario scenario(512, kMiB, false);
  uint32_t sector = 0;
  for (; sector < 3 * kColumnCount; ++sector) {
    scenario.write_sparse_record(sector, 2, 1);
  }
  for (uint32_t index = 0; index < 3 * kColumnCount; ++index, sector += 8) {
    scenario.write_sparse_record(sector, 32, 8);
  }
  for (uint32_t index = 0; index < 3 * kColumnCount; ++index, sector += 63) {
    scenario.guest.submit_request({nbd::Command::Write, sector, 63});
    scenario.world.run_for(1s);
  }
  VolumeStatus status = scenario.get_idle_status();
  EXPECT_GT(std::exchange(status.compacted_bytes, 0), 0);
  EXPECT_TRUE(is_success(scenario.audit_space(status)));
}

}  // namespace
}  // namespace firn::sim
