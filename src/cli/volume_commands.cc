// `firn volume create`, `status`, `list`, `set`, `resize`, `rename` and `delete`.
#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/listing_check.h"
#include "cli/setting_options.h"
#include "controller/copysets.h"
#include "format/root.h"
#include "operations/attachment.h"
#include "operations/reports.h"
#include "operations/snapshots.h"
#include "operations/volumes.h"

namespace firn {
namespace {

// A smaller number without a unit was probably meant as MiB, the default unit of `rbd`.
constexpr uint64_t kUnitlessSizeMin = 8 * kMiB;

// Each subcommand uses some of these.
struct VolumeArguments {
  std::string name;
  std::string size;
  std::string new_name;
  SettingOptions settings;
  std::string agent_name;
  bool disconnect_clients = false;
  bool assume_yes = false;
};

CommandTask run_create(ClusterClient& client, const VolumeArguments& arguments) {
  const auto size_bytes = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size_bytes);
  const auto settings = parse_setting_options(arguments.settings);
  FIRN_CO_RETURN_IF_ERROR(settings);
  const NewVolume volume{arguments.name, *size_bytes, *settings};
  const auto record = co_await create_volume(client, volume);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (*size_bytes < kUnitlessSizeMin && absl::ascii_isdigit(arguments.size.back())) {
    fmt::print(
        stderr,
        "A size without a unit is in bytes. For MiB, run `firn volume resize {} --size {}M`.\n",
        arguments.name, arguments.size);
  }
  co_return make_field_output(describe_volume_settings(*record));
}

CommandTask run_status(ClusterClient& client, const VolumeArguments& arguments) {
  if (is_snapshot_name(arguments.name)) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "'{}' names a snapshot; `firn snapshot list VOLUME` describes those",
                         arguments.name);
  }
  const auto document = co_await report_volume(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(document);
  Json fields = *document;
  fields.erase("durability_lag_buckets");
  if (fields.erase("columns") == 0) {
    fmt::print(stderr, "etcd did not respond in time; this status is from the local agent alone\n");
  }
  co_return CommandOutput{*document, format_fields(fields)};
}

CommandTask run_list(ClusterClient& client, const VolumeArguments& arguments) {
  if (!arguments.agent_name.empty()) {
    const auto address = co_await find_agent_address(client, arguments.agent_name, "");
    FIRN_CO_RETURN_IF_ERROR(address);
  }
  const auto selector = parse_setting_options(arguments.settings);
  FIRN_CO_RETURN_IF_ERROR(selector);
  VolumeFilter filter;
  if (*selector != VolumeChange()) {
    filter = [&](const VolumeRecord& record) { return has_project_and_labels(record, *selector); };
  }
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  auto volumes = co_await report_volumes(client, filter);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  FIRN_CO_RETURN_IF_ERROR(check_listing(complete, volumes->empty()));
  std::erase_if(volumes->get_ref<Json::array_t&>(), [&](const Json& volume) {
    return !arguments.agent_name.empty() && volume["agent"] != arguments.agent_name;
  });
  Json rows = *volumes;
  for (Json& row : rows) {
    if (row["state"] == "unreadable") {
      fmt::print(stderr, "volume '{}': {}\n", row["name"].get<std::string>(),
                 row["status_error"].get<std::string>());
    } else if (row["lifecycle"] != "ready") {
      row["state"] = row["lifecycle"];
    } else if (row["importing"] == true) {
      row["state"] = row["unverified"] == true ? "unverified" : "importing";
    } else if (!row["status_error"].is_null()) {
      row["state"] = "attached (no status from the agent)";
    }
  }
  co_return CommandOutput{
      *volumes, format_table(rows, {"name", "size_bytes", "live_bytes", "used_bytes", "flush_mode",
                                    "agent", "state"})};
}

CommandTask run_resize(ClusterClient& client, const VolumeArguments& arguments) {
  const auto size_bytes = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size_bytes);
  const auto volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto record =
      co_await change_volume_size(client, *volume, *size_bytes, arguments.disconnect_clients);
  FIRN_CO_RETURN_IF_ERROR(record);
  CommandOutput output = make_field_output(describe_volume_settings(*record));
  if (record->is_attached()) {
    output.text +=
        arguments.disconnect_clients
            ? "Tell a running guest the new size with `virsh blockresize` or QMP block_resize.\n"
            : "A connected client keeps the old size. For a running guest, repeat with "
              "--reconnect.\n";
  }
  co_return output;
}

CommandTask run_set(ClusterClient& client, const VolumeArguments& arguments) {
  const auto change = parse_setting_options(arguments.settings);
  FIRN_CO_RETURN_IF_ERROR(change);
  if (*change == VolumeChange()) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "no setting was given; `firn volume set --help` lists them");
  }
  const auto volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto record = co_await change_volume(client, *volume, *change);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return make_field_output(describe_volume_settings(*record));
}

CommandTask run_rename(ClusterClient& client, const VolumeArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.name));
  const auto volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto record = co_await change_volume_name(client, *volume, arguments.new_name);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return make_field_output(describe_volume_settings(*record));
}

CommandTask run_delete(ClusterClient& client, const VolumeArguments& arguments) {
  const auto record = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_not_attached(*record));
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This permanently destroys volume '{}' ({}), all of its data and its snapshots.",
                  record->name, format_size(record->size_bytes)),
      arguments.assume_yes));
  const Result<void> deleted = co_await delete_volume(client, *record);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  co_return CommandOutput{{{"name", record->name}, {"deleted", true}},
                          fmt::format("Deleted volume '{}'.\n", record->name)};
}

}  // namespace

void add_volume_commands(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = volume_group.add_subcommand(name, description);
    command->add_option("NAME", arguments->name, "Name of the volume")->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };
  SettingOptions& settings = arguments->settings;

  CLI::App* command = add_command("create", "Create a thin volume", run_create);
  command->add_option("--size", arguments->size, "Such as 500G or 500GB")->required();
  command->add_option("--stripe-width", settings.change.stripe_width, "Disks (default: up to 128)")
      ->check(CLI::Range(1, 65535));
  add_setting_options(*command, settings);

  add_command("status", "Show the attachment, durability and space of a volume", run_status);
  command = volume_group.add_subcommand("list", "List volumes");
  command->add_option("--agent", arguments->agent_name, "Only those attached to this agent");
  command->add_option("--project", settings.change.project, "Only those of this project");
  command->add_option("--label", settings.labels, "Only those with this label; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  set_cluster_action(*command, context, arguments, run_list);

  command = add_command("set", "Change the settings of a volume", run_set);
  command
      ->add_option("--stripe-width", settings.change.stripe_width,
                   "Disks to which the volume widens as they become usable")
      ->check(CLI::Range(kReplicaCount, kColumnCountMax * kReplicaCount));
  add_setting_options(*command, settings);
  command->add_option("--remove-label", settings.removed_label_keys, "May be repeated")
      ->type_name("KEY")
      ->allow_extra_args(false);
  command->add_option("--shared", settings.change.is_shared,
                      "true: the tokens of every project may clone its snapshots");
  add_command("rename", "Change the name of a detached volume", run_rename)
      ->add_option("NEW", arguments->new_name, "An unused name")
      ->required();
  command = add_command("resize", "Grow a volume; the added range reads as zeros", run_resize);
  command->add_option("--size", arguments->size, "The new size, such as 1T")->required();
  command->add_flag("--reconnect", arguments->disconnect_clients,
                    "Close NBD connections, so that QEMU reconnects and sees the new size");
  add_yes_flag(*add_command("delete", "Destroy a detached volume", run_delete),
               arguments->assume_yes);
}

}  // namespace firn
