// `firn snapshot`, `firn volume clone` and `firn volume flatten`.
#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/setting_options.h"
#include "controller/snapshot_metadata.h"
#include "metadata/volume_identity.h"
#include "operations/reports.h"
#include "operations/snapshots.h"
#include "operations/volumes.h"

namespace firn {
namespace {

constexpr Duration kFlattenPollInterval = 100ms;
constexpr Duration kProgressInterval = 2s;

// Each subcommand uses some of these.
struct SnapshotArguments {
  std::string name;
  std::vector<std::string> names;
  std::string clone_name;
  std::optional<std::string> size;
  SettingOptions settings;
  bool brief = false;
  bool assume_yes = false;
};

struct FoundSnapshot {
  SnapshotName name;
  VolumeRecord volume;
  SnapshotInfo snapshot;
};

Task<Result<FoundSnapshot>> resolve_snapshot(ClusterClient& client, std::string text) {
  const Result<SnapshotName> name = parse_snapshot_name(text);
  FIRN_CO_RETURN_IF_ERROR(name);
  const auto volume = co_await get_volume(*client.metadata, name->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto snapshot = co_await find_snapshot(client, *name);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  FIRN_CO_RETURN_IF_ERROR(co_await check_volume_exists(*client.metadata, *volume));
  co_return FoundSnapshot{*name, *volume, *snapshot};
}

CommandTask create_group(ClusterClient& client, const SnapshotArguments& arguments) {
  std::vector<SnapshotGroupMember> members;
  for (const std::string& text : arguments.names) {
    const Result<SnapshotName> name = parse_snapshot_name(text);
    FIRN_CO_RETURN_IF_ERROR(name);
    const auto volume = co_await get_volume(*client.metadata, name->volume_name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    members.push_back({volume->name, volume->id, name->snapshot_name});
  }
  const auto snapshots =
      co_await create_snapshot_group(client, members, client.runtime->generate_random());
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  Json rows = Json::array();
  for (size_t index = 0; index < members.size(); ++index) {
    rows.push_back(describe_snapshot(members[index].volume_name, (*snapshots)[index]));
  }
  co_return CommandOutput{rows, format_table(rows, {"volume", "name", "created", "size_bytes"})};
}

CommandTask run_create(ClusterClient& client, const SnapshotArguments& arguments) {
  if (arguments.names.size() > 1) {
    co_return co_await create_group(client, arguments);
  }
  const Result<SnapshotName> name = parse_snapshot_name(arguments.names.front());
  FIRN_CO_RETURN_IF_ERROR(name);
  const auto volume = co_await get_volume(*client.metadata, name->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto snapshot = co_await create_snapshot(client, *volume, name->snapshot_name,
                                                 client.runtime->generate_random());
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  const Json document = describe_snapshot(name->volume_name, *snapshot);
  co_return make_field_output(document);
}

CommandTask run_list(ClusterClient& client, const SnapshotArguments& arguments) {
  const auto volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto rows = co_await report_snapshots(client, *volume, !arguments.brief);
  FIRN_CO_RETURN_IF_ERROR(rows);
  co_return CommandOutput{
      *rows, format_table(*rows, {"name", "created", "size_bytes", "used_bytes", "referenced_bytes",
                                  "clone_count", "agents"})};
}

CommandTask run_delete(ClusterClient& client, const SnapshotArguments& arguments) {
  const auto found = co_await resolve_snapshot(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(found);
  const SnapshotInfo& snapshot = found->snapshot;
  FIRN_CO_RETURN_IF_ERROR(
      confirm_action(fmt::format("This permanently destroys snapshot '{}' of {}.{}",
                                 found->name.format(), format_creation_time(snapshot),
                                 snapshot.clone_count == 0 ? "" : " Its clones keep their data."),
                     arguments.assume_yes));
  const SnapshotChange change{SnapshotAction::Delete, snapshot.id, snapshot.name};
  const auto state = co_await change_snapshots(client, found->volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return CommandOutput{
      {{"name", snapshot.name}, {"volume", found->volume.name}, {"deleted", true}},
      fmt::format("Deleted snapshot '{}'. Its space is freed in the background.\n",
                  found->name.format())};
}

CommandTask run_rollback(ClusterClient& client, const SnapshotArguments& arguments) {
  const auto found = co_await resolve_snapshot(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(found);
  const auto& [name, volume, snapshot] = *found;
  const SnapshotChange change{.action = SnapshotAction::Rollback,
                              .snapshot_id = snapshot.id,
                              .snapshot_name = snapshot.name,
                              .last_attachment_id = volume.get_last_attachment_id()};
  FIRN_CO_RETURN_IF_ERROR(check_change(volume, change));
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This permanently destroys the current content of volume '{}', and replaces it "
                  "with that of {}. All snapshots remain.",
                  volume.name, format_creation_time(snapshot)),
      arguments.assume_yes));
  const auto state = co_await change_snapshots(client, volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  CommandOutput output{
      {{"name", snapshot.name},
       {"volume", volume.name},
       {"size_bytes", volume.size_bytes},
       {"rolled_back", true}},
      fmt::format("Rolled volume '{}' back to '{}'.\n", volume.name, snapshot.name)};
  if (volume.size_bytes > snapshot.size_bytes) {
    output.text += fmt::format("It keeps its size of {}, and reads as zeros from {} on.\n",
                               format_size(volume.size_bytes), format_size(snapshot.size_bytes));
  }
  co_return output;
}

CommandTask run_clone(ClusterClient& client, const SnapshotArguments& arguments) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", arguments.clone_name));
  const auto found = co_await resolve_snapshot(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(found);
  const auto settings = parse_setting_options(arguments.settings);
  FIRN_CO_RETURN_IF_ERROR(settings);
  NewVolume clone{arguments.clone_name, std::nullopt, *settings,
                  CloneSource{found->volume, found->snapshot}};
  if (arguments.size) {
    const Result<uint64_t> size_bytes = parse_size(*arguments.size);
    FIRN_CO_RETURN_IF_ERROR(size_bytes);
    clone.size_bytes = *size_bytes;
  }
  const auto record = co_await create_volume(client, clone);
  FIRN_CO_RETURN_IF_ERROR(record);
  const Json document = describe_volume_settings(*record);
  co_return make_field_output(document);
}

CommandTask run_flatten(ClusterClient& client, const SnapshotArguments& arguments) {
  Runtime& runtime = *client.runtime;
  const auto volume = co_await get_volume(*client.metadata, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  SnapshotChange change{SnapshotAction::Flatten};
  Result<SnapshotState> state = SnapshotState();
  for (TimePoint progress_time = runtime.get_time() + kProgressInterval; volume->origin;) {
    state = co_await change_snapshots(client, *volume, change);
    FIRN_CO_RETURN_IF_ERROR(state);
    if (!state->has_ancestors || (!state->flattening && !state->reclaiming)) {
      break;
    }
    if (change.action == SnapshotAction::GetState && !state->sweep_error.empty()) {
      co_return make_error(ErrorCode::Unavailable,
                           "{}; volume '{}' is unharmed, and flattening continues in the "
                           "background once the cause is removed",
                           state->sweep_error, volume->name);
    }
    if (runtime.get_time() >= progress_time) {
      progress_time += kProgressInterval;
      fmt::print(stderr, "{} remain to be copied\n", format_size(state->inherited_bytes));
    }
    change.action = SnapshotAction::GetState;
    co_await runtime.sleep_for(kFlattenPollInterval);
  }
  CommandOutput output{
      {{"name", volume->name}, {"flattened", true}, {"holds_parent", state->has_ancestors}},
      fmt::format("Volume '{}' holds all of its data itself.\n", volume->name)};
  if (state->has_ancestors) {
    output.text += "Its parent's data is kept until its own clones are flattened or deleted.\n";
  }
  co_return output;
}

}  // namespace

void add_snapshot_commands(CLI::App& snapshot_group, CLI::App& volume_group,
                           CommandContext& context) {
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_command = [&](CLI::App& group, const char* name, const char* operand,
                               const char* description, auto action) {
    CLI::App* command = group.add_subcommand(name, description);
    const bool is_snapshot = std::string_view(operand) == "SNAPSHOT";
    command
        ->add_option(operand, arguments->name, is_snapshot ? "VOLUME@NAME" : "Name of the volume")
        ->required();
    set_cluster_action(*command, context, arguments, action);
    return command;
  };

  CLI::App* create =
      snapshot_group.add_subcommand("create", "Save every acknowledged write as a snapshot");
  create
      ->add_option("SNAPSHOT", arguments->names,
                   "VOLUME@NAME. Several give one crash-consistent state of a guest's volumes")
      ->required()
      ->expected(1, kSnapshotGroupSizeMax);
  set_cluster_action(*create, context, arguments, run_create);
  add_command(snapshot_group, "list", "VOLUME", "List the snapshots of a volume, oldest first",
              run_list)
      ->add_flag("--brief", arguments->brief, "Do not measure the space that they use");
  add_yes_flag(*add_command(snapshot_group, "delete", "SNAPSHOT", "Destroy a snapshot", run_delete),
               arguments->assume_yes);
  add_yes_flag(*add_command(snapshot_group, "rollback", "SNAPSHOT",
                            "Replace the content of a detached volume", run_rollback),
               arguments->assume_yes);

  CLI::App* command = add_command(volume_group, "clone", "SNAPSHOT",
                                  "Create a thin volume from a snapshot", run_clone);
  command->add_option("NEW", arguments->clone_name, "Name of the new volume")->required();
  command->add_option("--size", arguments->size, "Default and minimum: that of the snapshot");
  add_setting_options(*command, arguments->settings);
  command
      ->add_option("--stripe-width", arguments->settings.change.stripe_width,
                   "Disks (default: up to 128)")
      ->check(CLI::Range(1, 65535));
  add_command(volume_group, "flatten", "NAME",
              "Copy the data that a clone inherits, also while in use", run_flatten);
}

}  // namespace firn
