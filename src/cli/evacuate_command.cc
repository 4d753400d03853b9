// `firn agent evacuate`: takes every volume from the agent of a dead hypervisor.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "agent/ownership.h"
#include "base/checksum.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "cli/listing_check.h"
#include "operations/attachment.h"
#include "operations/evacuation_checks.h"
#include "operations/reports.h"
#include "support/guest_config.h"

namespace firn {
namespace {

// A recovery mostly waits for the lease, so many can overlap.
constexpr size_t kRecoveriesPerAgentMax = 64;

struct EvacuateArguments : EvacuationRequest {
  bool assume_yes = false;
};

// Marks the attachments that recover the volumes of `agent_name`, so that a repetition finds those
// that a failure has left.
uint64_t get_transfer_id(const std::string& agent_name) {
  constexpr uint64_t kEvacuationTag = 0x6576616300000000;
  return kEvacuationTag | compute_checksum(as_byte_span(agent_name));
}

bool is_being_evacuated(const VolumeRecord& volume, const std::string& agent_name) {
  return volume.attachment && volume.attachment->transfer_id == get_transfer_id(agent_name);
}

// Ends the agent's read-only attachments and a migration to it, none of which holds writes. Returns
// the current record, in which that migration may have completed instead.
Task<Result<VolumeRecord>> end_other_attachments(MetadataStore& metadata, VolumeRecord volume,
                                                 std::string agent_name) {
  for (const SnapshotAttachmentRecord& attachment : volume.snapshot_attachments) {
    if (attachment.agent_name == agent_name) {
      const auto removed =
          co_await remove_snapshot_attachment(metadata, volume.name, attachment.id);
      FIRN_CO_RETURN_IF_ERROR(removed);
    }
  }
  if (volume.incoming && volume.incoming->agent_name == agent_name) {
    const auto cancelled = co_await cancel_incoming(metadata, volume.name, volume.incoming->id);
    FIRN_CO_RETURN_IF_ERROR(cancelled);
  }
  co_return co_await get_volume(metadata, volume.name);
}

// Adds the outcome to `row`. Ends no attachment that began after `listed` was read.
Task<Result<void>> evacuate_volume(ClusterClient& client, const EvacuateArguments& arguments,
                                   VolumeRecord listed, std::string destination_name, Json& row) {
  const auto current =
      co_await end_other_attachments(*client.metadata, listed, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(current);
  const VolumeRecord& volume = *current;
  if (!is_owned_by(volume, arguments.agent_name) &&
      !is_being_evacuated(volume, arguments.agent_name)) {
    row["state"] = "not_owned";
    co_return Result<void>();
  }
  const AttachmentRecord& previous = *volume.attachment;
  if (!(listed.attachment && listed.attachment->id == previous.id) &&
      !has_incoming_attachment(listed, previous.id)) {
    co_return make_error(ErrorCode::Conflict,
                         "attachment {} began after this command; repeat the command to end it",
                         format_id(previous.id));
  }
  const bool keep_attached = !arguments.destination_names.empty() && previous.transfer_id == 0;
  AttachVolumeRequest request{.name = volume.name,
                              .force = true,
                              .max_connections = previous.max_connections,
                              .export_alias = previous.export_alias,
                              .replaced_attachment_id = previous.id,
                              .volume_id = volume.id,
                              .protocol = previous.protocol,
                              .guest_id = previous.guest_id};
  if (!keep_attached) {
    request.transfer_id =
        volume.is_importing() ? volume.import->transfer_id : get_transfer_id(arguments.agent_name);
  }
  const auto reply = co_await attach_volume(client, destination_name, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->recovered_epoch) {
    row["recovered_epoch"] = *reply->recovered_epoch;
    row["recovered_attachment_id"] = format_id(reply->recovered_attachment_id);
    row["recovered_write_time"] = describe_time(reply->recovered_write_unix_us);
  }
  if (keep_attached) {
    row["agent"] = destination_name;
    row["attachment_id"] = format_id(reply->attachment_id);
    row["uri"] = format_disk_uri({reply->export_name, reply->socket_path, false, reply->protocol});
  } else {
    const auto detached = co_await detach_volume(client, volume.name, true, reply->attachment_id);
    FIRN_CO_RETURN_IF_ERROR(detached);
  }
  row["state"] = keep_attached ? "attached" : "detached";
  co_return Result<void>();
}

bool needs_evacuation(const VolumeRecord& volume, const std::string& agent_name) {
  return is_used_by(volume, agent_name) || is_being_evacuated(volume, agent_name);
}

// Returns one of `agent_names` for each of `evacuated`. The volumes of a guest get the same agent,
// and that is one which already has a volume of the guest among `all_volumes`, if possible.
std::vector<std::string> assign_destinations(const std::vector<VolumeRecord>& evacuated,
                                             const std::vector<VolumeRecord>& all_volumes,
                                             const std::vector<std::string>& agent_names) {
  using Guest = std::pair<std::string, std::string>;  // The project and the guest's id.
  const auto find_guest = [](const VolumeRecord& volume) -> std::optional<Guest> {
    if (!volume.attachment || volume.attachment->guest_id.empty()) {
      return std::nullopt;
    }
    return Guest(volume.project, volume.attachment->guest_id);
  };
  std::map<Guest, std::string> guest_agent_names;
  for (const VolumeRecord& volume : all_volumes) {
    const std::optional<Guest> guest = find_guest(volume);
    if (guest && volume.is_attached() && volume.attachment->transfer_id == 0 &&
        std::ranges::count(agent_names, volume.attachment->agent_name) != 0) {
      guest_agent_names.emplace(*guest, volume.attachment->agent_name);
    }
  }
  std::vector<std::string> destination_names;
  size_t assignment_count = 0;
  for (const VolumeRecord& volume : evacuated) {
    const std::optional<Guest> guest = find_guest(volume);
    if (guest && guest_agent_names.contains(*guest)) {
      destination_names.push_back(guest_agent_names.at(*guest));
      continue;
    }
    destination_names.push_back(agent_names[assignment_count++ % agent_names.size()]);
    if (guest) {
      guest_agent_names.emplace(*guest, destination_names.back());
    }
  }
  return destination_names;
}

CommandTask run_evacuate(ClusterClient& client, const EvacuateArguments& arguments) {
  const auto agent = co_await find_record<AgentRecord>(*client.metadata, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  const auto all_volumes = co_await list_records<VolumeRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(all_volumes);
  std::vector<VolumeRecord> volumes;
  std::ranges::copy_if(*all_volumes, std::back_inserter(volumes), [&](const VolumeRecord& volume) {
    return needs_evacuation(volume, arguments.agent_name);
  });
  FIRN_CO_RETURN_IF_ERROR(check_listing(complete, volumes.empty()));
  if (!*agent && volumes.empty()) {
    co_return make_error(ErrorCode::NotFound,
                         "no agent named '{}' is registered; `firn agent list` shows the agents",
                         arguments.agent_name);
  }
  if (!*agent && !arguments.force) {
    co_return make_error(ErrorCode::Conflict,
                         "agent '{}' has {} volume(s), but has not registered since etcd was lost, "
                         "so its host cannot be probed; start it, which loses no write, or pass "
                         "--force if that host is down",
                         arguments.agent_name, volumes.size());
  }
  CommandOutput output{{{"agent", arguments.agent_name}, {"volumes", Json::array()}},
                       fmt::format("Agent '{}' has no volumes.\n", arguments.agent_name)};
  if (volumes.empty()) {
    co_return output;
  }
  auto destinations = co_await select_evacuation_destinations(client, arguments);
  FIRN_CO_RETURN_IF_ERROR(destinations);
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This takes {} volume(s) from agent '{}' and destroys the writes that it has "
                  "not saved. Its guests lose their disks.",
                  volumes.size(), arguments.agent_name),
      arguments.assume_yes));
  if (!arguments.assume_yes) {
    // The agent may have returned, and resumed its guests, while the prompt waited.
    destinations = co_await select_evacuation_destinations(client, arguments);
    FIRN_CO_RETURN_IF_ERROR(destinations);
  }
  if (!arguments.force) {
    const Result<void> is_down =
        co_await check_host_down(client, arguments, **agent, volumes, *destinations);
    FIRN_CO_RETURN_IF_ERROR(is_down);
  }

  const std::vector<std::string> destination_names =
      assign_destinations(volumes, *all_volumes, *destinations);
  Json rows(volumes.size(), Json::object());
  const auto evacuate = [&](size_t index) -> Task<Result<void>> {
    rows[index] = {{"name", volumes[index].name}, {"state", "failed"}};
    const Result<void> result = co_await evacuate_volume(client, arguments, volumes[index],
                                                         destination_names[index], rows[index]);
    if (!result) {
      rows[index]["error"] = result.error().message;
      fmt::print(stderr, "firn: volume '{}': {}\n", volumes[index].name, result.error().message);
      output.exit_status = 1;
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(volumes.size(), kRecoveriesPerAgentMax * destinations->size(), evacuate);
  output.json["volumes"] = rows;
  output.text = format_table(
      rows, {"name", "state", "recovered_epoch", "recovered_write_time", "agent", "uri"});
  co_return output;
}

}  // namespace

void add_evacuate_command(CLI::App& agent, CommandContext& context) {
  const auto arguments = std::make_shared<EvacuateArguments>();
  CLI::App& command =
      *agent.add_subcommand("evacuate", "Recover and detach all volumes of a dead hypervisor");
  command.add_option("AGENT", arguments->agent_name, "The agent of that hypervisor")->required();
  command
      .add_option("--to", arguments->destination_names,
                  "Leave the volumes attached to these agents")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--force", arguments->force, "Proceed although the agent or its host responds");
  add_yes_flag(command, arguments->assume_yes);
  set_cluster_action(command, context, arguments, run_evacuate);
}

}  // namespace firn
