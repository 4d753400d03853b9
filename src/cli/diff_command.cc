// `firn snapshot diff`.
#include <CLI/CLI.hpp>

#include "base/quantities.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "metadata/volume_identity.h"
#include "operations/daemon_query.h"
#include "operations/snapshots.h"
#include "volume/snapshot/snapshot_reader.h"

namespace firn {
namespace {

struct DiffArguments {
  const CommandContext* context = nullptr;
  std::string name;
  std::string base_name;
  std::string agent_name;
};

using Changes = ListChangedRangesRequest::Reply;

Task<Result<Changes>> list_changes(ClusterClient& client, std::string agent_name,
                                   ListChangedRangesRequest request) {
  std::optional<Changes> changes;
  while (true) {
    const Result<Changes> part =
        co_await call_agent(client, agent_name, request.volume_name, request);
    FIRN_CO_RETURN_IF_ERROR(part);
    if (!changes) {
      changes = Changes{part->snapshot, part->base};
    }
    if (part->snapshot.id != changes->snapshot.id || part->base.id != changes->base.id) {
      co_return make_error(ErrorCode::Conflict,
                           "a snapshot of volume '{}' was replaced meanwhile; repeat the command",
                           request.volume_name);
    }
    for (const ChangedRange& range : part->ranges) {
      append_changed_range(changes->ranges, range);
    }
    if (!part->next_offset) {
      co_return std::move(*changes);
    }
    request.offset = *part->next_offset;
  }
}

// An aged volume has millions of ranges, for which a Json tree would take gigabytes.
std::string format_json_with_ranges(const Json& summary, const std::vector<ChangedRange>& ranges) {
  std::string text = format_json(summary);
  text.resize(text.rfind("\n}"));
  text += ",\n  \"ranges\": [";
  for (const ChangedRange& range : ranges) {
    text += &range == ranges.data() ? "\n    " : ",\n    ";
    fmt::format_to(std::back_inserter(text), R"({{"offset": {}, "size": {}, "allocated": {}}})",
                   range.offset, range.size, range.allocated);
  }
  text += "\n  ]\n}\n";
  return text;
}

CommandTask run_diff(ClusterClient& client, const DiffArguments& arguments) {
  const Result<SnapshotName> name = parse_snapshot_name(arguments.name);
  FIRN_CO_RETURN_IF_ERROR(name);
  const auto volume = co_await get_volume(*client.metadata, name->volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  const ListChangedRangesRequest request{name->volume_name, name->snapshot_name,
                                         name->remove_volume_prefix(arguments.base_name)};
  const Result<Changes> changes = co_await list_changes(client, *agent_name, request);
  FIRN_CO_RETURN_IF_ERROR(changes);
  FIRN_CO_RETURN_IF_ERROR(co_await check_volume_exists(*client.metadata, *volume));
  uint64_t data_bytes = 0;
  uint64_t zeroed_bytes = 0;
  for (const ChangedRange& range : changes->ranges) {
    (range.allocated ? data_bytes : zeroed_bytes) += range.size;
  }
  CommandOutput output{.is_text_json = arguments.context->json_output};
  if (arguments.context->json_output) {
    const Json summary = {{"name", arguments.name},
                          {"size_bytes", changes->snapshot.size_bytes},
                          {"data_bytes", data_bytes},
                          {"zeroed_bytes", zeroed_bytes},
                          {"snapshot_id", format_id(changes->snapshot.id)},
                          {"base_snapshot_id", format_id(changes->base.id)}};
    output.text = format_json_with_ranges(summary, changes->ranges);
    co_return output;
  }
  constexpr std::string_view kRowFormat = "{:<15} {:<15} {}\n";
  output.text = fmt::format(kRowFormat, "OFFSET", "SIZE", "CONTENT");
  for (const ChangedRange& range : changes->ranges) {
    output.text +=
        fmt::format(kRowFormat, range.offset, range.size, range.allocated ? "data" : "zero");
  }
  output.text +=
      fmt::format("{} written, {} zeroed\n", format_size(data_bytes), format_size(zeroed_bytes));
  co_return output;
}

}  // namespace

void add_diff_command(CLI::App& snapshot_group, CommandContext& context) {
  const auto arguments = std::make_shared<DiffArguments>();
  arguments->context = &context;
  CLI::App& command =
      *snapshot_group.add_subcommand("diff", "List the ranges that changed between two snapshots");
  command.add_option("SNAPSHOT", arguments->name, "VOLUME@NAME")->required();
  command.add_option("--since", arguments->base_name, "Name of the other snapshot")->required();
  command.add_option("--agent", arguments->agent_name,
                     "Default: the agent of this host, or else any");
  set_cluster_action(command, context, arguments, run_diff);
}

}  // namespace firn
