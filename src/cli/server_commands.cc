// `firn server ok-to-stop` and `firn server maintenance`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "controller/disk_administration.h"
#include "controller/disk_loss.h"
#include "controller/link_probe.h"
#include "controller/stop_check.h"
#include "metadata/record_store.h"
#include "operations/cluster_summary.h"
#include "operations/disk_selection.h"
#include "operations/reports.h"
#include "support/progress_printer.h"

namespace firn {
namespace {

constexpr size_t kListedNameCountMax = 5;
constexpr size_t kUpdateConcurrency = 8;
constexpr Duration kCheckInterval = 500ms;

struct ServerArguments {
  std::vector<std::string> server_names;
  std::string rack;
  std::string wait_duration = "0";
  bool force = false;
};

struct SelectedServers {
  std::set<std::string> names;
  std::vector<DiskId> disk_ids;
  StopCheck check;
};

// Repeats the check while stopping is unsafe, until --wait has passed since `start_time`.
Task<Result<SelectedServers>> check_servers(ClusterClient& client, const ServerArguments& arguments,
                                            TimePoint start_time) {
  const Result<Duration> wait_duration = parse_duration(arguments.wait_duration);
  FIRN_CO_RETURN_IF_ERROR(wait_duration);
  if (arguments.server_names.empty() && arguments.rack.empty()) {
    co_return make_error(ErrorCode::InvalidArgument, "name at least one server, or pass --rack");
  }
  const TimePoint deadline = start_time + *wait_duration;
  ProgressPrinter printer(*client.runtime);
  while (true) {
    auto cluster = co_await query_cluster(client);
    FIRN_CO_RETURN_IF_ERROR(cluster);
    FIRN_CO_RETURN_IF_ERROR(co_await probe_links_of_current_records(*client.metadata, *client.rpc,
                                                                    kProbeTimeout, *cluster));
    const auto disks = select_server_disks(*cluster, arguments.server_names, arguments.rack);
    FIRN_CO_RETURN_IF_ERROR(disks);
    SelectedServers servers;
    for (const DiskReport* disk : *disks) {
      servers.names.insert(disk->record.server_name);
      servers.disk_ids.push_back(disk->record.id);
    }
    servers.check = check_server_stop(*cluster, servers.names);
    if (servers.check.unsafe_column_count == 0 && !arguments.force) {
      // The check knows only the columns that etcd has.
      const std::set<DiskId> disk_ids(servers.disk_ids.begin(), servers.disk_ids.end());
      const DiskLossEnvironment environment{*client.runtime, *client.metadata, *client.rpc};
      FIRN_CO_RETURN_IF_ERROR(co_await check_columns_recorded(environment, disk_ids));
    }
    if (servers.check.unsafe_column_count == 0 || client.runtime->get_time() >= deadline) {
      co_return servers;
    }
    printer.print_line(fmt::format("waiting for {} columns", servers.check.unsafe_column_count));
    co_await client.runtime->sleep_for(kCheckInterval);
  }
}

std::string format_names(const std::set<std::string>& names) {
  return format_name_list({names.begin(), names.end()}, kListedNameCountMax);
}

std::string explain_refusal(const SelectedServers& servers) {
  const StopCheck& check = servers.check;
  if (!check.unprobed_agent_names.empty() && check.awaited_disk_names.empty()) {
    return fmt::format(
        "it is unknown whether {} would reach the remaining copies of {}; start or evacuate an "
        "agent that does not answer, and complete or cancel a migration to one of an earlier "
        "release",
        format_names(check.unprobed_agent_names), format_names(check.unsafe_volume_names));
  }
  return fmt::format(
      "stopping {} would leave {} columns of {} with fewer than two copies in separate failure "
      "domains; {}{}{}",
      format_names(servers.names), check.unsafe_column_count,
      format_names(check.unsafe_volume_names),
      check.awaited_disk_names.empty()
          ? "stop one failure domain at a time, after `firn status` reports ok"
          : "these disks are down, in maintenance or being repaired: " +
                format_names(check.awaited_disk_names),
      check.pending_comparisons.empty()
          ? ""
          : fmt::format("; a restart requires the comparison of {}, so check the link between them "
                        "if this lasts",
                        format_names(check.pending_comparisons)),
      check.unreachable_members.empty() ? ""
                                        : "; check the links of agents that get no answer: " +
                                              format_names(check.unreachable_members));
}

CommandTask run_ok_to_stop(ClusterClient& client, const ServerArguments& arguments) {
  const auto servers = co_await check_servers(client, arguments, client.runtime->get_time());
  FIRN_CO_RETURN_IF_ERROR(servers);
  const StopCheck& check = servers->check;
  const bool is_safe = check.unsafe_column_count == 0;
  co_return CommandOutput{{{"ok_to_stop", is_safe},
                           {"servers", servers->names},
                           {"degraded_column_count", check.degraded_column_count},
                           {"unsafe_column_count", check.unsafe_column_count},
                           {"unsafe_volumes", check.unsafe_volume_names},
                           {"awaited_disks", check.awaited_disk_names},
                           {"awaited_agents", check.unprobed_agent_names}},
                          is_safe ? fmt::format("yes: {} columns continue with two copies\n",
                                                check.degraded_column_count)
                                  : fmt::format("no: {}\n", explain_refusal(*servers)),
                          is_safe ? 0 : 1};
}

Task<Result<void>> clear_maintenance(ClusterClient& client, const SelectedServers& servers) {
  const std::function<Task<Result<void>>(size_t)> update = [&](size_t index) -> Task<Result<void>> {
    FIRN_CO_RETURN_IF_ERROR(
        co_await set_disk_maintenance(*client.metadata, servers.disk_ids[index], false));
    co_return {};
  };
  co_return co_await run_in_parallel(servers.disk_ids.size(), kUpdateConcurrency, update);
}

// Writes the record even if the flag is set, so that the command that set it cannot revert it any
// more. If the flag was unset, adds the previous value with the new revision to `undo_log`.
Task<Result<void>> write_maintenance_flag(MetadataStore& metadata, DiskId disk_id,
                                          std::vector<KeyValue>& undo_log) {
  constexpr int kUnknownOutcomeCountMax = 3;
  const std::string key = get_record_key<DiskRecord>(format_id(disk_id));
  for (int unknown_outcome_count = 0;;) {
    const Result<KeyValue> entry = co_await metadata.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    if (!entry->value) {
      co_return make_error(ErrorCode::NotFound, "disk {} does not exist", format_id(disk_id));
    }
    Result<DiskRecord> record = decode_record<DiskRecord>(*entry->value);
    FIRN_CO_RETURN_IF_ERROR(record);
    const bool was_set = std::exchange(record->in_maintenance, true);
    const std::optional<std::string> value = encode_record(*record);
    const Result<Revision> revision =
        co_await metadata.compare_and_swap(key, entry->revision, value);
    if (revision) {
      if (!was_set) {
        undo_log.push_back({key, entry->value, *revision});
      }
      co_return {};
    }
    if (revision.error().code != ErrorCode::Conflict &&
        ++unknown_outcome_count == kUnknownOutcomeCountMax) {
      co_return forward_error(revision);
    }
  }
}

// Skips each record that was written again, because an approval may rest on its flag. Returns the
// number of reverted records.
Task<size_t> revert_maintenance_flags(MetadataStore& metadata,
                                      const std::vector<KeyValue>& undo_log) {
  size_t reverted_count = 0;
  for (const KeyValue& entry : undo_log) {
    const Result<Revision> revision =
        co_await metadata.compare_and_swap(entry.key, entry.revision, entry.value);
    reverted_count += revision ? 1 : 0;
  }
  co_return reverted_count;
}

// Returns the last check. If that is an error or a refusal, `may_remain_flagged` tells whether the
// command has written a flag that it did not revert.
Task<Result<SelectedServers>> enter_maintenance(ClusterClient& client,
                                                const ServerArguments& arguments,
                                                bool& may_remain_flagged) {
  Runtime& runtime = *client.runtime;
  const Result<Duration> wait_duration = parse_duration(arguments.wait_duration);
  FIRN_CO_RETURN_IF_ERROR(wait_duration);
  const TimePoint start_time = runtime.get_time();
  ServerArguments immediate = arguments;
  immediate.wait_duration = "0";
  while (true) {
    auto servers = co_await check_servers(client, arguments, start_time);
    if (!servers || (!arguments.force && servers->check.unsafe_column_count != 0)) {
      co_return servers;
    }
    const std::vector<DiskId> disk_ids = servers->disk_ids;
    std::vector<KeyValue> undo_log;
    const std::function<Task<Result<void>>(size_t)> write_flag = [&](size_t index) {
      return write_maintenance_flag(*client.metadata, disk_ids[index], undo_log);
    };
    const Result<void> written =
        co_await run_in_parallel(disk_ids.size(), kUpdateConcurrency, write_flag);
    if (!written) {
      servers = forward_error(written);
    } else if (!arguments.force) {
      // Of two commands that run at once, at least one sees the other's flags in this second check.
      servers = co_await check_servers(client, immediate, start_time);
    }
    if (servers && (arguments.force || servers->check.unsafe_column_count == 0)) {
      co_return servers;
    }
    const size_t reverted_count = co_await revert_maintenance_flags(*client.metadata, undo_log);
    may_remain_flagged = reverted_count != disk_ids.size();
    if (!servers || runtime.get_time() >= start_time + *wait_duration) {
      co_return servers;
    }
    // The jitter separates two commands that have refused each other.
    co_await runtime.sleep_for(Duration(runtime.generate_random() % kCheckInterval.count()));
  }
}

CommandTask run_maintenance_enter(ClusterClient& client, const ServerArguments& arguments) {
  bool may_remain_flagged = false;
  auto servers = co_await enter_maintenance(client, arguments, may_remain_flagged);
  if (servers && !arguments.force && servers->check.unsafe_column_count != 0) {
    servers =
        make_error(ErrorCode::Conflict, "{}. Use --wait, or --force to let those volumes stall",
                   explain_refusal(*servers));
  }
  if (!servers && may_remain_flagged) {
    servers.error().message +=
        ". The selected servers may remain in maintenance; unless another command was approved for "
        "them, run `firn server maintenance exit`";
  }
  FIRN_CO_RETURN_IF_ERROR(servers);
  co_return CommandOutput{{{"servers", servers->names}, {"in_maintenance", true}},
                          fmt::format("In maintenance: {}. Missing disks there are not replaced.\n",
                                      format_names(servers->names))};
}

CommandTask run_maintenance_exit(ClusterClient& client, const ServerArguments& arguments) {
  ServerArguments forced = arguments;
  forced.force = true;  // No server stops, so an unrecorded volume is no obstacle.
  const auto servers = co_await check_servers(client, forced, client.runtime->get_time());
  FIRN_CO_RETURN_IF_ERROR(servers);
  FIRN_CO_RETURN_IF_ERROR(co_await clear_maintenance(client, *servers));
  co_return CommandOutput{
      {{"servers", servers->names}, {"in_maintenance", false}},
      fmt::format("Maintenance has ended: {}.\n", format_names(servers->names))};
}

}  // namespace

void add_server_commands(CLI::App& server, CommandContext& context) {
  const auto arguments = std::make_shared<ServerArguments>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description,
                               auto action) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("SERVER", arguments->server_names, "Server names");
    command.add_option("--rack", arguments->rack, "All servers of this rack");
    set_cluster_action(command, context, arguments, action);
    return command;
  };
  CLI::App& check = add_command(server, "ok-to-stop",
                                "Check that every column would keep two copies", run_ok_to_stop);
  CLI::App& maintenance =
      add_command_group(server, "maintenance", "Keep stopped servers from being replaced");
  CLI::App& enter =
      add_command(maintenance, "enter", "Check, then begin maintenance", run_maintenance_enter);
  enter.add_flag("--force", arguments->force, "Proceed even if volumes would stall");
  for (CLI::App* command : {&check, &enter}) {
    command->add_option("--wait", arguments->wait_duration, "Wait this long until stopping is safe")
        ->type_name("DURATION");
  }
  add_command(maintenance, "exit", "End maintenance", run_maintenance_exit);
}

}  // namespace firn
