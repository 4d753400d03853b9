#include "agent/takeover.h"

#include <algorithm>

#include "agent/registration.h"
#include "client/host_probe.h"
#include "rpc/admin_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kControllerTimeout = 3s;

// Returns whether the agent answers through the metadata store, which needs no address.
Task<Result<bool>> challenge_agent(Clock& clock, MetadataStore& metadata, std::string name) {
  const RecordMutation<AgentRecord> challenge = [](std::optional<AgentRecord>& record) {
    if (record) {
      ++record->challenge_count;
    }
    return Result<void>{};
  };
  const auto challenged = co_await update_record(metadata, name, challenge);
  FIRN_CO_RETURN_IF_ERROR(challenged);
  co_await clock.sleep_for(kChallengeTimeout);
  const auto record = co_await find_record<AgentRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return *record && *challenged && (*record)->answer_count >= (*challenged)->challenge_count;
}

}  // namespace

Task<Result<void>> check_takeover(MetadataStore& metadata, RpcClient& rpc, VolumeRecord record,
                                  Duration silence_min) {
  const std::string& owner_name = record.attachment->agent_name;
  const auto refuse_takeover = [&](std::string_view reason) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is attached to agent {}, and is not taken over because {}; detach "
                      "it, or attach with --force, which discards its undurable writes",
                      record.name, owner_name, reason);
  };
  if (record.incoming) {
    co_return refuse_takeover("it is migrating to agent " + record.incoming->agent_name);
  }
  const std::string leader_name(ControllerRecord::kLeaderName);
  const auto leader = co_await find_record<ControllerRecord>(metadata, leader_name);
  FIRN_CO_RETURN_IF_ERROR(leader);
  if (!*leader) {
    co_return refuse_takeover("no controller runs");
  }
  const GetControllerProgressRequest request;
  const auto progress = co_await run_with_timeout(rpc.get_runtime(), kControllerTimeout,
                                                  rpc.call((*leader)->address, request));
  if (!progress) {
    co_return refuse_takeover("the controller does not answer: " + progress.error().message);
  }
  const auto host = std::ranges::find(progress->silent_hosts, owner_name,
                                      &ControllerProgress::SilentHost::agent_name);
  if (host == progress->silent_hosts.end()) {
    co_return refuse_takeover("the controller does not find its host silent");
  }
  if (const Duration silence = std::chrono::milliseconds(host->silence_ms); silence < silence_min) {
    co_return refuse_takeover(fmt::format("its host has been silent for only {:.0f} of {:g} s",
                                          to_seconds(silence), to_seconds(silence_min)));
  }
  const HostResponse response = co_await probe_host(rpc, host->address);
  // DHCP and clouds withdraw the name of a dead host. The controller probes its last address.
  if (response == HostResponse::NameUnresolved) {
    const Result<bool> has_answered =
        co_await challenge_agent(rpc.get_runtime(), metadata, owner_name);
    FIRN_CO_RETURN_IF_ERROR(has_answered);
    if (*has_answered) {
      co_return refuse_takeover("it answers through etcd");
    }
  } else if (response != HostResponse::Silent) {
    co_return refuse_takeover("its host answers this one");
  }
  co_return Result<void>();
}

}  // namespace firn
