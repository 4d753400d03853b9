// `firn volume salvage`.
#include <CLI/CLI.hpp>

#include "agent/salvage_import.h"
#include "base/quantities.h"
#include "base/version.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "metadata/volume_identity.h"
#include "operations/attachment.h"
#include "operations/daemon_query.h"
#include "operations/initial_settings.h"
#include "operations/reports.h"
#include "operations/volume_label.h"

namespace firn {
namespace {

constexpr uint32_t kPageRangeCount = 65536;
constexpr Duration kCompletionTimeout = 30s;

struct SalvageArguments {
  std::string name;
  std::string destination_name;
  std::string agent_name;
};

CommandOutput describe_salvage(const SalvageArguments& arguments,
                               const SalvageVolumeRequest::Reply& reply) {
  CommandOutput output{
      {{"name", arguments.destination_name},
       {"copied_bytes", reply.copied_bytes},
       {"missing_ranges", describe_ranges(reply.missing_ranges)},
       {"log_truncated", reply.log_truncated},
       {"directory_lost", reply.directory_lost}},
      fmt::format("Copied {} from volume '{}' to volume '{}'.\n", format_size(reply.copied_bytes),
                  arguments.name, arguments.destination_name)};
  if (reply.directory_lost) {
    const Error error{
        ErrorCode::DataLoss,
        "The checkpoint directory is unreadable, so the data comes from the log alone. Any copied "
        "range may hold an obsolete write; check the content before using it."};
    output.json.update(describe_error(error));
    output.text += error.message + "\n";
    output.exit_status = 1;
  } else if (reply.log_truncated) {
    output.text += "The log has a gap: saved writes that follow it are missing.\n";
  }
  output.text += reply.missing_ranges.empty()
                     ? "No range was unreadable.\n"
                     : "These byte ranges were unreadable and now hold zeros:\n" +
                           format_table(output.json["missing_ranges"], {"offset", "size"});
  return output;
}

Task<bool> is_agent_of_same_build(ClusterClient& client, std::string agent_name) {
  const auto agents = co_await query_daemons(client, "agent", agent_name);
  co_return agents && !agents->empty() && agents->front().version == get_build_version();
}

// Creates the destination of a salvage. Accepts an existing one only if it was never attached.
Task<Result<VolumeRecord>> create_destination(ClusterClient& client, VolumeRecord source,
                                              std::string name, std::string agent_name) {
  const auto existing = co_await find_record<VolumeRecord>(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  if (*existing && ((*existing)->generation != 0 || name == source.name)) {
    co_return make_error(ErrorCode::AlreadyExists,
                         "volume '{}' exists and may hold data; salvage to an unused name", name);
  }
  // The agent of an earlier release refuses a destination that is marked as importing.
  const bool is_same_build = co_await is_agent_of_same_build(client, agent_name);
  const VolumeSettings inherited = get_inherited_settings(source);
  const Result<VolumeSettings> initial = co_await select_initial_settings(client, inherited);
  FIRN_CO_RETURN_IF_ERROR(initial);
  const CreateVolumeRequest request{.name = name,
                                    .size_bytes = source.size_bytes,
                                    .flush_mode = initial->flush_mode,
                                    .rate_limits = initial->rate_limits,
                                    .importing = is_same_build,
                                    .project = source.project,
                                    .labels = source.labels,
                                    .project_id = source.get_project().id};
  const auto reply = co_await call_controller(client, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const Result<VolumeRecord> destination = co_await get_volume(*client.metadata, name);
  if (destination && !destination->is_in_project(source.get_project())) {
    co_return make_error(ErrorCode::Conflict, "volume '{}' is not in the project of volume '{}'",
                         name, source.name);
  }
  co_return destination;
}

// The controller would fence a salvage while it frees the volume's space. On a damaged volume it
// gives up and leaves the request in the record, so the wait is limited.
Task<Result<VolumeRecord>> wait_for_reclaim(ClusterClient& client, std::string name) {
  constexpr Duration kReclaimTimeout = 30s;
  const TimePoint deadline = client.runtime->get_time() + kReclaimTimeout;
  std::optional<VolumeId> volume_id;
  for (bool is_first = true;; is_first = false) {
    auto record = co_await get_volume(*client.metadata, name);
    FIRN_CO_RETURN_IF_ERROR(record);
    volume_id = volume_id.value_or(record->id);
    FIRN_CO_RETURN_IF_ERROR(check_volume_id(*record, *volume_id));
    if (record->reclaim_request_count == 0 || record->is_attached() ||
        client.runtime->get_time() >= deadline) {
      co_return record;
    }
    if (is_first) {
      fmt::print(stderr, "Waiting while the controller frees space of volume '{}'...\n", name);
    }
    co_await client.runtime->sleep_for(kRetryInterval);
  }
}

// Sends `request`, and fetches the missing ranges that its reply omits.
Task<Result<SalvageVolumeRequest::Reply>> request_salvage(ClusterClient& client,
                                                          std::string agent_name,
                                                          SalvageVolumeRequest request) {
  const std::string& name = request.destination_name;
  auto reply = co_await call_agent(client, agent_name, name, request);
  while (reply && reply->unlisted_range_count > 0) {
    const ListMissingRangesRequest page_request{name, reply->missing_ranges.size(),
                                                kPageRangeCount};
    const auto attempt = [&] { return call_agent(client, agent_name, name, page_request); };
    const auto page = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->ranges.empty() || page->ranges.size() > reply->unlisted_range_count) {
      co_return make_error(ErrorCode::Conflict, "another salvage has replaced the missing ranges");
    }
    std::ranges::copy(page->ranges, std::back_inserter(reply->missing_ranges));
    reply->unlisted_range_count -= page->ranges.size();
  }
  co_return reply;
}

CommandTask run_salvage(ClusterClient& client, const SalvageArguments& arguments) {
  const auto source = co_await wait_for_reclaim(client, arguments.name);
  FIRN_CO_RETURN_IF_ERROR(source);
  FIRN_CO_RETURN_IF_ERROR(check_not_attached(*source));
  const auto agent_name = co_await select_agent(client, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  const auto created =
      co_await create_destination(client, *source, arguments.destination_name, *agent_name);
  FIRN_CO_RETURN_IF_ERROR(created);
  const uint64_t transfer_id = generate_transfer_id(*client.runtime);
  const SalvageVolumeRequest request{arguments.name,  arguments.destination_name,
                                     kPageRangeCount, source->id,
                                     created->id,     transfer_id};
  auto reply = co_await request_salvage(client, *agent_name, request);
  // The agent continues after an interruption, but the copy is usable only with its missing ranges.
  if (reply) {
    const auto attempt = [&] {
      return complete_salvage_import(*client.metadata, *created, transfer_id);
    };
    const auto completed = co_await retry_for(*client.runtime, kCompletionTimeout, attempt);
    if (!completed) {
      reply = forward_error(completed);
    }
  }
  if (!reply) {
    co_return make_error(reply.error().code,
                         "{}; volume '{}' is incomplete: delete it before repeating the command",
                         reply.error().message, arguments.destination_name);
  }
  // Otherwise a rebuild of the metadata could find the copy incomplete.
  if (const Result<void> published =
          co_await publish_volume_label(client, arguments.destination_name);
      !published) {
    co_return make_error(published.error().code, "{}, after deleting volume '{}'",
                         published.error().message, arguments.destination_name);
  }
  co_return describe_salvage(arguments, *reply);
}

}  // namespace

void add_salvage_command(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<SalvageArguments>();
  CLI::App& command =
      *volume_group.add_subcommand("salvage", "Copy what is readable to a new volume");
  command.add_option("NAME", arguments->name, "Name of the volume")->required();
  command.add_option("NEW", arguments->destination_name, "Name of the new volume")->required();
  command.add_option("--agent", arguments->agent_name,
                     "Default: the agent of this host, or else any");
  set_cluster_action(command, context, arguments, run_salvage);
}

}  // namespace firn
