#include "operations/evacuation_checks.h"

#include <fcntl.h>

#include <algorithm>

#include "agent/agent_probe.h"
#include "agent/ownership.h"
#include "agent/registration.h"
#include "operations/attachment.h"
#include "runtime/concurrency.h"
#include "support/files.h"

namespace firn {
namespace {

constexpr size_t kWitnessCountMax = 16;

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

// Returns `destination_names`, followed by the responding agents that `--to` omits.
Task<Result<std::vector<std::string>>> select_witnesses(
    ClusterClient& client, const EvacuationRequest& request,
    std::vector<std::string> destination_names) {
  if (request.destination_names.empty()) {
    co_return destination_names;
  }
  const auto agents = co_await list_records<AgentRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  std::vector<std::string> other_names;
  for (const AgentRecord& agent : *agents) {
    if (agent.name != request.agent_name &&
        std::ranges::count(destination_names, agent.name) == 0) {
      other_names.push_back(agent.name);
    }
  }
  std::vector<std::string> names = co_await find_responding_agents(client, other_names);
  names.insert(names.begin(), destination_names.begin(), destination_names.end());
  co_return names;
}

}  // namespace

Task<Result<std::vector<std::string>>> select_evacuation_destinations(
    ClusterClient& client, const EvacuationRequest& request) {
  std::vector<std::string> names = request.destination_names;
  if (names.empty()) {
    const auto agents = co_await list_records<AgentRecord>(*client.metadata);
    FIRN_CO_RETURN_IF_ERROR(agents);
    std::ranges::transform(*agents, std::back_inserter(names), &AgentRecord::name);
  }
  std::erase(names, request.agent_name);
  std::optional<Result<void>> probed;
  Condition probe_finished;
  TaskScope probe;
  probe.spawn(
      store_result(probe_registered_agent(client, request.agent_name), probed, probe_finished));
  const std::vector<std::string> responding = co_await find_responding_agents(client, names);
  co_await probe.join();
  // An agent that is still starting has its write buffers, and resumes their guests.
  if (*probed && !request.force) {
    co_return refuse_responding_agent(request.agent_name);
  }
  for (const std::string& name : request.destination_names) {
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

// Only a running host refuses a connection, so its agent can resume from the write buffers.
// Other agents probe it too, because only this host's link to it may be down.
Task<Result<void>> check_host_down(ClusterClient& client, const EvacuationRequest& request,
                                   AgentRecord agent, const std::vector<VolumeRecord>& volumes,
                                   std::vector<std::string> destination_names) {
  auto witnesses = co_await select_witnesses(client, request, std::move(destination_names));
  FIRN_CO_RETURN_IF_ERROR(witnesses);
  std::vector<std::string>& witness_names = *witnesses;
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
      const ProbePeerAgentRequest probe_request{agent.name};
      reply = co_await run_with_timeout(
          *client.runtime, kProbeTimeout + ProbePeerAgentRequest::kTimeout,
          call_agent(client, witness_names[index], "", probe_request));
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

}  // namespace firn
