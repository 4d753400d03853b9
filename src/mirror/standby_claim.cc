#include "mirror/standby_claim.h"

#include "agent/agent_probe.h"
#include "base/random.h"

namespace firn {
namespace {

constexpr Duration kAgentProbeTimeout = 1s;

}  // namespace

Task<Result<StandbyClaim>> StandbyClaim::acquire(MirrorContext& context, MirrorRecord mirror) {
  const uint64_t transfer_id = context.generate_id();
  const auto replace_transfer_id = [&](MirrorState& state) -> Result<void> {
    if (state.mirror && state.mirror->transfer_id == transfer_id) {
      mirror.transfer_id = transfer_id;
    }
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    state.mirror->transfer_id = transfer_id;
    for (size_t index = 0; index < state.volumes.size(); ++index) {
      if (VolumeRecord& volume = state.volumes[index];
          volume.id == mirror.volumes[index].id && has_mirror_mark(volume, MirrorMark::Standby)) {
        volume.import->transfer_id = transfer_id;
        volume.standby_site = mirror.site.empty() ? volume.standby_site : mirror.site;
      }
    }
    return {};
  };
  const auto state = co_await update_mirror_state(context.metadata, mirror.list_volume_names(),
                                                  replace_transfer_id);
  FIRN_CO_RETURN_IF_ERROR(state);
  StandbyClaim claim(context, *state->mirror);
  for (const VolumeRecord& volume : state->volumes) {
    if (volume.import && volume.import->transfer_id == transfer_id) {
      claim.volumes_.push_back(volume);
    }
  }
  const auto end_attachment = [&](size_t index) { return claim.end_attachment(index); };
  const Result<void> ended = co_await run_for_volumes(claim.volumes_, end_attachment);
  FIRN_CO_RETURN_IF_ERROR(ended);
  const auto complete_deletions = [&](size_t index) { return claim.complete_deletions(index); };
  const Result<void> completed = co_await run_for_volumes(claim.volumes_, complete_deletions);
  FIRN_CO_RETURN_IF_ERROR(completed);
  co_return claim;
}

Task<Result<VolumeRecord>> StandbyClaim::get_claimed_volume(size_t index) const {
  const Result<VolumeRecord> volume = co_await get_volume(context_->metadata, volumes_[index].name);
  if (volume && volume->import != volumes_[index].import) {
    co_return make_error(ErrorCode::Fenced, "standby '{}' has a later claim than {}", volume->name,
                         format_id(mirror_.transfer_id));
  }
  co_return volume;
}

Task<bool> StandbyClaim::is_agent_responding(std::string agent_name,
                                             std::string volume_name) const {
  const auto address = co_await context_->find_agent_address(agent_name, volume_name);
  if (!address) {
    co_return false;
  }
  const Result<void> probed = co_await run_with_timeout(
      context_->runtime, kAgentProbeTimeout, probe_agent(context_->rpc, *address, agent_name));
  co_return probed.has_value();
}

Task<Result<StandbyAttachment>> StandbyClaim::attach_volume(size_t index) const {
  return replace_attachment(index, 0);
}

Task<Result<StandbyAttachment>> StandbyClaim::replace_attachment(size_t index,
                                                                 AttachmentId replaced_id) const {
  const VolumeRecord& volume = volumes_[index];
  auto agents = co_await list_records<AgentRecord>(context_->metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  SeededRandom(context_->runtime.generate_random()).shuffle(*agents);
  const AttachVolumeRequest request{.name = volume.name,
                                    .force = replaced_id != 0,
                                    .transfer_id = mirror_.transfer_id,
                                    .replaced_attachment_id = replaced_id,
                                    .volume_id = volume.id,
                                    .requires_import = true};
  for (const AgentRecord& agent : *agents) {
    const bool is_responding = co_await is_agent_responding(agent.name, volume.name);
    if (is_responding) {
      const auto reply = co_await context_->call_agent(agent.name, volume.name, request);
      FIRN_CO_RETURN_IF_ERROR(reply);
      co_return StandbyAttachment{agent.name, reply->attachment_id};
    }
  }
  co_return make_error(ErrorCode::Unavailable, "standby '{}' needs an agent, and none responds",
                       volume.name);
}

Task<Result<void>> StandbyClaim::end_attachment(size_t index) const {
  const VolumeRecord& volume = volumes_[index];
  if (!volume.attachment) {
    co_return Result<void>();
  }
  Result<StandbyAttachment> attachment =
      StandbyAttachment{volume.attachment->agent_name, volume.attachment->id};
  bool is_served = volume.is_attached();
  if (is_served) {
    is_served = co_await is_agent_responding(attachment->agent_name, volume.name);
  }
  if (!is_served) {
    attachment = co_await replace_attachment(index, attachment->id);
    FIRN_CO_RETURN_IF_ERROR(attachment);
  }
  const DetachVolumeRequest request{volume.name, true, attachment->id};
  const auto reply = co_await context_->call_agent(attachment->agent_name, volume.name, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

// A recorded deletion can take effect at any later time, so no transfer may rely on its snapshot.
Task<Result<void>> StandbyClaim::complete_deletions(size_t index) const {
  for (const SnapshotId snapshot_id : volumes_[index].deleting_snapshot_ids) {
    const SnapshotChange deletion{SnapshotAction::Delete, snapshot_id};
    const Result<void> deleted = co_await change_snapshots(index, deletion);
    FIRN_CO_RETURN_IF_ERROR(deleted);
  }
  co_return Result<void>();
}

// The controller compares the transfer id in the transaction that records the change.
Task<Result<void>> StandbyClaim::change_snapshots(size_t index, SnapshotChange change) const {
  const Result<VolumeRecord> volume = co_await get_claimed_volume(index);
  FIRN_CO_RETURN_IF_ERROR(volume);
  change.request_id = mirror_.transfer_id;
  change.last_attachment_id = volume->get_last_attachment_id();
  const ChangeSnapshotsRequest request{volume->name, volume->id, change};
  const auto state = co_await context_->call_controller(request);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return Result<void>();
}

Task<Result<void>> StandbyClaim::roll_back(
    MirrorCatalog& catalog, std::string name,
    std::function<bool(const std::string&)> is_discarded) const {
  const auto is_deleted = [&](const std::string& other) {
    return is_mirror_snapshot_name(other) && other != name &&
           (get_mirror_snapshot_sequence(other) == 0 || (is_discarded && is_discarded(other)));
  };
  const auto delete_snapshot = std::bind_front(&StandbyClaim::change_snapshots, this);
  const Result<void> deleted = co_await catalog.delete_snapshots(is_deleted, delete_snapshot);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  const auto roll_back_volume = [&](size_t index) {
    return change_snapshots(
        index, {SnapshotAction::Rollback, catalog.find_snapshot(index, name)->id, name});
  };
  co_return co_await run_for_volumes(volumes_, roll_back_volume);
}

}  // namespace firn
