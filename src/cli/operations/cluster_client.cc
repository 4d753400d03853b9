#include "cli/operations/cluster_client.h"

#include "cli/config/cluster_key.h"
#include "cli/operations/rpc_upgrade.h"
#include "metadata/agent_address.h"
#include "rpc/version_policy.h"

namespace firn {
namespace {

constexpr Duration kVersionLookupTimeout = 500ms;

// Without etcd, a command can only reach the local agent. The file of that agent shows whether it
// runs release 0.1.0, which wrote no `supports_widening`.
Task<Result<uint16_t>> look_up_version_min(Clock& clock, MetadataStore& metadata, Path agent_path) {
  const Result<std::string> agent = read_file(agent_path);
  if (!agent || agent->contains("supports_widening")) {
    co_return co_await get_rpc_version_min(metadata);
  }
  const Result<uint16_t> version_min =
      co_await run_with_timeout(clock, kVersionLookupTimeout, get_rpc_version_min(metadata));
  co_return version_min.value_or(1);
}

}  // namespace

Result<ClusterClient> ClusterClient::create(const Path& config_path) {
  auto config = load_config(config_path);
  FIRN_RETURN_IF_ERROR(config);
  return create(std::move(*config));
}

Result<ClusterClient> ClusterClient::create(Config config) {
  auto credentials = load_credentials(config);
  FIRN_RETURN_IF_ERROR(credentials);
  auto runtime = UringRuntime::create();
  FIRN_RETURN_IF_ERROR(runtime);
  auto metadata = EtcdStore::create(**runtime, config.etcd);
  FIRN_RETURN_IF_ERROR(metadata);
  credentials->version_policy = std::make_shared<RpcVersionPolicy>(
      std::bind_front(look_up_version_min, std::ref(**runtime), std::ref(**metadata),
                      get_local_agent_path(config)));
  auto rpc = std::make_unique<RpcClient>(**runtime, *credentials);
  return ClusterClient{std::move(config), std::move(*runtime), std::move(*metadata),
                       std::move(rpc)};
}

Task<Result<std::string>> find_agent_address(ClusterClient& client, std::string agent_name,
                                             std::string volume_name) {
  return find_agent_address(*client.metadata, std::move(agent_name), std::move(volume_name));
}

Task<Result<std::string>> find_controller_address(ClusterClient& client) {
  const std::string name(ControllerRecord::kLeaderName);
  const auto leader = co_await find_record<ControllerRecord>(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(leader);
  if (!*leader) {
    co_return make_error(ErrorCode::Unavailable, "no controller is the leader");
  }
  co_return (*leader)->address;
}

Path get_local_agent_path(const Config& config) {
  return Path(config.socket_directory) / fmt::format("agent-{}.json", format_id(config.cluster_id));
}

std::optional<AgentRecord> find_local_agent(const Config& config) {
  const auto agent =
      decode_record<AgentRecord>(read_file(get_local_agent_path(config)).value_or(""));
  return agent && !agent->shard_addresses.empty() ? std::optional(*agent) : std::nullopt;
}

std::string get_local_agent_name(const Config& config) {
  const auto agent = find_local_agent(config);
  return agent ? agent->name : config.agent.name;
}

}  // namespace firn
