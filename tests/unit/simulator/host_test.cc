#include <gtest/gtest.h>

#include "simulation/sim/world.h"

namespace firn::sim {
namespace {

Task<> sleep_for(Clock& clock, Duration duration) {
  co_await clock.sleep_for(duration);
}

TEST(SimulatedHostTest, TimersFollowHostClock) {
  World world;
  Process& process = world.add_process("host");
  process.get_host().set_clock_rate(1.05);
  world.schedule(1s, [&] { process.get_host().advance_clock(10500ms); });
  world.run(sleep_for(process, 21s));
  EXPECT_NEAR(to_seconds(world.get_elapsed_time()), 10, 0.001);
}

TEST(SimulatedHostTest, SharedMemorySurvivesKillButNotPowerLoss) {
  World world;
  Process& process = world.add_process("host");
  process.get_host().get_shared_memory().set_capacity(4096);
  SharedMemory& memory = *process.create_object<std::unique_ptr<SharedMemory>>(
      *process.open_shared_memory("/shm/buffer", kGiB));
  ASSERT_TRUE(memory.allocate(0, 4096));
  EXPECT_TRUE(has_error_code(memory.allocate(4096, 4096), ErrorCode::NoSpace));
  memory.get_bytes()[5] = 9;
  EXPECT_TRUE(has_error_code(process.open_shared_memory("/shm/buffer", 0), ErrorCode::Conflict));
  process.kill();
  EXPECT_EQ((*process.open_shared_memory("/shm/buffer", 0))->get_bytes()[5], 9);
  const uint64_t boot_id = process.get_boot_id();
  process.get_host().lose_power();
  EXPECT_TRUE(process.list_shared_memory("/shm").value().empty());
  EXPECT_NE(process.get_boot_id(), boot_id);
}

TEST(SimulatedMetadataTest, WatchReturnsChangesUntilCompaction) {
  World world;
  MetadataService& service = world.get_metadata_service();
  MetadataStore& store = world.add_process("host").get_metadata_store();
  const Revision initial_revision = service.get_revision();
  world.schedule(1s, [&] { ASSERT_TRUE(service.compare_and_swap("a/1", 0, "value")); });
  EXPECT_EQ(world.run(store.wait_for_changes("a/", initial_revision))->entries.size(), 1);
  EXPECT_LT(world.get_elapsed_time(), 2s);
  service.compact();
  EXPECT_TRUE(has_error_code(world.run(store.wait_for_changes("a/", initial_revision)),
                             ErrorCode::Compacted));
  service.set_available(false);
  EXPECT_TRUE(has_error_code(world.run(store.get("a/1")), ErrorCode::Unavailable));
}

TEST(SimulatedMetadataTest, UnknownOutcomeMayApplyLate) {
  World world;
  MetadataService& service = world.get_metadata_service();
  MetadataStore& store = world.add_process("host").get_metadata_store();
  service.inject_unknown_outcome(UnknownOutcome::AppliedLate);
  EXPECT_TRUE(has_error_code(world.run(store.compare_and_swap("a", 0, "x")), ErrorCode::Timeout));
  EXPECT_FALSE(service.get_value("a").value);
  world.run_for(10s);
  EXPECT_EQ(service.get_value("a").value, "x");
}

}  // namespace
}  // namespace firn::sim
