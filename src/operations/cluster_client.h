// A command's connections to etcd, the controller and the agents.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agent/agent_probe.h"
#include "config/config.h"
#include "metadata/record_store.h"
#include "rpc/rpc_client.h"
#include "rpc/transient_error.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

// Limits a request that a healthy daemon answers without I/O.
inline constexpr Duration kProbeTimeout = 2s;
inline constexpr Duration kRetryInterval = 50ms;

// Members are declared in dependency order.
struct ClusterClient {
  // Does not contact any process.
  static Result<ClusterClient> create(const Path& config_path);
  static Result<ClusterClient> create(Config config);

  Config config;
  std::unique_ptr<UringRuntime> runtime;
  std::unique_ptr<MetadataStore> metadata;
  std::unique_ptr<RpcClient> rpc;
  std::unique_ptr<TaskScope> key_reload_task;
  // That of an API token. Each change of a volume compares it where it takes effect.
  std::optional<ProjectIdentity> required_project{};
};

// Repeats `attempt`, which returns Task<Result<T>>, after each transient error within `timeout`.
template <typename Attempt>
std::invoke_result_t<Attempt&> retry_for(Clock& clock, Duration timeout, Attempt attempt) {
  const TimePoint deadline = clock.get_time() + timeout;
  while (true) {
    auto result = co_await attempt();
    if (result || !is_transient(result.error()) || clock.get_time() >= deadline) {
      co_return result;
    }
    co_await clock.sleep_for(kRetryInterval);
  }
}

// Returns the address of the agent's thread that hosts `volume_name`.
Task<Result<std::string>> find_agent_address(ClusterClient& client, std::string agent_name,
                                             std::string volume_name);
Task<Result<std::string>> find_controller_address(ClusterClient& client);

// The running agent of this host publishes its record in its socket directory.
Path get_local_agent_path(const Config& config);
std::optional<AgentRecord> find_local_agent(const Config& config);
std::string get_local_agent_name(const Config& config);

// Sends `request` once to the agent's thread that hosts `volume_name`.
template <typename Request>
Task<Result<typename Request::Reply>> call_agent(ClusterClient& client, std::string agent_name,
                                                 std::string volume_name, Request request) {
  const auto address = co_await find_agent_address(client, agent_name, volume_name);
  FIRN_CO_RETURN_IF_ERROR(address);
  const Result<void> probed = co_await probe_agent(*client.rpc, *address, agent_name);
  Result<typename Request::Reply> reply;
  if (probed) {
    reply = co_await client.rpc->call(*address, request);
  } else {
    reply = forward_error(probed);
  }
  if (!reply && is_transient(reply.error())) {
    reply.error().message = fmt::format("agent '{}': {}", agent_name, reply.error().message);
  }
  co_return reply;
}

template <typename Request>
Task<Result<typename Request::Reply>> call_leader(ClusterClient& client, Request request) {
  const auto address = co_await find_controller_address(client);
  FIRN_CO_RETURN_IF_ERROR(address);
  co_return co_await client.rpc->call(*address, request);
}

// Sends `request` to the leading controller, and repeats it through a failover.
template <typename Request>
Task<Result<typename Request::Reply>> call_controller(ClusterClient& client, Request request) {
  const Duration timeout = 3 * client.config.control.takeover_timeout;
  std::optional<TimePoint> notice_time = client.runtime->get_time() + kProbeTimeout;
  const auto attempt = [&] {
    if (notice_time && client.runtime->get_time() > *notice_time) {
      notice_time.reset();
      fmt::print(stderr, "Waiting for the controller...\n");
    }
    return call_leader(client, request);
  };
  auto reply = co_await retry_for(*client.runtime, timeout, attempt);
  if (!reply && is_transient(reply.error())) {
    reply.error().message +=
        "; check with `firn status` that etcd, a controller and the disks are up, then repeat the "
        "command";
  }
  co_return reply;
}

}  // namespace firn
