#include "agent/source_host.h"

#include <algorithm>

#include "agent/owner_client.h"
#include "metadata/agent_address.h"
#include "rpc/control_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kSyncsInFlightMax = 32;

struct VolumeSync {
  std::string address;
  SyncVolumeRequest request;
};

std::string get_host(const AgentRecord& agent) {
  const std::string address = agent.shard_addresses.empty() ? "" : agent.shard_addresses.front();
  return address.substr(0, address.rfind(':'));
}

void add_syncs(const AgentRecord& agent, const std::vector<VolumeRecord>& volumes,
               std::vector<VolumeSync>& syncs) {
  for (const VolumeRecord& volume : volumes) {
    const std::string& address =
        agent.shard_addresses[get_shard_index(volume.name, agent.shard_addresses.size())];
    if (volume.attachment && volume.attachment->agent_name == agent.name) {
      if (!volume.attachment->stopped_epoch) {
        syncs.push_back({address, {volume.name, volume.attachment->id}});
      }
    } else if (!std::ranges::all_of(volume.ended_attachments,
                                    &EndedAttachment::has_ended_cleanly)) {
      // That attachment may have been this agent's, which reports the loss only once it knows of
      // it.
      syncs.push_back({address, {volume.name}});
    }
  }
}

}  // namespace

Task<Result<void>> save_source_host(MetadataStore& metadata, RpcClient& rpc, VolumeRecord source) {
  const auto agents = co_await list_records<AgentRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  const auto volumes = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  const auto owner = std::ranges::find(*agents, source.attachment->agent_name, &AgentRecord::name);
  if (owner == agents->end() || owner->shard_addresses.empty()) {
    co_return make_error(ErrorCode::NotFound, "no agent named '{}' is registered",
                         source.attachment->agent_name);
  }
  std::vector<VolumeSync> syncs;
  for (const AgentRecord& agent : *agents) {
    if (get_host(agent) == get_host(*owner)) {
      add_syncs(agent, *volumes, syncs);
    }
  }
  const auto sync_volume = [&](size_t index) -> Task<Result<void>> {
    const VolumeSync& sync = syncs[index];
    const auto reply = co_await rpc.call(sync.address, sync.request);
    if (sync.request.attachment_id || !has_error_code(reply, ErrorCode::NotFound)) {
      FIRN_CO_RETURN_IF_ERROR(reply);
    }
    co_return Result<void>();
  };
  const Result<void> synced =
      co_await run_in_parallel(syncs.size(), kSyncsInFlightMax, sync_volume);
  FIRN_CO_RETURN_IF_ERROR(synced);

  OwnerClient client(metadata, rpc, source);
  const GetVolumeStatusRequest request{source.name};
  const auto status = co_await client.call(request);
  FIRN_CO_RETURN_IF_ERROR(status);
  if (status->fields.attachment_id != source.attachment->id ||
      status->fields.closed_volume_flushes != "saved") {
    co_return make_error(ErrorCode::Busy, "volume {} has closed_volume_flushes={} on its source",
                         source.name, status->fields.closed_volume_flushes);
  }
  co_return Result<void>();
}

}  // namespace firn
