// Small disks that a test can fill, and a workload for them.
#pragma once

#include <cstdlib>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {

inline constexpr uint32_t kWriteSectors = 32;
inline constexpr uint64_t kDiskBytes = 30 * kMiB;

inline int get_space_seed_count() {
  const char* text = std::getenv("FIRN_SPACE_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 6;
}

inline ClusterOptions get_full_cluster_options(size_t server_count) {
  ClusterOptions options = Scenario::get_default_options(server_count);
  options.disk_bytes = kDiskBytes;
  options.server.extent_blocks = 32;
  options.volume.undurable_bytes_max = kMiB;
  options.volume.space_slack_bytes = kMiB;
  options.volume.checkpoint_bytes_min = 512 * kKiB;
  return options;
}

// Returns `percent` of a third of the disks' slots, divided among `volume_count` volumes.
inline uint64_t get_volume_bytes(size_t server_count, uint64_t percent, uint64_t volume_count,
                                 uint64_t disk_bytes = kDiskBytes) {
  // The journal of a disk this small takes 1.7 MiB.
  const uint64_t usable_bytes = server_count * (disk_bytes - (7 * kMiB / 4)) / 3;
  return usable_bytes * percent / 100 / volume_count / (16 * kKiB) * (16 * kKiB);
}

// Fails if any write takes longer than `timeout`.
inline testing::AssertionResult overwrite_randomly(World& world, Guest& guest, uint64_t size_bytes,
                                                   Duration timeout) {
  const uint32_t block_count = guest.get_sector_count() / kWriteSectors;
  for (uint64_t count = 1; count <= size_bytes / (kWriteSectors * kSectorBytes); ++count) {
    const auto index = static_cast<uint32_t>(world.draw_integer(0, block_count - 1));
    guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    if (!world.run(guest.wait_until_idle(timeout))) {
      return testing::AssertionFailure() << "write " << count << " waits for "
                                         << world.run(guest.get_status())->backpressure_reason;
    }
  }
  return testing::AssertionSuccess();
}

inline ClusterHealth get_health(Scenario& scenario) {
  return scenario.world.run(scenario.cluster.get_health()).value();
}

}  // namespace firn::sim
