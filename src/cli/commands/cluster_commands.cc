// `firn status`, `firn disk` and `firn cluster`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <variant>

#include "cli/commands/cluster_action.h"
#include "cli/operations/reports.h"
#include "controller/disk_administration.h"

namespace firn {
namespace {

struct DiskArguments {
  std::string disk_id;
  bool assume_yes = false;
  bool allow_data_loss = false;
};

using CommandTask = Task<Result<CommandOutput>>;

std::string format_cluster_status(Json status) {
  std::string text = fmt::format("health: {}\n", status["health"].get<std::string>());
  for (const Json& problem : status["problems"]) {
    text += fmt::format("\n{}: {}\n", problem["severity"].get<std::string>(),
                        problem["message"].get<std::string>());
    for (const char* key : {"disks", "volumes"}) {
      if (const std::vector<std::string> names = problem[key]; !names.empty()) {
        text += fmt::format("  {}: {}\n", key, fmt::join(names, ", "));
      }
    }
  }
  status.erase("health");
  status.erase("problems");
  return text + "\n" + format_fields(status);
}

CommandTask run_status(ClusterClient& client, const std::monostate& /*arguments*/) {
  const auto status = co_await report_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(status);
  const bool is_complete = !status->at("degraded_column_count").is_null();
  co_return CommandOutput{*status, format_cluster_status(*status), is_complete ? 0 : 1};
}

CommandTask run_disk_list(ClusterClient& client, const DiskArguments& /*arguments*/) {
  const auto disks = co_await report_disks(client);
  FIRN_CO_RETURN_IF_ERROR(disks);
  co_return CommandOutput{
      *disks, format_table(*disks, {"id", "name", "rack", "state", "capacity_bytes", "used_bytes",
                                    "appended_bytes", "column_count"})};
}

CommandTask run_declare_lost(ClusterClient& client, const DiskArguments& arguments) {
  const auto disk_id = parse_id(arguments.disk_id);
  if (!disk_id) {
    co_return make_error(ErrorCode::InvalidArgument, "{}; `firn disk list` shows the ids",
                         disk_id.error().message);
  }
  const std::string id_text = format_id(*disk_id);
  const auto disk = co_await find_record<DiskRecord>(*client.metadata, id_text);
  FIRN_CO_RETURN_IF_ERROR(disk);
  if (!*disk) {
    co_return make_error(ErrorCode::NotFound, "no disk has id {}; `firn disk list` shows the ids",
                         id_text);
  }
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This permanently gives up every replica on disk {} ({}), even if the disk "
                  "returns.{}",
                  (*disk)->name, id_text,
                  arguments.allow_data_loss ? " Data without another replica is destroyed." : ""),
      arguments.assume_yes));
  const auto lost =
      co_await declare_disk_lost(*client.metadata, *disk_id, arguments.allow_data_loss);
  FIRN_CO_RETURN_IF_ERROR(lost);
  co_return CommandOutput{
      {{"id", id_text}, {"name", lost->name}, {"state", "lost"}},
      fmt::format("Disk {} is lost. `firn status` shows the repair.\n", lost->name)};
}

}  // namespace

void add_cluster_commands(CLI::App& app, CommandContext& context) {
  set_cluster_action(*app.add_subcommand("status", "Show the cluster's health and its problems"),
                     context, std::make_shared<std::monostate>(), run_status);

  CLI::App& disk = add_command_group(app, "disk", "Inspect disks and give them up");
  const auto arguments = std::make_shared<DiskArguments>();
  set_cluster_action(*disk.add_subcommand("list", "Probe and list all disks"), context, arguments,
                     run_disk_list);
  CLI::App& declare = *disk.add_subcommand("declare-lost", "Replace a disk's replicas, for good");
  declare.add_option("ID", arguments->disk_id, "From `firn disk list`")->required();
  declare.add_flag("--yes", arguments->assume_yes, "Do not ask for confirmation");
  declare.add_flag("--allow-data-loss", arguments->allow_data_loss,
                   "Proceed even if the disk holds the last replica of a column");
  set_cluster_action(declare, context, arguments, run_declare_lost);

  CLI::App& cluster = add_command_group(app, "cluster", "Set up a cluster and manage its keys");
  add_setup_commands(cluster, context);
  add_key_commands(cluster, context);
}

}  // namespace firn
