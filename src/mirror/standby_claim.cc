#include "mirror/standby_claim.h"

#include "agent/agent_probe.h"
#include "base/checksum.h"
#include "base/random.h"
#include "rpc/transfer_messages.h"

namespace firn {
namespace {

constexpr Duration kAgentProbeTimeout = 1s;
// An agent that reaches no disk, or whose disks are full, never saves its writes. A forced attach
// waits for as long as it does save some.
constexpr Duration kStandbyDetachTimeout = 2s;
// Every agent fails to reach a server that has just died, which takes each of them some seconds.
constexpr size_t kComparedAgentCountMax = 3;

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
  return replace_attachment(index, {});
}

// Omits the disks that the controller does not reach either.
Task<size_t> StandbyClaim::count_unreachable_disks(std::string agent_name, size_t index) const {
  const VolumeRecord& volume = volumes_[index];
  std::set<DiskId> disk_ids;
  for (const ColumnMembership& column : volume.columns) {
    for (const ColumnMember& member : column.members) {
      if (const DiskRecord* disk = context_->find_cached_disk(member.disk_id);
          disk == nullptr || disk->state == DiskState::Up) {
        disk_ids.insert(member.disk_id);
      }
    }
  }
  ProbeDiskLinksRequest request;
  request.disk_ids.assign(disk_ids.begin(), disk_ids.end());
  const auto reply = co_await run_with_timeout(
      context_->runtime, ProbeDiskLinksRequest::kTimeout + kAgentProbeTimeout,
      context_->call_agent(agent_name, volume.name, request));
  co_return reply ? reply->unreachable_disk_ids.size() : disk_ids.size();
}

// Considers the agent `replaced_name` last.
Task<Result<std::string>> StandbyClaim::select_agent(size_t index,
                                                     std::string replaced_name) const {
  const std::string& volume_name = volumes_[index].name;
  auto agents = co_await list_records<AgentRecord>(context_->metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  SeededRandom(context_->runtime.generate_random()).shuffle(*agents);
  std::ranges::stable_partition(
      *agents, [&](const AgentRecord& agent) { return agent.name != replaced_name; });
  std::multimap<size_t, std::string> candidates;  // By the count of unreachable disks.
  for (const AgentRecord& agent : *agents) {
    const bool is_responding = co_await is_agent_responding(agent.name, volume_name);
    if (!is_responding) {
      continue;
    }
    const size_t unreachable_count = co_await count_unreachable_disks(agent.name, index);
    candidates.emplace(unreachable_count, agent.name);
    if (unreachable_count == 0 || candidates.size() == kComparedAgentCountMax) {
      break;
    }
  }
  if (candidates.empty()) {
    co_return make_error(ErrorCode::Unavailable, "standby '{}' needs an agent, and none responds",
                         volume_name);
  }
  co_return candidates.begin()->second;
}

Task<Result<StandbyAttachment>> StandbyClaim::replace_attachment(size_t index,
                                                                 StandbyAttachment replaced) const {
  const VolumeRecord& volume = volumes_[index];
  const Result<std::string> agent_name = co_await select_agent(index, replaced.agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent_name);
  const AttachVolumeRequest request{.name = volume.name,
                                    .force = replaced.id != 0,
                                    .transfer_id = mirror_.transfer_id,
                                    .replaced_attachment_id = replaced.id,
                                    .volume_id = volume.id,
                                    .replaces_own_attachment = replaced.id != 0,
                                    .requires_import = true};
  const auto reply = co_await context_->call_agent(*agent_name, volume.name, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return StandbyAttachment{*agent_name, reply->attachment_id};
}

Task<Result<void>> StandbyClaim::zero_volume(size_t index, StandbyAttachment attachment) const {
  const VolumeRecord& volume = volumes_[index];
  WriteVolumeChunkRequest request{.volume_name = volume.name,
                                  .attachment_id = attachment.id,
                                  .data_checksum = compute_checksum(ByteSpan())};
  request.ranges.push_back({0, volume.size_bytes, false});
  const auto reply = co_await context_->call_agent(attachment.agent_name, volume.name, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<Result<void>> StandbyClaim::detach_volume(size_t index, StandbyAttachment attachment) const {
  const DetachVolumeRequest request{volumes_[index].name, true, attachment.id};
  const auto reply = co_await context_->call_agent(attachment.agent_name, request.name, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

// No snapshot has the unsaved writes of the attachment, so they may be discarded.
Task<Result<void>> StandbyClaim::end_attachment(size_t index) const {
  const VolumeRecord& volume = volumes_[index];
  if (!volume.attachment) {
    co_return Result<void>();
  }
  const StandbyAttachment attachment{volume.attachment->agent_name, volume.attachment->id};
  if (volume.is_attached()) {
    const Result<void> detached = co_await run_with_timeout(
        context_->runtime, kStandbyDetachTimeout, detach_volume(index, attachment));
    if (detached) {
      co_return detached;
    }
  }
  const Result<StandbyAttachment> successor = co_await replace_attachment(index, attachment);
  if (successor) {
    co_return co_await detach_volume(index, *successor);
  }
  if (successor.error().code != ErrorCode::DataLoss) {
    co_return forward_error(successor);
  }
  // That attach has fenced the disks, and has then found a damaged log, which a rollback ignores.
  const auto remove_attachment = [&](VolumeRecord& current) -> Result<void> {
    if (current.import != volume.import || current.is_attached()) {
      return forward_error(successor);
    }
    current.attachment.reset();
    return {};
  };
  FIRN_CO_RETURN_IF_ERROR(
      co_await update_volume(context_->metadata, volume.name, remove_attachment));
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

Task<Result<void>> StandbyClaim::delete_unused_snapshots(
    MirrorCatalog& catalog, std::string name,
    std::function<bool(const std::string&)> is_discarded) const {
  const auto is_deleted = [&](const std::string& other) {
    return is_mirror_snapshot_name(other) && other != name &&
           (get_mirror_snapshot_sequence(other) == 0 || (is_discarded && is_discarded(other)));
  };
  const auto delete_snapshot = std::bind_front(&StandbyClaim::change_snapshots, this);
  co_return co_await catalog.delete_snapshots(is_deleted, delete_snapshot);
}

Task<Result<void>> StandbyClaim::roll_back(
    MirrorCatalog& catalog, std::string name,
    std::function<bool(const std::string&)> is_discarded) const {
  const Result<void> deleted = co_await delete_unused_snapshots(catalog, name, is_discarded);
  // A deletion replays the log, which may be damaged until the rollback has replaced it.
  if (!has_error_code(deleted, ErrorCode::DataLoss)) {
    FIRN_CO_RETURN_IF_ERROR(deleted);
  }
  const auto roll_back_one = [&](size_t index) { return roll_back_volume(index, catalog, name); };
  FIRN_CO_RETURN_IF_ERROR(co_await run_for_volumes(volumes_, roll_back_one));
  co_return co_await delete_unused_snapshots(catalog, name, is_discarded);
}

Task<Result<void>> StandbyClaim::roll_back_volume(size_t index, const MirrorCatalog& catalog,
                                                  const std::string& name) const {
  return change_snapshots(index,
                          {SnapshotAction::Rollback, catalog.find_snapshot(index, name)->id, name});
}

}  // namespace firn
