// `firn metadata`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "controller/metadata_rebuild.h"
#include "controller/volume_evidence.h"
#include "metadata/rebuild_state.h"
#include "operations/cluster_summary.h"

namespace firn {
namespace {

constexpr size_t kListedNameCountMax = 10;
constexpr size_t kBackupBytesMax = 2 * kGiB;

struct MetadataArguments {
  std::string path;  // Empty for a rebuild.
  std::vector<std::string> discarded_ids;
  std::vector<std::string> accepted_fork_ids;
  bool assume_yes = false;
};

size_t count_volumes(const MetadataBackup& backup) {
  return std::ranges::count_if(backup.content.entries, [](const KeyValue& entry) {
    return entry.key.starts_with(VolumeRecord::kPrefix);
  });
}

Result<MetadataBackup> load_backup(const Config& config, const Path& path) {
  const Result<std::string> bytes = read_file(path, kBackupBytesMax);
  FIRN_RETURN_IF_ERROR(bytes);
  Result<MetadataBackup> backup = decode_metadata_backup(*bytes);
  if (!backup) {
    return make_error(backup.error().code, "cannot use '{}': {}", path.string(),
                      backup.error().message);
  }
  if (backup->cluster_id != config.cluster_id) {
    return make_error(ErrorCode::Conflict, "'{}' is a backup of cluster {}, but this is cluster {}",
                      path.string(), format_id(backup->cluster_id), format_id(config.cluster_id));
  }
  return backup;
}

// A periodic backup must not replace the last good one after etcd has lost its content.
Result<void> check_replaceable(const Config& config, const Path& path, const MetadataBackup& backup,
                               bool is_rebuilding) {
  if (!path_exists(path)) {
    return {};
  }
  const Result<MetadataBackup> previous = load_backup(config, path);
  if (!previous) {
    return make_error(ErrorCode::AlreadyExists,
                      "'{}' exists and is no backup of this cluster; choose another path",
                      path.string());
  }
  // A new etcd counts its revisions from 1.
  const bool is_restored =
      std::ranges::count(backup.content.entries, get_restored_backup_key(*previous),
                         &KeyValue::key) != 0;
  if ((backup.content.revision < previous->content.revision && !is_restored) ||
      (count_volumes(backup) == 0 && count_volumes(*previous) != 0)) {
    return make_error(ErrorCode::Conflict,
                      "etcd has no volumes or a lower revision than '{}', so it may have lost its "
                      "content; keep that file and choose another path",
                      path.string());
  }
  const auto lacks_keys = [](const MetadataBackup& candidate) {
    return std::ranges::count(candidate.content.entries, kLacksBackupKey, &KeyValue::key) != 0;
  };
  const bool was_rebuilding =
      std::ranges::any_of(previous->content.entries, [](const KeyValue& entry) {
        return entry.key == kRebuildStateKey && entry.value == kRebuildIncomplete;
      });
  if ((is_rebuilding && !was_rebuilding) || (lacks_keys(backup) && !lacks_keys(*previous))) {
    return make_error(ErrorCode::Conflict,
                      "etcd has lost its content, and has not been restored from '{}' completely; "
                      "run `firn metadata restore`, or keep that file and choose another path",
                      path.string());
  }
  return {};
}

CommandTask run_backup(ClusterClient& client, const MetadataArguments& arguments) {
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_rebuilding);
  const auto backup = co_await create_metadata_backup(*client.metadata, client.config.cluster_id);
  FIRN_CO_RETURN_IF_ERROR(backup);
  FIRN_CO_RETURN_IF_ERROR(
      check_replaceable(client.config, arguments.path, *backup, *is_rebuilding));
  FIRN_CO_RETURN_IF_ERROR(write_file(arguments.path, encode_metadata_backup(*backup), 0600));
  const Json document = {{"path", make_absolute(arguments.path).string()},
                         {"revision", backup->content.revision},
                         {"key_count", backup->content.entries.size()},
                         {"volume_count", count_volumes(*backup)}};
  co_return make_field_output(document);
}

CommandOutput describe_rebuild(const RebuildReport& report) {
  std::vector<std::string> restored_names;
  std::vector<std::string> lost_names;
  std::vector<std::string> migration_names;
  std::vector<std::string> incomplete_names;
  for (const VolumeRecord& volume : report.restored_volumes) {
    restored_names.push_back(volume.name);
    if (std::ranges::count(volume.columns, kUnknownColumnVersion, &ColumnMembership::version) > 0) {
      incomplete_names.push_back(volume.name);
    }
    if (volume.attachment && volume.attachment->lost) {
      lost_names.push_back(volume.name);
    } else if (report.ended_migration_ids.contains(volume.id)) {
      migration_names.push_back(volume.name);
    }
  }
  std::vector<std::string> silent_ids;
  std::ranges::transform(report.silent_disk_ids, std::back_inserter(silent_ids), format_id);
  std::vector<std::string> required_ids;
  std::ranges::transform(report.required_disk_ids, std::back_inserter(required_ids), format_id);
  CommandOutput output{{{"restored_volumes", restored_names},
                        {"current_volume_count", report.current_volume_count},
                        {"lost_attachments", lost_names},
                        {"incomplete_volumes", incomplete_names},
                        {"ended_migrations", migration_names},
                        {"deleted_volumes", report.deleted_volume_names},
                        {"deferred_volumes", Json::array()},
                        {"required_disks", required_ids},
                        {"silent_disks", silent_ids},
                        {"responding_servers", report.responding_server_names},
                        {"complete", report.is_complete}},
                       fmt::format("Restored {} volumes; {} needed no change; {} are deferred.\n",
                                   restored_names.size(), report.current_volume_count,
                                   report.deferred_volumes.size()),
                       report.is_complete ? 0 : 1};
  const auto add_list = [&](std::string_view heading, const std::vector<std::string>& names) {
    if (!names.empty()) {
      output.text += fmt::format("{}: {}\n", heading, format_name_list(names, kListedNameCountMax));
    }
  };
  add_list("Deleted since the backup or etcd snapshot", report.deleted_volume_names);
  add_list("These lack a column; start any server that is still missing, or salvage them",
           incomplete_names);
  add_list("Attach these again, because their attachments cannot resume", lost_names);
  add_list("These stay on the sources of their migrations; restart a guest that had moved",
           migration_names);
  for (size_t index = 0; const DeferredVolume& volume : report.deferred_volumes) {
    output.json["deferred_volumes"].push_back(
        {{"id", format_id(volume.id)}, {"name", volume.name}, {"reason", volume.reason}});
    if (index++ < kListedNameCountMax) {
      output.text += fmt::format("  {} {}: {}\n", format_id(volume.id), volume.name, volume.reason);
    }
  }
  add_list("Start the servers of these disks; declare lost only those that are gone", required_ids);
  output.text += fmt::format(
      "Disks of {} servers responded; {} known disks did not. If the cluster has more servers, "
      "start them and repeat this command: a volume that is stored only there cannot be found.\n",
      report.responding_server_names.size(), silent_ids.size());
  if (report.is_complete) {
    output.text += "The controllers and agents can be started.\n";
  } else if (report.deferred_volumes.empty()) {
    output.text += "The silent disks may hold further volumes, so the rebuild is incomplete.\n";
  } else {
    output.text +=
        "Then repeat this command. If a deferred volume was deleted, --discard ID destroys its "
        "remains.\n";
  }
  return output;
}

// Deletes the volumes `volume_ids` if `report` defers each that is not deleted yet, and otherwise
// none. So an id that is mistyped, or whose disks have returned since, destroys nothing.
CommandTask discard_volumes(ClusterClient& client, RebuildOptions options,
                            std::set<VolumeId> volume_ids, RebuildReport report) {
  for (const VolumeId volume_id : volume_ids) {
    const Result<KeyValue> tombstone = co_await client.metadata->get(get_tombstone_key(volume_id));
    FIRN_CO_RETURN_IF_ERROR(tombstone);
    if (!tombstone->value &&
        std::ranges::count(report.deferred_volumes, volume_id, &DeferredVolume::id) == 0) {
      fmt::print(stderr,
                 "firn: nothing was discarded, because volume {} is not deferred; if it has a "
                 "record, delete it with `firn volume delete`\n",
                 format_id(volume_id));
      CommandOutput output = describe_rebuild(report);
      output.exit_status = 1;
      co_return output;
    }
  }
  options.discarded_ids = std::move(volume_ids);
  auto final_report =
      co_await rebuild_metadata(*client.runtime, *client.metadata, *client.rpc, std::move(options));
  FIRN_CO_RETURN_IF_ERROR(final_report);
  final_report->current_volume_count -=
      std::min(final_report->current_volume_count, report.restored_volumes.size());
  std::ranges::move(report.restored_volumes, std::back_inserter(final_report->restored_volumes));
  co_return describe_rebuild(*final_report);
}

Result<std::set<VolumeId>> parse_volume_ids(const std::vector<std::string>& texts) {
  std::set<VolumeId> volume_ids;
  for (const std::string& text : texts) {
    const Result<VolumeId> volume_id = parse_id(text);
    FIRN_RETURN_IF_ERROR(volume_id);
    volume_ids.insert(*volume_id);
  }
  return volume_ids;
}

CommandTask run_rebuild(ClusterClient& client, const MetadataArguments& arguments) {
  RebuildOptions options;
  if (!arguments.path.empty()) {
    Result<MetadataBackup> backup = load_backup(client.config, arguments.path);
    FIRN_CO_RETURN_IF_ERROR(backup);
    options.backup = std::move(*backup);
  }
  const Result<std::set<VolumeId>> discarded_ids = parse_volume_ids(arguments.discarded_ids);
  FIRN_CO_RETURN_IF_ERROR(discarded_ids);
  const Result<std::set<VolumeId>> fork_ids = parse_volume_ids(arguments.accepted_fork_ids);
  FIRN_CO_RETURN_IF_ERROR(fork_ids);
  options.accepted_fork_ids = *fork_ids;
  std::string consequence =
      "This fences every volume whose record is missing or outdated. An agent that still serves "
      "one disconnects its guest, so stop the agents first.";
  if (!arguments.discarded_ids.empty()) {
    consequence += fmt::format(" It destroys all data of the volumes {}.",
                               fmt::join(arguments.discarded_ids, ", "));
  }
  if (!fork_ids->empty()) {
    consequence += fmt::format(" The volumes {} lose the writes that their common members lack.",
                               fmt::join(arguments.accepted_fork_ids, ", "));
  }
  FIRN_CO_RETURN_IF_ERROR(confirm_action(consequence, arguments.assume_yes));
  const auto report =
      co_await rebuild_metadata(*client.runtime, *client.metadata, *client.rpc, options);
  FIRN_CO_RETURN_IF_ERROR(report);
  if (!discarded_ids->empty()) {
    co_return co_await discard_volumes(client, options, *discarded_ids, *report);
  }
  co_return describe_rebuild(*report);
}

}  // namespace

void add_metadata_commands(CLI::App& app, CommandContext& context) {
  CLI::App& metadata =
      add_command_group(app, "metadata", "Back up and recover the content of etcd");
  const auto arguments = std::make_shared<MetadataArguments>();
  CLI::App& backup = *metadata.add_subcommand("backup", "Save all keys to a file");
  CLI::App& restore = *metadata.add_subcommand("restore", "Recover from a backup and the disks");
  CLI::App& rebuild = *metadata.add_subcommand("rebuild", "Recover from the disks alone");
  for (CLI::App* command : {&backup, &restore}) {
    command->add_option("FILE", arguments->path)->required()->check([](const std::string& path) {
      return path.empty() ? "the path is empty" : "";
    });
  }
  set_cluster_action(backup, context, arguments, run_backup);
  for (CLI::App* command : {&restore, &rebuild}) {
    command->add_option("--discard", arguments->discarded_ids, "Delete this deferred volume's data")
        ->type_name("ID")
        ->allow_extra_args(false);
    command
        ->add_option(
            "--accept-fork", arguments->accepted_fork_ids,
            "Restore this deferred volume from the member that its forked memberships share")
        ->type_name("ID")
        ->allow_extra_args(false);
    add_yes_flag(*command, arguments->assume_yes);
    set_cluster_action(*command, context, arguments, run_rebuild);
  }
}

}  // namespace firn
