// `firn server list`, `firn agent list` and `firn agent forget`.
#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "controller/snapshot_metadata.h"
#include "operations/attachment.h"
#include "operations/daemon_query.h"

namespace firn {
namespace {

struct InventoryArguments {
  std::string agent_name;
};

Task<Result<Json>> describe_daemons(ClusterClient& client, std::string role) {
  auto daemons = co_await query_daemons(client, role);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  // Comparing lengths first puts server2 before server10.
  std::ranges::stable_sort(*daemons, {}, [](const auto& daemon) { return daemon.name.size(); });
  Json rows = Json::array();
  for (const QueriedDaemon& daemon : *daemons) {
    rows.push_back({{"name", daemon.name},
                    {"address", daemon.address},
                    {"state", daemon.version ? "up" : "down"},
                    {"version", daemon.version ? Json(*daemon.version) : Json()},
                    {"error", daemon.version ? Json() : Json(daemon.version.error().message)}});
  }
  co_return rows;
}

CommandTask run_server_list(ClusterClient& client, const InventoryArguments& /*arguments*/) {
  auto rows = co_await describe_daemons(client, "server");
  FIRN_CO_RETURN_IF_ERROR(rows);
  const auto disks = co_await list_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  for (Json& row : *rows) {
    const std::string name = row["name"];
    size_t disk_count = 0;
    bool in_maintenance = false;
    row["rack"] = nullptr;
    for (const DiskRecord& disk : *disks) {
      if (disk.server_name == name && disk.state != DiskState::Lost) {
        ++disk_count;
        in_maintenance |= disk.in_maintenance;
        row["rack"] = disk.rack.empty() ? Json() : Json(disk.rack);
      }
    }
    row["disk_count"] = disk_count;
    row["in_maintenance"] = in_maintenance;
  }
  co_return CommandOutput{*rows, format_table(*rows, {"name", "address", "rack", "state", "version",
                                                      "disk_count", "in_maintenance", "error"})};
}

size_t count_used_volumes(const std::vector<VolumeRecord>& volumes, const std::string& agent_name) {
  return std::ranges::count_if(
      volumes, [&](const VolumeRecord& volume) { return is_used_by(volume, agent_name); });
}

CommandTask run_agent_list(ClusterClient& client, const InventoryArguments& /*arguments*/) {
  auto rows = co_await describe_daemons(client, "agent");
  FIRN_CO_RETURN_IF_ERROR(rows);
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  const auto volumes = co_await list_records<VolumeRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  for (Json& row : *rows) {
    const size_t volume_count = count_used_volumes(*volumes, row["name"]);
    row["volume_count"] = complete ? Json(volume_count) : Json();
  }
  co_return CommandOutput{
      *rows, format_table(*rows, {"name", "address", "state", "version", "volume_count", "error"})};
}

CommandTask run_forget(ClusterClient& client, const InventoryArguments& arguments) {
  const std::string& name = arguments.agent_name;
  FIRN_CO_RETURN_IF_ERROR(validate_name("agent", name));
  const std::string key = get_record_key<AgentRecord>(name);
  const Result<KeyValue> entry = co_await client.metadata->get(key);
  FIRN_CO_RETURN_IF_ERROR(entry);
  const auto agents = co_await query_daemons(client, "agent", name);
  FIRN_CO_RETURN_IF_ERROR(agents);
  if (agents->empty()) {
    co_return make_error(ErrorCode::NotFound,
                         "no agent named '{}' is registered; `firn agent list` shows the agents",
                         name);
  }
  if (agents->front().version) {
    co_return make_error(ErrorCode::Conflict, "agent '{}' responds; stop it first", name);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(*client.metadata));
  const auto volumes = co_await list_records<VolumeRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  if (const size_t volume_count = count_used_volumes(*volumes, name); volume_count != 0) {
    co_return make_error(ErrorCode::Conflict,
                         "agent '{0}' has {1} volume(s); run `firn agent evacuate {0}` first", name,
                         volume_count);
  }
  const Result<Revision> removed =
      co_await client.metadata->compare_and_swap(key, entry->revision, std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(removed);
  co_return CommandOutput{
      {{"name", name}},
      fmt::format("Forgot agent '{}'. It registers again if it is started.\n", name)};
}

}  // namespace

void add_inventory_commands(CLI::App& server, CLI::App& agent, CommandContext& context) {
  const auto arguments = std::make_shared<InventoryArguments>();
  set_cluster_action(*server.add_subcommand("list", "Probe and list all servers"), context,
                     arguments, run_server_list);
  set_cluster_action(*agent.add_subcommand("list", "Probe and list all agents"), context, arguments,
                     run_agent_list);
  CLI::App& forget = *agent.add_subcommand("forget", "Unregister the agent of a retired host");
  forget.add_option("AGENT", arguments->agent_name, "A stopped agent without volumes")->required();
  set_cluster_action(forget, context, arguments, run_forget);
}

}  // namespace firn
