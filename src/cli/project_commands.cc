// `firn project` and `firn cluster defaults`.
#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/setting_options.h"
#include "metadata/lost_keys.h"
#include "operations/initial_settings.h"
#include "operations/projects.h"
#include "operations/reports.h"

namespace firn {
namespace {

struct ProjectArguments {
  std::string name;
  std::optional<std::string> quota;
  std::optional<uint32_t> snapshot_limit;
};

CommandTask run_status(ClusterClient& client, const ProjectArguments& arguments) {
  const Result<Json> document = co_await report_project(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(document);
  co_return make_field_output(*document);
}

template <MissingProject kIfMissing>
CommandTask run_set(ClusterClient& client, const ProjectArguments& arguments) {
  if (kIfMissing == MissingProject::Refuse && !arguments.quota && !arguments.snapshot_limit) {
    co_return make_error(ErrorCode::InvalidArgument, "pass --quota or --snapshot-limit");
  }
  ProjectLimits limits{.snapshot_limit = arguments.snapshot_limit};
  if (arguments.quota) {
    const Result<uint64_t> size_bytes = parse_size(*arguments.quota);
    FIRN_CO_RETURN_IF_ERROR(size_bytes);
    limits.quota_bytes = *size_bytes;
  }
  const Result<void> stored = co_await set_project(client, arguments.name, limits, kIfMissing);
  FIRN_CO_RETURN_IF_ERROR(stored);
  co_return co_await run_status(client, arguments);
}

CommandTask run_list(ClusterClient& client, const ProjectArguments& arguments) {
  const Result<Json> projects = co_await report_projects(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(projects);
  for (const Json& project : *projects) {
    if (project["id"].is_null()) {
      fmt::print(stderr, "project '{0}' has volumes but no record; run `firn project create {0}`\n",
                 project["name"].get<std::string>());
    }
  }
  co_return CommandOutput{
      *projects, format_table(*projects, {"name", "quota_bytes", "charged_bytes", "used_bytes",
                                          "snapshot_bytes", "volume_count"})};
}

CommandTask run_delete(ClusterClient& client, const ProjectArguments& arguments) {
  const Result<void> deleted = co_await delete_project(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  co_return CommandOutput{{{"name", arguments.name}, {"deleted", true}},
                          fmt::format("Deleted project '{}'.\n", arguments.name)};
}

CommandOutput describe_defaults(const DefaultsRecord& defaults) {
  Json document = {{"flush_mode", format_flush_mode(defaults.flush_mode)}};
  document.update(describe_rate_limits(defaults.rate_limits));
  return make_field_output(document);
}

CommandTask run_defaults(ClusterClient& client, const SettingOptions& options) {
  const Result<VolumeChange> change = parse_setting_options(options);
  FIRN_CO_RETURN_IF_ERROR(change);
  const Result<DefaultsRecord> current = co_await get_volume_defaults(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(current);
  if (*change == VolumeChange()) {
    co_return describe_defaults(*current);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await restore_lost_defaults(*client.metadata));
  const RecordMutation<DefaultsRecord> apply_change =
      [&](std::optional<DefaultsRecord>& record) -> Result<void> {
    DefaultsRecord defaults = record.value_or(*current);
    const auto rate_limits = apply_rate_limit_options(change->rate_limits, defaults.rate_limits);
    FIRN_RETURN_IF_ERROR(rate_limits);
    defaults.rate_limits = *rate_limits;
    defaults.flush_mode = change->flush_mode.value_or(defaults.flush_mode);
    // A server that misses a deletion would report the record as lost.
    record = !record && defaults == *current ? std::nullopt : std::optional(defaults);
    return {};
  };
  const std::string name = DefaultsRecord::kVolumeName;
  const auto record = co_await update_record(*client.metadata, name, apply_change);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return describe_defaults(record->value_or(*current));
}

}  // namespace

void add_project_commands(CLI::App& app, CLI::App& cluster, CommandContext& context) {
  CLI::App& group = add_command_group(app, "project", "Group volumes under a quota");
  const auto arguments = std::make_shared<ProjectArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the project")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };
  const auto add_limits = [&](CLI::App* command) {
    command->add_option("--quota", arguments->quota,
                        "Limits the sum of the volumes' sizes, such as 2T; 0: no quota");
    command->add_option("--snapshot-limit", arguments->snapshot_limit,
                        fmt::format("Snapshots per volume that its tokens may keep; at first {}",
                                    ProjectRecord().snapshot_limit));
  };
  add_limits(add_command("create", "Create a project", run_set<MissingProject::Create>));
  add_limits(add_command("set", "Change its limits", run_set<MissingProject::Refuse>));
  add_command("status", "Show its quota and the space that it uses", run_status);
  set_cluster_action(*group.add_subcommand("list", "List projects"), context, arguments, run_list);
  add_command("delete", "Delete a project that has no volumes", run_delete);

  CLI::App& defaults =
      *cluster.add_subcommand("defaults", "Show or change the settings of new volumes");
  const auto options = std::make_shared<SettingOptions>();
  add_io_options(defaults, *options);
  set_cluster_action(defaults, context, options, run_defaults);
}

}  // namespace firn
