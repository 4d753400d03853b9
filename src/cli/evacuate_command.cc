// `firn agent evacuate`: takes every volume from the agent of a dead hypervisor.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "agent/ownership.h"
#include "agent/registration.h"
#include "base/checksum.h"
#include "cli/cluster_action.h"
#include "cli/command_tree.h"
#include "operations/attachment.h"
#include "operations/reports.h"
#include "support/files.h"
#include "support/guest_config.h"

namespace firn {
namespace {

// A recovery mostly waits for the lease, so many can overlap.
constexpr size_t kRecoveriesPerAgentMax = 64;
constexpr size_t kWitnessCountMax = 16;

struct EvacuateArguments {
  std::string agent_name;
  std::vector<std::string> destination_names;
  bool force = false;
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

Task<Result<void>> probe_registered_agent(ClusterClient& client, std::string agent_name) {
  const auto address = co_await find_agent_address(client, agent_name, "");
  FIRN_CO_RETURN_IF_ERROR(address);
  co_return co_await run_with_timeout(*client.runtime, kProbeTimeout,
                                      probe_agent(*client.rpc, *address, agent_name));
}

// Whether `agent` may still have a write buffer with unsaved writes of `volume`, if its host runs.
bool may_have_unsaved_writes(ClusterClient& client, const AgentRecord& agent,
                             const VolumeRecord& volume) {
  if (!is_owned_by(volume, agent.name) || volume.attachment->lost ||
      volume.attachment->stopped_epoch) {
    return false;
  }
  const Path path = Path(agent.buffer_directory) /
                    fmt::format("{}.{}", volume.name, format_id(volume.attachment->id));
  return agent.boot_id != client.runtime->get_boot_id() ||
         !has_error_code(open_file(path, O_RDONLY), ErrorCode::NotFound);
}

std::unexpected<Error> refuse_responding_agent(const std::string& agent_name) {
  return make_error(ErrorCode::Conflict,
                    "agent '{}' responds, so its guests may be running; migrate or stop them, "
                    "or pass --force to take their disks",
                    agent_name);
}

// An agent that starts at another address registers it only after its challenge has timed out, so
// no probe reaches it until then. The challenge of a process that has ended stays unanswered.
Task<Result<void>> check_address_unchanged(ClusterClient& client, AgentRecord agent) {
  const TimePoint deadline = client.runtime->get_time() + kChallengeTimeout + kProbeTimeout;
  while (true) {
    const auto current = co_await find_record<AgentRecord>(*client.metadata, agent.name);
    FIRN_CO_RETURN_IF_ERROR(current);
    if (*current && (*current)->shard_addresses != agent.shard_addresses) {
      co_return make_error(ErrorCode::Conflict,
                           "agent '{}' has just started at another address, so its guests may be "
                           "running; migrate or stop them, or pass --force to take their disks",
                           agent.name);
    }
    // Only a running agent answers a challenge, or registers another boot.
    if (*current &&
        ((*current)->answer_count > agent.answer_count || (*current)->boot_id != agent.boot_id)) {
      co_return refuse_responding_agent(agent.name);
    }
    if (!*current || (*current)->answer_count >= (*current)->challenge_count ||
        client.runtime->get_time() >= deadline) {
      co_return Result<void>();
    }
    co_await client.runtime->sleep_for(kRetryInterval);
  }
}

// Only a running host refuses a connection, so its agent can resume from the write buffers.
// The agents in `witness_names` probe it too, because only this host's link to it may be down.
Task<Result<void>> check_host_down(ClusterClient& client, AgentRecord agent,
                                   const std::vector<VolumeRecord>& volumes,
                                   std::vector<std::string> witness_names) {
  witness_names.resize(std::min(witness_names.size(), kWitnessCountMax));
  bool has_responded = false;
  bool is_connection_refused = false;
  const auto probe = [&](size_t index) -> Task<Result<void>> {
    Result<ProbePeerAgentRequest::Reply> reply;
    if (index == witness_names.size()) {
      reply = co_await probe_agent_host(*client.metadata, *client.rpc, agent.name);
      FIRN_CO_RETURN_IF_ERROR(reply);
    } else {
      // An agent of an earlier release fails this request.
      const ProbePeerAgentRequest request{agent.name};
      reply = co_await run_with_timeout(*client.runtime,
                                        kProbeTimeout + ProbePeerAgentRequest::kTimeout,
                                        call_agent(client, witness_names[index], "", request));
    }
    has_responded |= reply && reply->has_responded;
    is_connection_refused |= reply && reply->is_connection_refused;
    co_return Result<void>();
  };
  const size_t probe_count = witness_names.size() + 1;
  const Result<void> probed = co_await run_in_parallel(probe_count, probe_count, probe);
  FIRN_CO_RETURN_IF_ERROR(probed);
  if (has_responded) {
    co_return refuse_responding_agent(agent.name);
  }
  if (is_connection_refused && std::ranges::any_of(volumes, [&](const VolumeRecord& volume) {
        return may_have_unsaved_writes(client, agent, volume);
      })) {
    co_return make_error(
        ErrorCode::Conflict,
        "the host of agent '{}' runs, but the agent does not; start it, which loses "
        "no write, or pass --force to give up its unsaved writes",
        agent.name);
  }
  co_return co_await check_address_unchanged(client, agent);
}

// Returns those of `agent_names` that have started and answer a request.
Task<std::vector<std::string>> find_responding_agents(ClusterClient& client,
                                                      std::vector<std::string> agent_names) {
  const auto probe = [&](size_t index) -> Task<Result<void>> {
    bool has_responded = false;
    if (const Result<void> probed = co_await probe_registered_agent(client, agent_names[index]);
        probed) {
      const GetVolumeStatusRequest request;
      const auto status = co_await run_with_timeout(
          *client.runtime, kProbeTimeout, call_agent(client, agent_names[index], "", request));
      has_responded = has_error_code(status, ErrorCode::NotFound);
    }
    if (!has_responded) {
      agent_names[index].clear();
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(agent_names.size(), agent_names.size(), probe);
  std::erase(agent_names, "");
  co_return agent_names;
}

// Returns the agents that recover the volumes.
Task<Result<std::vector<std::string>>> select_destinations(ClusterClient& client,
                                                           const EvacuateArguments& arguments) {
  std::vector<std::string> names = arguments.destination_names;
  if (names.empty()) {
    const auto agents = co_await list_records<AgentRecord>(*client.metadata);
    FIRN_CO_RETURN_IF_ERROR(agents);
    std::ranges::transform(*agents, std::back_inserter(names), &AgentRecord::name);
  }
  std::erase(names, arguments.agent_name);
  std::optional<Result<void>> probed;
  Condition probe_finished;
  TaskScope probe;
  probe.spawn(
      store_result(probe_registered_agent(client, arguments.agent_name), probed, probe_finished));
  const std::vector<std::string> responding = co_await find_responding_agents(client, names);
  co_await probe.join();
  // An agent that is still starting has its write buffers, and resumes their guests.
  if (*probed && !arguments.force) {
    co_return refuse_responding_agent(arguments.agent_name);
  }
  for (const std::string& name : arguments.destination_names) {
    if (std::ranges::count(responding, name) == 0) {
      co_return make_error(ErrorCode::Unavailable,
                           "--to {}: expected another agent that is registered and responds", name);
    }
  }
  if (responding.empty()) {
    co_return make_error(ErrorCode::Unavailable,
                         "no other agent responds; start `firn agent` on any host of the cluster");
  }
  co_return responding;
}

// Returns `destination_names`, followed by the responding agents that `--to` omits.
Task<Result<std::vector<std::string>>> select_witnesses(
    ClusterClient& client, const EvacuateArguments& arguments,
    std::vector<std::string> destination_names) {
  if (arguments.destination_names.empty()) {
    co_return destination_names;
  }
  const auto agents = co_await list_records<AgentRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  std::vector<std::string> other_names;
  for (const AgentRecord& agent : *agents) {
    if (agent.name != arguments.agent_name &&
        std::ranges::count(destination_names, agent.name) == 0) {
      other_names.push_back(agent.name);
    }
  }
  std::vector<std::string> names = co_await find_responding_agents(client, other_names);
  names.insert(names.begin(), destination_names.begin(), destination_names.end());
  co_return names;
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

CommandTask run_evacuate(ClusterClient& client, const EvacuateArguments& arguments) {
  const auto agent = co_await find_record<AgentRecord>(*client.metadata, arguments.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  if (!*agent) {
    co_return make_error(ErrorCode::NotFound,
                         "no agent named '{}' is registered; `firn agent list` shows the agents",
                         arguments.agent_name);
  }
  auto volumes = co_await list_records<VolumeRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::erase_if(*volumes, [&](const VolumeRecord& volume) {
    return !is_used_by(volume, arguments.agent_name) &&
           !is_being_evacuated(volume, arguments.agent_name);
  });
  CommandOutput output{{{"agent", arguments.agent_name}, {"volumes", Json::array()}},
                       fmt::format("Agent '{}' has no volumes.\n", arguments.agent_name)};
  if (volumes->empty()) {
    co_return output;
  }
  auto destinations = co_await select_destinations(client, arguments);
  FIRN_CO_RETURN_IF_ERROR(destinations);
  FIRN_CO_RETURN_IF_ERROR(confirm_action(
      fmt::format("This takes {} volume(s) from agent '{}' and destroys the writes that it has "
                  "not saved. Its guests lose their disks.",
                  volumes->size(), arguments.agent_name),
      arguments.assume_yes));
  if (!arguments.assume_yes) {
    // The agent may have returned, and resumed its guests, while the prompt waited.
    destinations = co_await select_destinations(client, arguments);
    FIRN_CO_RETURN_IF_ERROR(destinations);
  }
  if (!arguments.force) {
    const auto witnesses = co_await select_witnesses(client, arguments, *destinations);
    FIRN_CO_RETURN_IF_ERROR(witnesses);
    const Result<void> is_down = co_await check_host_down(client, **agent, *volumes, *witnesses);
    FIRN_CO_RETURN_IF_ERROR(is_down);
  }

  Json rows(volumes->size(), Json::object());
  const auto evacuate = [&](size_t index) -> Task<Result<void>> {
    rows[index] = {{"name", (*volumes)[index].name}, {"state", "failed"}};
    const Result<void> result =
        co_await evacuate_volume(client, arguments, (*volumes)[index],
                                 (*destinations)[index % destinations->size()], rows[index]);
    if (!result) {
      rows[index]["error"] = result.error().message;
      fmt::print(stderr, "firn: volume '{}': {}\n", (*volumes)[index].name, result.error().message);
      output.exit_status = 1;
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(volumes->size(), kRecoveriesPerAgentMax * destinations->size(),
                           evacuate);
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
