// The topology, limits and workload of one seed.
#pragma once

#include "simulation/cluster/workload.h"

namespace firn::sim {

struct RandomOptions {
  ClusterOptions cluster;
  std::vector<CreateVolumeRequest> volumes;
  WorkloadOptions workload;
  NetworkConditions network;
  Duration fault_duration{};
  bool has_snapshots = false;
};

// Returns the stored bytes per payload byte of a full record, rounded down: 4 for a payload of
// 1 KiB, and 2 for 4 KiB, which exceeds the data of one block.
uint64_t get_padding_factor(const VolumeOptions& options);
// Sizes are small, so that a run of seconds reaches every limit.
RandomOptions draw_options(World& world);
// Also enlarges the disks, because only the filler volume may fill the cluster.
void enable_snapshots(RandomOptions& options);
std::string format_options(const RandomOptions& options);

}  // namespace firn::sim
