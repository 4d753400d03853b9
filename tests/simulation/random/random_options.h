// The topology, limits and workload of one seed.
#pragma once

#include "simulation/cluster/workload.h"

namespace firn::sim {

struct RandomOptions {
  ClusterOptions cluster;
  std::vector<CreateVolumeRequest> volumes;
  std::vector<SectorLayout> layouts;  // Of `volumes`.
  uint32_t first_record_counter = 0;  // The generation and membership version of a new volume.
  uint64_t threshold_seed = 0;        // See Threshold. 0 selects the production values.
  WorkloadOptions workload;
  NetworkConditions network;
  Duration fault_duration{};
  bool has_snapshots = false;
};

template <typename T>
T draw_choice(World& world, std::initializer_list<T> choices) {
  return choices.begin()[world.draw_integer(0, choices.size() - 1)];
}

// Sizes are small, so that a run of seconds reaches every limit.
RandomOptions draw_options(World& world, bool has_default_extents);
// Also enlarges the disks, because only the filler volume may fill the cluster.
void enable_snapshots(RandomOptions& options);
std::string format_options(const RandomOptions& options);

}  // namespace firn::sim
