#include "operations/cluster_client.h"

#include "config/cluster_key.h"
#include "metadata/agent_address.h"

namespace firn {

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
