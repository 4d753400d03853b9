#include "operations/daemon_query.h"

#include "client/probe_timeout.h"
#include "rpc/version_message.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

Task<> query_version(ClusterClient& client, QueriedDaemon& daemon) {
  const GetVersionRequest request;
  const auto reply =
      co_await send_probe(*client.runtime, *client.rpc, daemon.address, request, kProbeTimeout);
  daemon.version = reply ? Result<std::string>(reply->version) : forward_error(reply);
  if (reply && daemon.role == "agent") {
    const Result<void> probed = co_await run_with_timeout(
        *client.runtime, kProbeTimeout, probe_agent(*client.rpc, daemon.address, daemon.name));
    if (has_error_code(probed, ErrorCode::NotFound)) {
      daemon.version = forward_error(probed);
    }
  }
}

}  // namespace

Task<Result<std::vector<QueriedDaemon>>> query_daemons(ClusterClient& client, std::string role,
                                                       std::string name) {
  const auto registered = co_await list_daemons(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(registered);
  std::vector<QueriedDaemon> daemons;
  for (const RegisteredDaemon& daemon : *registered) {
    if ((role.empty() || daemon.role == role) && (name.empty() || daemon.name == name)) {
      daemons.emplace_back(daemon);
    }
  }
  TaskScope queries;
  for (QueriedDaemon& daemon : daemons) {
    queries.spawn(query_version(client, daemon));
  }
  co_await queries.join();
  co_return daemons;
}

Task<Result<std::string>> select_agent(ClusterClient& client, std::string requested_name) {
  if (!requested_name.empty()) {
    co_return requested_name;
  }
  const std::string local_name = get_local_agent_name(client.config);
  const auto local = co_await query_daemons(client, "agent", local_name);
  FIRN_CO_RETURN_IF_ERROR(local);
  if (!local->empty() && local->front().version) {
    co_return local_name;
  }
  auto agents = co_await query_daemons(client, "agent");
  FIRN_CO_RETURN_IF_ERROR(agents);
  std::erase_if(*agents, [](const QueriedDaemon& agent) { return !agent.version; });
  if (agents->empty() && !local->empty()) {
    co_return local_name;  // It may be restarting.
  }
  if (agents->empty()) {
    co_return make_error(ErrorCode::Unavailable,
                         "no agent responds; start `firn agent` on any host of the cluster");
  }
  co_return (*agents)[client.runtime->generate_random() % agents->size()].name;
}

}  // namespace firn
