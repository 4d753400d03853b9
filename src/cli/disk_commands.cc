// `firn disk`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "operations/cluster_summary.h"
#include "operations/disk_changes.h"
#include "operations/disk_selection.h"
#include "operations/reports.h"
#include "runtime/concurrency.h"
#include "storage/disk_claim.h"

namespace firn {
namespace {

constexpr size_t kListedNameCountMax = 5;
constexpr size_t kReleaseConcurrency = 16;

struct DiskArguments {
  std::string disk;
  std::vector<std::string> disks;
  std::vector<std::string> server_names;
  std::vector<std::string> paths;
  std::string server_name;
  std::string path;
  std::string name;
  std::string size = "0";
  bool assume_yes = false;
  bool allow_data_loss = false;
  bool is_powered_off = false;
  bool cancel = false;
  bool wait = false;
};

CommandTask run_list(ClusterClient& client, const DiskArguments& /*arguments*/) {
  const auto disks = co_await report_disks(client);
  FIRN_CO_RETURN_IF_ERROR(disks);
  co_return CommandOutput{
      *disks, format_table(*disks, {"id", "name", "rack", "state", "mode", "capacity_bytes",
                                    "used_bytes", "appended_bytes", "column_count"})};
}

// A name selects only a disk that does not work.
Task<Result<DiskId>> select_lost_disk(ClusterClient& client, std::string text) {
  if (const Result<DiskId> disk_id = parse_id(text)) {
    co_return disk_id;
  }
  const auto cluster = co_await query_readable_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  const auto selected = select_disk(*cluster, text);
  FIRN_CO_RETURN_IF_ERROR(selected);
  const DiskId disk_id = (*selected)->record.id;
  if (is_disk_working(*cluster, disk_id)) {
    co_return make_error(
        ErrorCode::Conflict,
        "disk {} works; `firn disk replace` keeps three copies, or name it by its id {}", text,
        format_id(disk_id));
  }
  co_return disk_id;
}

CommandTask run_declare_lost(ClusterClient& client, const DiskArguments& arguments) {
  const Result<DiskId> disk_id = co_await select_lost_disk(client, arguments.disk);
  FIRN_CO_RETURN_IF_ERROR(disk_id);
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
  if (!arguments.assume_yes) {
    // The disk may have returned while the prompt waited.
    FIRN_CO_RETURN_IF_ERROR(co_await select_lost_disk(client, arguments.disk));
  }
  if (arguments.allow_data_loss) {
    FIRN_CO_RETURN_IF_ERROR(co_await declare_disk_lost(*client.metadata, *disk_id, true));
  } else {
    const std::set<DiskId> disk_ids{*disk_id};
    DiskLossEnvironment environment = get_loss_environment(client);
    environment.are_disks_powered_off = arguments.is_powered_off;
    FIRN_CO_RETURN_IF_ERROR(co_await declare_disks_lost(environment, disk_ids));
  }
  co_return CommandOutput{
      {{"id", id_text}, {"name", (*disk)->name}, {"state", "lost"}},
      fmt::format("Disk {} is lost. `firn status` shows the repair.\n", (*disk)->name)};
}

Task<Result<void>> release_device(ClusterClient& client, std::string path) {
  const Result<void> released =
      co_await storage::release_disk_by_force(*client.runtime, path, client.config.cluster_id);
  if (!released) {
    co_return make_error(released.error().code, "cannot release {}: {}", path,
                         released.error().message);
  }
  co_return released;
}

CommandTask run_release(ClusterClient& client, const DiskArguments& arguments) {
  const std::string path_list = format_name_list(arguments.paths, kListedNameCountMax);
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This states that no other host can write to {}: the previous one is off or "
                  "disconnected from the device. A host that is only paused or unreachable can "
                  "still damage the disk.",
                  path_list),
      arguments.assume_yes));
  // Each release first monitors its device for seconds.
  const auto release_by_index = [&](size_t index) {
    return release_device(client, arguments.paths[index]);
  };
  FIRN_CO_RETURN_IF_ERROR(
      co_await run_in_parallel(arguments.paths.size(), kReleaseConcurrency, release_by_index));
  co_return CommandOutput{{{"released_paths", arguments.paths}},
                          fmt::format("Released {}. Any server may open it now.\n", path_list)};
}

Task<Result<DiskRecord>> add_requested_disk(ClusterClient& client, std::string server_name,
                                            const DiskArguments& arguments) {
  const Result<uint64_t> size = parse_size(arguments.size);
  FIRN_CO_RETURN_IF_ERROR(size);
  const AddDiskRequest request{
      arguments.name.empty() ? get_default_disk_name(arguments.path) : arguments.name,
      arguments.path, *size};
  co_return co_await add_disk(client, server_name, request);
}

CommandTask run_add(ClusterClient& client, const DiskArguments& arguments) {
  const auto disk = co_await add_requested_disk(client, arguments.server_name, arguments);
  FIRN_CO_RETURN_IF_ERROR(disk);
  co_return CommandOutput{
      {{"id", format_id(disk->id)}, {"name", disk->name}, {"capacity_bytes", disk->capacity_bytes}},
      fmt::format("Added disk {} ({}) with {}. Rebalancing moves data to it.\n", disk->name,
                  format_id(disk->id), format_size(disk->capacity_bytes))};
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
  auto query = arguments.wait ? query_cluster(client) : query_readable_cluster(client);
  const auto cluster = co_await query;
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
  } else if (!arguments.cancel && column_ids.empty() && cluster->unreadable_volumes.empty()) {
    const DiskLossEnvironment environment = get_loss_environment(client);
    FIRN_CO_RETURN_IF_ERROR(co_await check_columns_recorded(environment, disk_ids));
  }
  const std::string name_list = format_name_list(names, kListedNameCountMax);
  CommandOutput output{
      {{"disks", names}, {"draining", !arguments.cancel}, {"column_count", column_ids.size()}},
      fmt::format("Draining {} columns from {}. `firn status` shows the progress.\n",
                  column_ids.size(), name_list)};
  if (arguments.cancel) {
    output.text = fmt::format("No longer draining {}. Running moves finish.\n", name_list);
  } else if (column_ids.empty() && cluster->unreadable_volumes.empty()) {
    output.text =
        fmt::format("Drained {}. `firn disk replace` retires a disk for good.\n", name_list);
  }
  co_return output;
}

CommandTask run_exempt(ClusterClient& client, const DiskArguments& arguments) {
  const auto cluster = co_await query_readable_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  const auto disks = select_disks(*cluster, arguments);
  FIRN_CO_RETURN_IF_ERROR(disks);
  std::vector<std::string> names;
  for (const DiskReport* disk : *disks) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await set_disk_exempt(*client.metadata, disk->record.id, !arguments.cancel));
    names.push_back(disk->record.name);
  }
  co_return CommandOutput{{{"disks", names}, {"exempt", !arguments.cancel}},
                          fmt::format("The controller {} {} by itself.\n",
                                      arguments.cancel ? "may drain" : "does not drain",
                                      format_name_list(names, kListedNameCountMax))};
}

std::string describe_retirement(const std::vector<RetiredDisk>& disks) {
  std::string text;
  for (const auto& [disk, works] : disks) {
    text += fmt::format("This {} disk {} ({}).\n",
                        works ? "moves all replicas off" : "gives up the replicas on the unusable",
                        disk.name, format_id(disk.id));
  }
  return text + "A retired disk can never be used again without being wiped.";
}

// A repeated command must not retire the successor of the disk that it named the first time.
Result<void> check_no_successor_named(const ClusterHealth& cluster,
                                      const std::vector<std::string>& texts) {
  for (const DiskReport& predecessor : cluster.disks) {
    const std::string& name = predecessor.record.name;
    if (predecessor.record.state != DiskState::Lost || std::ranges::count(texts, name) == 0) {
      continue;
    }
    const auto disk = select_disk(cluster, name);
    if (disk && is_disk_working(cluster, (*disk)->record.id)) {
      return make_error(ErrorCode::Conflict,
                        "disk {0} ({1}) is already lost, and its successor {2} works; to retire "
                        "that one too, name it by its id",
                        name, format_id(predecessor.record.id), format_id((*disk)->record.id));
    }
  }
  return {};
}

CommandTask run_replace(ClusterClient& client, const DiskArguments& arguments) {
  auto cluster = co_await query_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  const auto selected = select_disks(*cluster, arguments);
  FIRN_CO_RETURN_IF_ERROR(selected);
  FIRN_CO_RETURN_IF_ERROR(check_no_successor_named(*cluster, arguments.disks));
  if (selected->size() > 1 && !arguments.path.empty()) {
    co_return make_error(ErrorCode::InvalidArgument, "--with replaces one disk, but {} are named",
                         selected->size());
  }
  std::vector<RetiredDisk> disks;
  Json document = {{"state", "lost"}};
  for (const DiskReport* disk : *selected) {
    disks.push_back({disk->record, is_disk_working(*cluster, disk->record.id)});
    document["disks"].push_back({{"id", format_id(disk->record.id)}, {"name", disk->record.name}});
  }
  if (disks.size() == 1) {
    document.update(Json(document["disks"][0]));
  }
  FIRN_CO_RETURN_IF_ERROR(
      co_await check_disk_loss(get_loss_environment(client), list_unusable_ids(disks)));
  const DiskRecord& first = disks.front().record;
  if (!arguments.path.empty() && first.in_maintenance &&
      !check_drain(*cluster, {first.id}, !list_cluster_columns(*cluster, {first.id}).empty())) {
    co_return make_error(ErrorCode::Conflict,
                         "the new disk would join the maintenance of {0}, and take no columns; run "
                         "`firn server maintenance exit {0}` first",
                         first.server_name);
  }
  FIRN_CO_RETURN_IF_ERROR(confirm_action(describe_retirement(disks), arguments.assume_yes));
  if (!arguments.path.empty()) {
    const auto added = co_await add_requested_disk(client, first.server_name, arguments);
    FIRN_CO_RETURN_IF_ERROR(added);
    if (added->id == first.id) {
      co_return make_error(ErrorCode::Conflict, "{} holds disk {} itself, which works again",
                           arguments.path, first.name);
    }
    document["new_id"] = format_id(added->id);
  }
  if (!arguments.path.empty() || !arguments.assume_yes) {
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

  CLI::App& release =
      *disk.add_subcommand("release", "Let this host open disks that another has not closed");
  release.add_option("PATH", arguments->paths, "Devices or files on this host")->required();
  add_yes_flag(release, arguments->assume_yes);
  set_cluster_action(release, context, arguments, run_release);

  CLI::App& drain = *disk.add_subcommand("drain", "Move all replicas off disks");
  add_selection_options(drain, *arguments);
  drain.add_flag("--cancel", arguments->cancel, "Stop draining, and use the disks again")
      ->excludes(drain.add_flag("--wait", arguments->wait, "Return when the disks are empty"));
  set_cluster_action(drain, context, arguments, run_drain);

  CLI::App& exempt = *disk.add_subcommand("exempt", "Keep the controller from draining disks");
  add_selection_options(exempt, *arguments);
  exempt.add_flag("--cancel", arguments->cancel, "End the exemption");
  set_cluster_action(exempt, context, arguments, run_exempt);

  CLI::App& replace =
      *disk.add_subcommand("replace", "Copy the replicas of disks elsewhere and retire them");
  add_selection_options(replace, *arguments);
  replace.add_option("--with", arguments->path, "First add this device to the same server")
      ->type_name("PATH");
  add_new_disk_options(replace, *arguments);
  add_yes_flag(replace, arguments->assume_yes);
  set_cluster_action(replace, context, arguments, run_replace);

  CLI::App& declare = *disk.add_subcommand("declare-lost", "Replace a disk's replicas, for good");
  declare.add_option("DISK", arguments->disk, "An id, or the name of a disk that does not work")
      ->required();
  add_yes_flag(declare, arguments->assume_yes);
  declare.add_flag("--allow-data-loss", arguments->allow_data_loss,
                   "Proceed even if no other working disk holds the data of a column");
  declare.add_flag("--powered-off", arguments->is_powered_off,
                   "State that no host can reach the disk, if its writers cannot confirm that");
  set_cluster_action(declare, context, arguments, run_declare_lost);
}

}  // namespace firn
