// `firn disk`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/quantities.h"
#include "cli/commands/admin_commands.h"
#include "cli/operations/cluster_summary.h"
#include "cli/operations/disk_selection.h"
#include "cli/operations/reports.h"
#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "metadata/record_cache.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRegistrationTimeout = 30s;
constexpr size_t kListedNameCountMax = 5;

struct DiskArguments {
  std::string disk;
  std::vector<std::string> disks;
  std::vector<std::string> server_names;
  std::string server_name;
  std::string path;
  std::string name;
  std::string size = "0";
  bool assume_yes = false;
  bool allow_data_loss = false;
  bool cancel = false;
  bool wait = false;
};

using CommandTask = Task<Result<CommandOutput>>;

CommandTask run_list(ClusterClient& client, const DiskArguments& /*arguments*/) {
  const auto disks = co_await report_disks(client);
  FIRN_CO_RETURN_IF_ERROR(disks);
  co_return CommandOutput{
      *disks, format_table(*disks, {"id", "name", "rack", "state", "mode", "capacity_bytes",
                                    "used_bytes", "appended_bytes", "column_count"})};
}

CommandTask run_declare_lost(ClusterClient& client, const DiskArguments& arguments) {
  Result<DiskId> disk_id = parse_id(arguments.disk);
  if (!disk_id) {
    const auto cluster = co_await query_cluster(client);
    FIRN_CO_RETURN_IF_ERROR(cluster);
    const auto selected = select_disk(*cluster, arguments.disk);
    FIRN_CO_RETURN_IF_ERROR(selected);
    if ((*selected)->status && (*selected)->status->failure.empty()) {
      co_return make_error(
          ErrorCode::Conflict,
          "disk {} works; `firn disk replace` keeps three copies, or name it by its id {}",
          arguments.disk, format_id((*selected)->record.id));
    }
    disk_id = (*selected)->record.id;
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

// Returns the address of the server's thread with the fewest disks.
Task<Result<std::string>> select_server_thread(ClusterClient& client, std::string server_name,
                                               std::string disk_name) {
  const auto cluster = co_await query_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  std::map<std::string, size_t> disk_counts;
  std::optional<std::string> silent_address;
  for (const DiskReport& disk : cluster->disks) {
    if (disk.record.server_name != server_name) {
      continue;
    }
    if (!disk.status) {
      silent_address = disk.record.address;
      continue;
    }
    ++disk_counts[disk.record.address];
    if (disk.record.name == fmt::format("{}/{}", server_name, disk_name) &&
        disk.status->failure.empty()) {
      co_return make_error(ErrorCode::AlreadyExists,
                           "disk {} exists and works; choose another name with --name",
                           disk.record.name);
    }
  }
  if (disk_counts.empty() && !silent_address) {
    co_return make_error(ErrorCode::NotFound,
                         "no disk is registered for server '{}'; a new server joins when you start "
                         "`firn server` on it",
                         server_name);
  }
  co_return disk_counts.empty() ? *silent_address
                                : std::ranges::min_element(disk_counts, {}, [](const auto& entry) {
                                    return entry.second;
                                  })->first;
}

Task<Result<DiskRecord>> find_registered_disk(ClusterClient& client, DiskId disk_id) {
  const auto record = co_await find_record<DiskRecord>(*client.metadata, format_id(disk_id));
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record || (*record)->state != DiskState::Up) {
    co_return make_error(ErrorCode::Unavailable,
                         "the server has added disk {}, but has not registered it in etcd yet",
                         format_id(disk_id));
  }
  co_return **record;
}

Task<Result<DiskRecord>> add_disk(ClusterClient& client, std::string server_name,
                                  const DiskArguments& arguments) {
  const Result<uint64_t> size = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size);
  const AddDiskRequest request{
      arguments.name.empty() ? get_default_disk_name(arguments.path) : arguments.name,
      arguments.path, *size};
  FIRN_CO_RETURN_IF_ERROR(validate_name("server", server_name));
  if (const Result<void> valid = validate_name("disk", request.name); !valid) {
    co_return make_error(valid.error().code, "{}; --name sets the name", valid.error().message);
  }
  const auto address = co_await select_server_thread(client, server_name, request.name);
  FIRN_CO_RETURN_IF_ERROR(address);
  const auto reply = co_await client.rpc->call(*address, request);
  if (!reply) {
    const bool is_denied = reply.error().message.ends_with(std::generic_category().message(EACCES));
    co_return make_error(
        reply.error().code, "server '{}': {}{}", server_name, reply.error().message,
        is_denied ? "; name the GPT partition firn-*, or make the server's user its owner" : "");
  }
  const auto attempt = [&] { return find_registered_disk(client, reply->disk_id); };
  co_return co_await retry_for(*client.runtime, kRegistrationTimeout, attempt);
}

CommandTask run_add(ClusterClient& client, const DiskArguments& arguments) {
  const auto disk = co_await add_disk(client, arguments.server_name, arguments);
  FIRN_CO_RETURN_IF_ERROR(disk);
  co_return CommandOutput{
      {{"id", format_id(disk->id)}, {"name", disk->name}, {"capacity_bytes", disk->capacity_bytes}},
      fmt::format("Added disk {} ({}) with {}. Rebalancing moves data to it.\n", disk->name,
                  format_id(disk->id), format_size(disk->capacity_bytes))};
}

// Waits until no column names one of `disk_ids`, and those that did have three active members.
Task<Result<void>> wait_until_unused(ClusterClient& client, std::set<DiskId> disk_ids,
                                     std::set<ColumnId> column_ids) {
  const RecordCache<VolumeRecord> volumes(*client.runtime, *client.metadata);
  const RecordCache<DiskRecord> disks(*client.runtime, *client.metadata);
  const GetControllerProgressRequest request;
  ProgressPrinter printer(*client.runtime);
  while (true) {
    co_await client.runtime->sleep_for(kPollInterval);
    const auto progress = co_await call_leader(client, request);
    if (!volumes.is_loaded() || !disks.is_loaded()) {
      continue;
    }
    size_t remaining_count = 0;
    for (const auto& [name, volume] : volumes.get_records()) {
      column_ids.merge(list_member_columns(volume, disk_ids));
      for (uint32_t index = 0; index < volume.columns.size(); ++index) {
        remaining_count += column_ids.contains({volume.id, index}) &&
                                   !is_complete_without(volume.columns[index], disk_ids)
                               ? 1
                               : 0;
      }
    }
    if (remaining_count == 0) {
      co_return {};
    }
    for (const DiskId disk_id : disk_ids) {
      const auto disk = disks.get_records().find(format_id(disk_id));
      if (disk != disks.get_records().end() && !disk->second.draining &&
          disk->second.state != DiskState::Lost) {
        co_return make_error(ErrorCode::Conflict, "the drain of {} was cancelled",
                             disk->second.name);
      }
      if (progress && std::ranges::count(progress->blocked_disk_ids, disk_id) != 0) {
        co_return make_error(
            ErrorCode::NoSpace,
            "no disk in a suitable failure domain has room for a column of disk {}; "
            "the drain continues when you add one",
            format_id(disk_id));
      }
    }
    printer.print_line(fmt::format("{} of {} columns left{}", remaining_count, column_ids.size(),
                                   progress ? "" : "; no controller responds"));
  }
}

std::set<ColumnId> list_cluster_columns(const ClusterHealth& cluster,
                                        const std::set<DiskId>& disk_ids) {
  std::set<ColumnId> column_ids;
  for (const VolumeReport& volume : cluster.volumes) {
    column_ids.merge(list_member_columns(volume.record, disk_ids));
  }
  return column_ids;
}

// Returns the disks of DISK... and --server, each once.
Result<std::vector<const DiskReport*>> select_disks(const ClusterHealth& cluster,
                                                    const DiskArguments& arguments) {
  auto disks = select_server_disks(cluster, arguments.server_names);
  FIRN_RETURN_IF_ERROR(disks);
  for (const std::string& text : arguments.disks) {
    const auto disk = select_disk(cluster, text);
    FIRN_RETURN_IF_ERROR(disk);
    if (std::ranges::count(*disks, *disk) == 0) {
      disks->push_back(*disk);
    }
  }
  if (disks->empty()) {
    return make_error(ErrorCode::InvalidArgument, "name at least one disk, or pass --server");
  }
  return disks;
}

CommandTask run_drain(ClusterClient& client, const DiskArguments& arguments) {
  const auto cluster = co_await query_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  const auto disks = select_disks(*cluster, arguments);
  FIRN_CO_RETURN_IF_ERROR(disks);
  std::set<DiskId> disk_ids;
  std::vector<std::string> names;
  for (const DiskReport* disk : *disks) {
    disk_ids.insert(disk->record.id);
    names.push_back(disk->record.name);
  }
  if (!arguments.cancel) {
    FIRN_CO_RETURN_IF_ERROR(check_drain(*cluster, disk_ids));
  }
  for (const DiskId disk_id : disk_ids) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await set_disk_draining(*client.metadata, disk_id, !arguments.cancel));
  }
  std::set<ColumnId> column_ids = list_cluster_columns(*cluster, disk_ids);
  if (arguments.wait) {
    FIRN_CO_RETURN_IF_ERROR(co_await wait_until_unused(client, disk_ids, column_ids));
    column_ids.clear();
  }
  const std::string name_list = format_name_list(names, kListedNameCountMax);
  CommandOutput output{
      {{"disks", names}, {"draining", !arguments.cancel}, {"column_count", column_ids.size()}},
      fmt::format("Draining {} columns from {}. `firn status` shows the progress.\n",
                  column_ids.size(), name_list)};
  if (arguments.cancel) {
    output.text = fmt::format("No longer draining {}. Running moves finish.\n", name_list);
  } else if (column_ids.empty()) {
    output.text =
        fmt::format("Drained {}. `firn disk replace` retires a disk for good.\n", name_list);
  }
  co_return output;
}

struct RetiredDisk {
  DiskRecord record;
  bool works = false;
};

std::string describe_retirement(const std::vector<RetiredDisk>& disks) {
  std::string text;
  for (const auto& [disk, works] : disks) {
    text += fmt::format("This {} disk {} ({}).\n",
                        works ? "moves all replicas off" : "gives up the replicas on the unusable",
                        disk.name, format_id(disk.id));
  }
  return text + "A retired disk can never be used again without being wiped.";
}

// A working disk keeps its copies until they are replaced. Any other is given up first.
Task<Result<size_t>> retire_disks(ClusterClient& client, const ClusterHealth& cluster,
                                  std::vector<RetiredDisk> disks) {
  std::set<DiskId> disk_ids;
  for (const RetiredDisk& disk : disks) {
    disk_ids.insert(disk.record.id);
  }
  FIRN_CO_RETURN_IF_ERROR(check_drain(cluster, disk_ids));
  for (const RetiredDisk& disk : disks) {
    Task<Result<DiskRecord>> start = disk.works
                                         ? set_disk_draining(*client.metadata, disk.record.id, true)
                                         : declare_disk_lost(*client.metadata, disk.record.id);
    FIRN_CO_RETURN_IF_ERROR(co_await start);
  }
  const std::set<ColumnId> column_ids = list_cluster_columns(cluster, disk_ids);
  FIRN_CO_RETURN_IF_ERROR(co_await wait_until_unused(client, disk_ids, column_ids));
  for (const RetiredDisk& disk : disks) {
    if (disk.works) {
      FIRN_CO_RETURN_IF_ERROR(co_await declare_disk_lost(*client.metadata, disk.record.id));
    }
  }
  co_return column_ids.size();
}

CommandTask run_replace(ClusterClient& client, const DiskArguments& arguments) {
  auto cluster = co_await query_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  const auto selected = select_disks(*cluster, arguments);
  FIRN_CO_RETURN_IF_ERROR(selected);
  if (selected->size() > 1 && !arguments.path.empty()) {
    co_return make_error(ErrorCode::InvalidArgument, "--with replaces one disk, but {} are named",
                         selected->size());
  }
  std::vector<RetiredDisk> disks;
  Json document = {{"state", "lost"}};
  for (const DiskReport* disk : *selected) {
    disks.push_back({disk->record, disk->status && disk->status->failure.empty()});
    document["disks"].push_back({{"id", format_id(disk->record.id)}, {"name", disk->record.name}});
  }
  if (disks.size() == 1) {
    document.update(Json(document["disks"][0]));
  }
  FIRN_CO_RETURN_IF_ERROR(confirm_action(describe_retirement(disks), arguments.assume_yes));
  const DiskRecord& first = disks.front().record;
  if (!arguments.path.empty()) {
    const auto added = co_await add_disk(client, first.server_name, arguments);
    FIRN_CO_RETURN_IF_ERROR(added);
    if (added->id == first.id) {
      co_return make_error(ErrorCode::Conflict, "{} holds disk {} itself, which works again",
                           arguments.path, first.name);
    }
    document["new_id"] = format_id(added->id);
    cluster = co_await query_cluster(client);
    FIRN_CO_RETURN_IF_ERROR(cluster);
  }
  const Result<size_t> column_count = co_await retire_disks(client, *cluster, disks);
  FIRN_CO_RETURN_IF_ERROR(column_count);
  co_return CommandOutput{
      document, fmt::format("Retired {}; {} columns have three copies elsewhere.\n"
                            "Remove each path that is no longer used from server.disks.\n",
                            disks.size() == 1 ? first.name : fmt::format("{} disks", disks.size()),
                            *column_count)};
}

void add_selection_options(CLI::App& command, DiskArguments& arguments) {
  command.add_option("DISK", arguments.disks, "Ids, or names such as server3/disk1");
  command.add_option("--server", arguments.server_names, "All disks of this server")
      ->allow_extra_args(false);
}

void add_new_disk_options(CLI::App& command, DiskArguments& arguments) {
  command.add_option("--name", arguments.name, "Of the new disk; default: the file name of PATH");
  command
      .add_option("--size", arguments.size, "Create PATH as a file of this size if it is missing")
      ->type_name("SIZE");
}

}  // namespace

void add_disk_commands(CLI::App& app, CommandContext& context) {
  CLI::App& disk = add_command_group(app, "disk", "Inspect, add and remove disks");
  const auto arguments = std::make_shared<DiskArguments>();
  set_cluster_action(*disk.add_subcommand("list", "Probe and list all disks"), context, arguments,
                     run_list);

  CLI::App& add = *disk.add_subcommand("add", "Give a running server a further disk");
  add.add_option("SERVER", arguments->server_name, "From `firn server list`")->required();
  add.add_option("PATH", arguments->path, "An empty device or file on that server")->required();
  add_new_disk_options(add, *arguments);
  set_cluster_action(add, context, arguments, run_add);

  CLI::App& drain = *disk.add_subcommand("drain", "Move all replicas off disks");
  add_selection_options(drain, *arguments);
  drain.add_flag("--cancel", arguments->cancel, "Stop draining, and use the disks again")
      ->excludes(drain.add_flag("--wait", arguments->wait, "Return when the disks are empty"));
  set_cluster_action(drain, context, arguments, run_drain);

  CLI::App& replace =
      *disk.add_subcommand("replace", "Copy the replicas of disks elsewhere and retire them");
  add_selection_options(replace, *arguments);
  replace.add_option("--with", arguments->path, "First add this device to the same server")
      ->type_name("PATH");
  add_new_disk_options(replace, *arguments);
  replace.add_flag("--yes", arguments->assume_yes, "Do not ask for confirmation");
  set_cluster_action(replace, context, arguments, run_replace);

  CLI::App& declare = *disk.add_subcommand("declare-lost", "Replace a disk's replicas, for good");
  declare.add_option("DISK", arguments->disk, "An id, or the name of a disk that does not work")
      ->required();
  declare.add_flag("--yes", arguments->assume_yes, "Do not ask for confirmation");
  declare.add_flag("--allow-data-loss", arguments->allow_data_loss,
                   "Proceed even if the disk holds the last replica of a column");
  set_cluster_action(declare, context, arguments, run_declare_lost);
}

}  // namespace firn
