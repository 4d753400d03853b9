// `firn mirror`.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/listing_check.h"
#include "operations/mirrors.h"

namespace firn {
namespace {

// Each subcommand uses some of these.
struct MirrorArguments {
  std::vector<std::string> volume_names;
  std::string volume_name;
  std::string site;
  std::optional<std::string> interval;
  bool force = false;
  bool assume_yes = false;
};

CommandTask make_mirror_output(ClusterClient& client, MirrorRecord mirror) {
  const Json status = co_await describe_mirror_status(client, mirror);
  co_return make_field_output(status);
}

Task<Result<VolumeRecord>> get_named_volume(ClusterClient& client, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", name));
  co_return co_await get_volume(*client.metadata, name);
}

Task<Result<MirrorRecord>> get_named_mirror(ClusterClient& client, std::string name) {
  const Result<VolumeRecord> volume = co_await get_named_volume(client, name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  co_return co_await get_volume_mirror(client, *volume);
}

CommandTask run_enable(ClusterClient& client, const MirrorArguments& arguments) {
  const Result<Duration> interval =
      arguments.interval ? parse_duration(*arguments.interval) : kMirrorIntervalDefault;
  FIRN_CO_RETURN_IF_ERROR(interval);
  std::vector<VolumeRecord> volumes;
  for (const std::string& name : arguments.volume_names) {
    const Result<VolumeRecord> volume = co_await get_named_volume(client, name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    volumes.push_back(*volume);
  }
  const auto mirror = co_await enable_mirror(client, volumes, arguments.site, *interval);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  if (!mirror->has_reached_site) {
    fmt::print(stderr, "The mirror is enabled, but has not started: {}\n", mirror->error);
  }
  co_return co_await make_mirror_output(client, *mirror);
}

CommandTask run_disable(ClusterClient& client, const MirrorArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.volume_name));
  const auto mirror = co_await find_mirror(*client.metadata, arguments.volume_name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  Result<VolumeRecord> volume = co_await get_volume(*client.metadata, arguments.volume_name);
  if (has_error_code(volume, ErrorCode::NotFound) && *mirror) {
    volume = VolumeRecord();
  }
  FIRN_CO_RETURN_IF_ERROR(volume);
  const std::vector<std::string> names =
      *mirror ? (*mirror)->list_volume_names() : std::vector{arguments.volume_name};
  const std::string name_list = fmt::format("{}", fmt::join(names, ", "));
  if (is_standby(*volume) || (*mirror && (*mirror)->role == MirrorRole::Standby)) {
    FIRN_CO_RETURN_IF_ERROR(confirm_action(
        fmt::format("The standby of {} becomes writable, and receives no further changes.",
                    name_list),
        arguments.assume_yes));
  }
  const Result<void> removed = co_await remove_mirror(client, *volume, *mirror);
  FIRN_CO_RETURN_IF_ERROR(removed);
  co_return CommandOutput{
      {{"volumes", names}, {"disabled", true}},
      fmt::format("This site no longer mirrors {}. The other site is unchanged.\n", name_list)};
}

CommandTask run_status(ClusterClient& client, const MirrorArguments& arguments) {
  const Result<MirrorRecord> mirror = co_await get_named_mirror(client, arguments.volume_name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  co_return co_await make_mirror_output(client, *mirror);
}

CommandTask run_list(ClusterClient& client, const MirrorArguments& /*arguments*/) {
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  const auto mirrors = co_await list_records<MirrorRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(mirrors);
  FIRN_CO_RETURN_IF_ERROR(check_listing(complete, mirrors->empty()));
  const std::optional<BootTime> controller_time = co_await read_controller_time(client, *mirrors);
  Json rows = Json::array();
  for (const MirrorRecord& mirror : *mirrors) {
    rows.push_back(describe_mirror(mirror, controller_time));
  }
  co_return CommandOutput{
      rows, format_table(rows, {"volumes", "site", "state", "lag_seconds", "last_error"})};
}

CommandTask run_demote(ClusterClient& client, const MirrorArguments& arguments) {
  const Result<MirrorRecord> mirror = co_await get_named_mirror(client, arguments.volume_name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  const auto demoted = co_await change_mirror_role(client, *mirror, MirrorCommand::Demote);
  FIRN_CO_RETURN_IF_ERROR(demoted);
  co_return co_await make_mirror_output(client, *demoted);
}

CommandTask run_promote(ClusterClient& client, const MirrorArguments& arguments) {
  const Result<MirrorRecord> mirror = co_await get_named_mirror(client, arguments.volume_name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  std::string consequence = fmt::format("This site becomes the primary of {}.",
                                        fmt::join(mirror->list_volume_names(), ", "));
  if (arguments.force && mirror->role == MirrorRole::Standby) {
    const std::optional<BootTime> controller_time =
        co_await read_controller_time(client, std::span(&*mirror, 1));
    const std::optional<Duration> lag = mirror->get_lag(controller_time);
    consequence += fmt::format(
        " It lacks what site '{}' has written {}, and does not stop the guests there.",
        mirror->site,
        lag ? fmt::format("in the last {:.0f} s", to_seconds(*lag)) : "for an unknown time");
  }
  if (mirror->role == MirrorRole::Standby && mirror->common_snapshot_name) {
    consequence += fmt::format(
        " The volumes return to the last state that both sites had. This site's later writes "
        "remain only in snapshot '{}'.",
        mirror->diverged_snapshot_name);
  }
  FIRN_CO_RETURN_IF_ERROR(confirm_action(consequence, arguments.assume_yes));
  const MirrorCommand command =
      arguments.force ? MirrorCommand::ForcePromote : MirrorCommand::Promote;
  const auto promoted = co_await change_mirror_role(client, *mirror, command);
  FIRN_CO_RETURN_IF_ERROR(promoted);
  co_return co_await make_mirror_output(client, *promoted);
}

}  // namespace

void add_mirror_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "mirror", "Keep standbys of volumes at another site");
  const auto arguments = std::make_shared<MirrorArguments>();
  const auto add_command = [&](const char* name, const char* description,
                               CommandTask (*action)(ClusterClient&, const MirrorArguments&)) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("VOLUME", arguments->volume_name, "Any volume of the mirror")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };

  CLI::App& enable = *group.add_subcommand("enable", "Start a mirror, or change its interval");
  enable.add_option("VOLUME", arguments->volume_names, "These stay consistent with each other")
      ->required();
  enable.add_option("--site", arguments->site, "As in `firn site list`")->required();
  enable.add_option("--interval", arguments->interval, "Between two transfers (default: 5s)");
  set_cluster_action(enable, context, arguments, run_enable);
  add_yes_flag(*add_command("disable", "End a mirror at this site", run_disable),
               arguments->assume_yes);
  add_command("status", "Show the role and the lag", run_status);
  set_cluster_action(*group.add_subcommand("list", "List mirrors"), context, arguments, run_list);
  // A demotion destroys nothing, but scripts pass the flag to both commands.
  add_command("demote", "Make the detached primary a standby", run_demote)
      ->add_flag("--yes", arguments->assume_yes)
      ->group("");
  CLI::App& promote = *add_command("promote", "Make the standby the primary", run_promote);
  promote.add_flag("--force", arguments->force, "Without the other site and its latest writes");
  add_yes_flag(promote, arguments->assume_yes);
}

}  // namespace firn
