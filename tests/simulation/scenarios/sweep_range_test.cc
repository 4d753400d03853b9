// Sweeps whose page lists exceed the memory limit.
#include "format/map_page.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kPageCount = 2048;
constexpr uint32_t kSectorsPerPage = 16;

void send_to_all_pages(World& world, Guest& guest, nbd::Command command, uint32_t sector_count) {
  for (uint32_t index = 0; index < kPageCount; ++index) {
    guest.submit_request({command, index * kSectorsPerPage, sector_count});
    if (index % 64 == 63) {
      ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(20s))));
    }
  }
}

// The versions take about 3 MB, and every one of them refers to the data that the sweep moves.
TEST(SweepRangeTest, SnapshotsKeepTheirContentWhenPagesAreTranslatedInRanges) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.idle_delay = 500ms;
  options.volume.memory_budget = std::make_shared<MemoryBudget>(0);
  Scenario scenario(options);
  World& world = scenario.world;
  VolumeClient volume(scenario.cluster,
                      {.name = "thin", .size_bytes = kPageCount * kSectorsPerPage * kSectorBytes},
                      {.window_sectors = kSectorsPerPage, .stride_sectors = kPageSectors});
  Guest& guest = scenario.attach_new_volume(volume);
  std::deque<SnapshotClient> snapshots;
  for (int index = 0; index < 20; ++index) {
    if (index == 1) {
      send_to_all_pages(world, guest, nbd::Command::Trim, kSectorsPerPage - 2);
    }
    send_to_all_pages(world, guest, nbd::Command::Write, index == 0 ? kSectorsPerPage : 1);
    auto& snapshot = snapshots.emplace_back(scenario.cluster, volume, fmt::format("s{}", index));
    ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
    if (index % 9 == 1) {
      ASSERT_TRUE(is_success(world.run(snapshot.verify_content(scenario.get_agent(1)))));
    }
  }
  const uint64_t initial_bytes = world.run(guest.get_status())->stored_bytes;
  ASSERT_TRUE(is_success(world.run(snapshots.front().delete_snapshot())));
  world.run_for(1min);
  EXPECT_LT(world.run(guest.get_status())->stored_bytes, initial_bytes - (8 * kMiB));
  for (const size_t index : {1, 10, 19}) {
    EXPECT_TRUE(is_success(world.run(snapshots[index].verify_content(scenario.get_agent(1)))));
  }
}

// Each directory has two sections. The later snapshots differ in the first, the last, or neither.
TEST(SweepRangeTest, SnapshotsThatShareDirectorySectionsOutliveEachOther) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.idle_delay = 500ms;
  Scenario scenario(options);
  World& world = scenario.world;
  VolumeClient volume(scenario.cluster,
                      {.name = "thin", .size_bytes = kPageCount * kSectorsPerPage * kSectorBytes},
                      {.window_sectors = kSectorsPerPage, .stride_sectors = kPageSectors});
  Guest& guest = scenario.attach_new_volume(volume);
  std::deque<SnapshotClient> snapshots;
  for (uint32_t index = 0; index < 24; ++index) {
    if (index == 1) {
      send_to_all_pages(world, guest, nbd::Command::Trim, kSectorsPerPage - 2);
    } else if (index < 4) {
      send_to_all_pages(world, guest, nbd::Command::Write, index == 0 ? kSectorsPerPage : 1);
    } else if (index % 3 != 0) {
      guest.submit_request(
          {nbd::Command::Write, (index % 3 - 1) * (guest.get_sector_count() - 4), 1});
      ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
    }
    auto& snapshot = snapshots.emplace_back(scenario.cluster, volume, fmt::format("s{}", index));
    ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
    if (index >= 20) {
      ASSERT_TRUE(is_success(world.run(snapshot.verify_content(scenario.get_agent(1)))));
    }
  }
  const uint64_t initial_bytes = world.run(guest.get_status())->stored_bytes;
  ASSERT_TRUE(is_success(world.run(snapshots.front().delete_snapshot())));
  world.run_for(1min);
  EXPECT_LT(world.run(guest.get_status())->stored_bytes, initial_bytes - (8 * kMiB));
  for (size_t index = 1; index < snapshots.size(); ++index) {
    if (index >= 20) {
      world.run_for(10s);
      EXPECT_TRUE(is_success(world.run(snapshots[index].verify_content(scenario.get_agent(1)))));
    }
    ASSERT_TRUE(is_success(world.run(snapshots[index].delete_snapshot())));
  }
}

}  // namespace
}  // namespace firn::sim
