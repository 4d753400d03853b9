// Creates, restarts and stops a development cluster.
#pragma once

#include <optional>
#include <vector>

#include "dev/dev_layout.h"

namespace firn {

// An empty member keeps the value of an existing cluster, or selects the default for a new one.
struct DevUpOptions {
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> disks_per_server;
  std::optional<uint64_t> disk_bytes;
  std::optional<uint32_t> agent_count;
  std::optional<bool> faults_enabled;
  std::vector<ConfigOverride> settings;
};

// Creates the cluster if `directory` has none, resumes paused processes and starts those that are
// down. Returns when they are ready.
Result<DevLayout> start_dev_cluster(const Path& directory, const DevUpOptions& options);

// Kills the process if it runs, starts it and returns when it is ready.
Result<void> restart_dev_process(DevLayout& layout, const std::string& name);

// Detaches the volumes that can be saved in time, and stops all processes. The write buffers of the
// other volumes move into the cluster's directory, and the next start resumes them.
Result<void> stop_dev_cluster(const DevLayout& layout);

}  // namespace firn
