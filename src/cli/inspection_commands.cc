// `firn status`, `firn df`, `firn scrub` and `firn versions`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/version.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/listing_check.h"
#include "controller/scrub_request.h"
#include "operations/cluster_summary.h"
#include "operations/daemon_query.h"
#include "operations/disk_selection.h"
#include "operations/reports.h"
#include "rpc/handshake.h"
#include "support/progress_printer.h"

namespace firn {
namespace {

constexpr size_t kListedNameCountMax = 5;

struct InspectionArguments {
  bool is_verbose = false;
  std::string group_key;
  std::vector<std::string> volume_names;
  std::vector<std::string> disks;
};

CommandTask run_status(ClusterClient& client, const InspectionArguments& arguments) {
  const auto status = co_await report_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(status);
  const bool is_complete = !status->at("degraded_column_count").is_null();
  co_return CommandOutput{*status, format_cluster_status(*status, arguments.is_verbose),
                          is_complete ? 0 : 1};
}

CommandTask run_df(ClusterClient& client, const InspectionArguments& arguments) {
  const auto cluster = co_await query_readable_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  Json totals = describe_space(*cluster, arguments.group_key);
  const Json groups = totals["groups"];
  totals.erase("groups");
  CommandOutput output{totals, format_fields(totals)};
  if (!arguments.group_key.empty()) {
    output.json["groups"] = groups;
    output.text += "\n" + format_table(groups, {"name", "disk_count", "capacity_bytes",
                                                "used_bytes", "free_bytes", "fill_percent",
                                                "reclaimable_bytes", "open_bytes", "pending_bytes",
                                                "unknown_bytes", "live_percent"});
  }
  co_return output;
}

Result<ScrubSelection> select_replicas(const ClusterHealth& cluster,
                                       const InspectionArguments& arguments) {
  ScrubSelection selection;
  for (const std::string& name : arguments.volume_names) {
    FIRN_RETURN_IF_ERROR(validate_name("volume", name));
    const auto volume = std::ranges::find(
        cluster.volumes, name, [](const VolumeReport& report) { return report.record.name; });
    if (volume == cluster.volumes.end()) {
      return make_error(ErrorCode::NotFound,
                        "volume '{}' does not exist; `firn volume list` shows the volumes", name);
    }
    // A clone also reads the columns of its ancestors.
    for (auto report = volume; report != cluster.volumes.end() &&
                               selection.volume_ids.insert(report->record.id).second &&
                               report->record.origin;) {
      report = std::ranges::find(cluster.volumes, report->record.origin->volume_id,
                                 [](const VolumeReport& other) { return other.record.id; });
    }
  }
  for (const std::string& text : arguments.disks) {
    const auto disk = select_disk(cluster, text);
    FIRN_RETURN_IF_ERROR(disk);
    selection.disk_ids.insert((*disk)->record.id);
  }
  return selection;
}

CommandOutput describe_scrub(const ScrubOutcome& outcome, const ScrubSelection& selection,
                             const ClusterHealth& before, const ClusterHealth& after) {
  std::map<uint64_t, uint64_t> previous_counts;  // By incarnation.
  for (const DiskReport& disk : before.disks) {
    if (disk.status) {
      previous_counts[disk.status->incarnation] = disk.status->repaired_block_count;
    }
  }
  uint64_t repaired_count = 0;
  std::set<VolumeId> damaged_ids;
  for (const DiskReport& disk : after.disks) {
    if (disk.status &&
        (selection.disk_ids.empty() || selection.disk_ids.contains(disk.record.id))) {
      repaired_count +=
          disk.status->repaired_block_count - previous_counts[disk.status->incarnation];
      for (const DamagedRange& range : disk.status->damaged_ranges) {
        damaged_ids.insert(range.column_id.volume_id);
      }
    }
  }
  std::vector<std::string> damaged_names;
  for (const VolumeReport& volume : after.volumes) {
    if (damaged_ids.contains(volume.record.id) &&
        (selection.volume_ids.empty() || selection.volume_ids.contains(volume.record.id))) {
      damaged_names.push_back(volume.record.name);
    }
  }
  CommandOutput output{
      {{"replica_count", outcome.replica_count},
       {"scrubbed_replica_count", outcome.scrubbed_count},
       {"repaired_block_count", repaired_count},
       {"damaged_volumes", damaged_names},
       {"failures", outcome.failures}},
      fmt::format("Scrubbed {} of {} replicas and repaired {} blocks.\n", outcome.scrubbed_count,
                  outcome.replica_count, repaired_count),
      outcome.scrubbed_count == outcome.replica_count && damaged_names.empty() ? 0 : 1};
  if (!outcome.failures.empty()) {
    output.text += fmt::format("Not verified: {}.\n", format_name_list(outcome.failures, 1));
  }
  if (!damaged_names.empty()) {
    output.text += fmt::format("Blocks without a valid copy remain in {}; see `firn status`.\n",
                               format_name_list(damaged_names, kListedNameCountMax));
  }
  return output;
}

CommandTask run_scrub(ClusterClient& client, const InspectionArguments& arguments) {
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  const auto before = co_await query_readable_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(before);
  const Result<ScrubSelection> selection = select_replicas(*before, arguments);
  const bool is_empty = before->volumes.empty() || has_error_code(selection, ErrorCode::NotFound);
  FIRN_CO_RETURN_IF_ERROR(check_listing(complete, is_empty));
  FIRN_CO_RETURN_IF_ERROR(selection);
  ProgressPrinter printer(*client.runtime);
  const std::function<void(const ScrubOutcome&)> report_progress =
      [&](const ScrubOutcome& outcome) {
        printer.print_line(fmt::format("scrubbed {} of {} replicas", outcome.scrubbed_count,
                                       outcome.replica_count));
      };
  // Each further round scrubs the successors of replicas that have moved away meanwhile.
  constexpr int kRoundCountMax = 4;
  ScrubOutcome outcome;
  Result<ClusterHealth> after = before;
  ScrubSelection initial_selection = *selection;
  if (selection->volume_ids.empty()) {
    for (const VolumeReport& volume : before->volumes) {
      initial_selection.volume_ids.insert(volume.record.id);
    }
  }
  for (int round = 0; round == 0 || (round < kRoundCountMax && !outcome.failures.empty());
       ++round) {
    outcome = co_await scrub_replicas(*client.runtime, *client.rpc, *after, initial_selection,
                                      outcome, report_progress);
    after = co_await query_readable_cluster(client);
    FIRN_CO_RETURN_IF_ERROR(after);
  }
  co_return describe_scrub(outcome, *selection, *before, *after);
}

CommandOutput describe_versions(const std::vector<QueriedDaemon>& daemons) {
  Json list = Json::array();
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> groups;
  for (const QueriedDaemon& daemon : daemons) {
    list.push_back({{"role", daemon.role},
                    {"name", daemon.name},
                    {"version", daemon.version ? Json(*daemon.version) : Json()}});
    groups[{daemon.role, daemon.version.value_or("no answer")}].push_back(daemon.name);
  }
  Json rows = Json::array();
  for (const auto& [key, names] : groups) {
    rows.push_back({{"role", key.first},
                    {"version", key.second},
                    {"count", names.size()},
                    {"names", format_name_list(names, kListedNameCountMax)}});
  }
  return {{{"command_version", get_build_version()},
           {"daemons", list},
           {"rpc_version_min", kRpcProtocolVersion}},
          format_table(rows, {"role", "version", "count", "names"})};
}

CommandTask run_versions(ClusterClient& client, const InspectionArguments& /*arguments*/) {
  const auto daemons = co_await query_daemons(client);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  co_return describe_versions(*daemons);
}

}  // namespace

void add_inspection_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<InspectionArguments>();
  CLI::App& status = *app.add_subcommand("status", "Show the cluster's health and its problems");
  status.add_flag("--verbose", arguments->is_verbose, "List every problem, disk and volume");
  set_cluster_action(status, context, arguments, run_status);

  CLI::App& space = *app.add_subcommand("df", "Show used and free space");
  space.add_option("--by", arguments->group_key, "Add one row per rack, server or disk")
      ->check(CLI::IsMember({"rack", "server", "disk"}));
  set_cluster_action(space, context, arguments, run_df);

  CLI::App& scrub = *app.add_subcommand("scrub", "Verify stored data now, and repair it");
  scrub.add_option("VOLUME", arguments->volume_names, "Default: all volumes");
  scrub.add_option("--disk", arguments->disks, "Only the replicas on this disk (id or name)")
      ->allow_extra_args(false);
  set_cluster_action(scrub, context, arguments, run_scrub);

  set_cluster_action(*app.add_subcommand("versions", "Show the build that each daemon runs"),
                     context, arguments, run_versions);
}

}  // namespace firn
