// Measures for how long the host of each agent has been silent, for takeovers of its volumes.
// A new leader starts all measurements again.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/disk_monitor.h"
#include "rpc/admin_messages.h"

namespace firn {

class HostMonitor {
 public:
  HostMonitor(ClusterContext& context, const DiskMonitor& disks);

  std::vector<ControllerProgress::SilentHost> list_silent_hosts() const;

 private:
  struct Host {
    std::string address;
    // The starts of the first and the latest probe of an uninterrupted series of silent ones.
    std::optional<TimePoint> first_silent_time;
    TimePoint last_silent_time;
    TaskScope probes;
  };

  Task<> follow_agents();
  Task<> run_probes(Host& host);

  ClusterContext& context_;
  const DiskMonitor& disks_;
  RecordCache<AgentRecord> agents_{context_.runtime, context_.metadata};
  std::map<std::string, Host> hosts_;  // By the name of the agent.
  TaskScope tasks_;
};

}  // namespace firn
