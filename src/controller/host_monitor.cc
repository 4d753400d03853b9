#include "controller/host_monitor.h"

#include "client/host_probe.h"

namespace firn {
namespace {

constexpr Duration kProbeInterval = 1s;
// Each probe of a hung agent takes an entry of its listen queue, and a full queue is silent.
constexpr Duration kHungAgentProbeInterval = 10s;
// A longer gap between two probes shows a pause of the controller.
constexpr Duration kProbeGapMax = 5s;

}  // namespace

HostMonitor::HostMonitor(ClusterContext& context, const DiskMonitor& disks)
    : context_(context), disks_(disks) {
  tasks_.spawn(follow_agents());
}

std::vector<ControllerProgress::SilentHost> HostMonitor::list_silent_hosts() const {
  std::vector<ControllerProgress::SilentHost> silent_hosts;
  for (const auto& [agent_name, host] : hosts_) {
    if (host.first_silent_time && !disks_.is_isolated() &&
        context_.runtime.get_time() - host.last_silent_time <= 2 * kProbeGapMax) {
      const Duration silence = host.last_silent_time - *host.first_silent_time;
      silent_hosts.push_back({agent_name, host.address, static_cast<uint64_t>(silence / 1ms)});
    }
  }
  return silent_hosts;
}

Task<> HostMonitor::follow_agents() {
  while (true) {
    const std::map<std::string, AgentRecord>& agents = agents_.get_records();
    std::erase_if(hosts_, [&](const auto& entry) {
      const auto agent = agents.find(entry.first);
      return agent == agents.end() || agent->second.shard_addresses.empty() ||
             agent->second.shard_addresses.front() != entry.second.address;
    });
    for (const auto& [name, agent] : agents) {
      if (!agent.shard_addresses.empty() && !hosts_.contains(name)) {
        Host& host = hosts_[name];
        host.address = agent.shard_addresses.front();
        host.probes.spawn(run_probes(host));
      }
    }
    co_await agents_.get_change_condition().wait();
  }
}

Task<> HostMonitor::run_probes(Host& host) {
  Runtime& runtime = context_.runtime;
  while (true) {
    const TimePoint start_time = runtime.get_time();
    const HostResponse response = co_await probe_host(context_.rpc, host.address);
    if (response != HostResponse::Silent || disks_.is_isolated()) {
      host.first_silent_time.reset();
    } else if (!host.first_silent_time || start_time - host.last_silent_time > kProbeGapMax) {
      host.first_silent_time = start_time;
    }
    host.last_silent_time = start_time;
    co_await runtime.sleep_for(response == HostResponse::HostAnswers ? kHungAgentProbeInterval
                                                                     : kProbeInterval);
  }
}

}  // namespace firn
