// Volumes that start to write at once to disks that are slow but working, until their hosts lose
// power. Reports a violation if acknowledged, undurable writes exceed the age or the byte limit.
#pragma once

#include "simulation/cluster/volume_client.h"

namespace firn::sim {

struct SlowDiskOptions {
  size_t server_count = 3;
  size_t disks_per_server = 1;
  size_t agent_count = 1;  // That write. One more recovers the volumes.
  size_t volume_count = 1;
  ReplicationMode replication = ReplicationMode::Auto;
  DiskConditions disk;
  // From the onset of `disk`, which follows the attaches, until the writes start.
  Duration idle_duration{};
  Duration start_interval{};  // Between two volumes.
  Duration load_duration = 4s;
  size_t queue_depth = 32;
  uint32_t write_sectors = 64;
  Duration write_interval{};      // The least time between two writes of a volume.
  uint32_t zero_write_count = 0;  // Writes of zeros after each write of data.
  uint64_t undurable_bytes_max = VolumeOptions().undurable_bytes_max;
  Duration lag_max = kUndurableAgeMax;
};

std::string format_options(const SlowDiskOptions& options);

// Has the production limits of a volume, except for `undurable_bytes_max`.
class SlowDiskRun {
 public:
  SlowDiskRun(World& world, const SlowDiskOptions& options);

  Report& get_report() { return cluster_.get_report(); }
  // Fails if a volume cannot be attached, does not write, or is not recovered.
  Task<Result<void>> run();

 private:
  void set_disk_conditions(const DiskConditions& conditions);
  Task<> submit_writes(Guest& guest);
  Task<Result<void>> check_lags();

  SlowDiskOptions options_;
  Cluster cluster_;
  std::deque<VolumeClient> volumes_;
};

}  // namespace firn::sim
