#include "operations/cluster_client.h"

#include "config/cluster_key.h"
#include "metadata/agent_address.h"

namespace firn {
namespace {

// A transfer can outlast a rotation of the keys.
Task<> reload_keys_periodically(Clock& clock, Path key_file, KeyRing ring) {
  while (true) {
    co_await clock.sleep_for(kKeyReloadInterval);
    std::ignore = reload_cluster_keys(key_file, ring);
  }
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
  auto rpc = std::make_unique<RpcClient>(**runtime, *credentials);
  auto key_reload_task = std::make_unique<TaskScope>();
  key_reload_task->spawn(reload_keys_periodically(**runtime, config.key_file, credentials->keys));
  return ClusterClient{std::move(config), std::move(*runtime), std::move(*metadata), std::move(rpc),
                       std::move(key_reload_task)};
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
