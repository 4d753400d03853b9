#include "controller/rebuild_restoration.h"

#include <algorithm>

#include "base/threshold.h"
#include "controller/cluster_context.h"
#include "controller/rebuild_survey.h"
#include "metadata/outdated_record.h"
#include "rpc/peer_messages.h"

namespace firn {
namespace {

constexpr Threshold kVolumeConcurrency(16);
constexpr size_t kNamePrefixLengthMax = 40;
constexpr GenerationStamp kLastStamp{UINT32_MAX, UINT32_MAX};

// Whether `merged` has the generation and version of another membership, and already includes it.
bool includes_fork(const ColumnState& merged, const ColumnState& fork) {
  return merged.generation == fork.generation &&
         are_contradictory(merged.membership, fork.membership) &&
         merge_forks(merged.membership, fork.membership) == merged.membership;
}

std::unexpected<Error> make_fork_error(ColumnId column_id, uint32_t version) {
  return make_error(
      ErrorCode::Conflict,
      "column {} has two memberships of version {} with fewer than two active members in "
      "common; --accept-fork {} keeps the content of the common member, which loses writes if "
      "that disk was restored from an old image",
      column_id.index, version, format_id(column_id.volume_id));
}

// The fence alone would miss a fork whose holder is absent in the membership that it sends.
Result<void> check_forks_merged(VolumeId volume_id, const VolumeEvidence& evidence) {
  for (const auto& [index, version] : evidence.unmerged_versions) {
    const auto latest = evidence.memberships.find(index);
    if (latest != evidence.memberships.end() && latest->second.version == version) {
      return make_fork_error({volume_id, index}, version);
    }
  }
  return {};
}

// Drops each replica whose membership contradicts that of the one common member of an accepted
// fork. It may have a higher root, which the others would adopt when it joins.
Task<Result<void>> drop_rejected_forks(RebuildPass& pass, VolumeId volume_id,
                                       VolumeEvidence& evidence) {
  for (auto& entry : evidence.replicas) {
    const ColumnId column_id{volume_id, entry.first};
    const ColumnMembership& merged = evidence.memberships.at(column_id.index);
    if (!evidence.accepts_forks || merged.count_members(MemberState::Active) != 1) {
      continue;
    }
    const auto& memberships = evidence.disk_memberships.at(column_id.index);
    const auto common = memberships.find(
        std::ranges::find(merged.members, MemberState::Active, &ColumnMember::state)->disk_id);
    for (const auto& holder : memberships) {
      if (common == memberships.end() || !are_contradictory(holder.second, merged)) {
        continue;
      }
      if (common->second.version != merged.version) {
        co_return make_error(ErrorCode::Unavailable,
                             "the common member of column {} has not reached version {} yet",
                             column_id.index, merged.version);
      }
      if (are_contradictory(holder.second, common->second)) {
        const DropColumnRequest request{make_deletion_target(column_id, holder.first)};
        FIRN_CO_RETURN_IF_ERROR(co_await pass.call_disk(holder.first, request));
        entry.second.erase(holder.first);
      }
    }
  }
  co_return {};
}

// Changes since the rollback are in no label, and their order among the lost changes is unknown.
// `durable` may be the later choice, and is the safe one.
void keep_recorded_settings(VolumeRecord& restored, const VolumeRecord& recorded) {
  restored.merge_settings(recorded);
  if (recorded.flush_mode == FlushMode::Durable && restored.flush_mode != FlushMode::Durable) {
    restored.flush_mode = FlushMode::Durable;
    ++restored.flush_mode_version;
    ++restored.settings_version;
  }
}

// Disks that were lost together still agree on the membership of that time, and a member that is
// lost or has dropped its column cannot contradict them. Requires that no active member is
// silent.
bool may_have_left_members(const RebuildPass& pass, const VolumeEvidence& evidence) {
  return std::ranges::any_of(evidence.memberships, [&](const auto& column) {
    const auto replicas = evidence.replicas.find(column.first);
    return std::ranges::any_of(column.second.members, [&](const ColumnMember& member) {
      const auto saved = pass.inventory.disks.find(member.disk_id);
      const bool was_lost =
          saved != pass.inventory.disks.end() && saved->second.state == DiskState::Lost;
      const bool lacks_column =
          replicas == evidence.replicas.end() || !replicas->second.contains(member.disk_id);
      return member.state == MemberState::Active && (was_lost || lacks_column);
    });
  });
}

// Only its own disks know a column's members. It counts as lost if the lost disks can have held a
// write set, which spans two servers, and all other known disks respond. Reports those as required.
bool confirm_column_loss(RebuildPass& pass) {
  if (count_lost_servers(pass) < 2) {
    return false;
  }
  RebuildReport& report = pass.report;
  report.required_disk_ids.insert(report.silent_disk_ids.begin(), report.silent_disk_ids.end());
  return report.silent_disk_ids.empty();
}

void add_lost_columns(RebuildPass& pass, VolumeEvidence& evidence) {
  const std::vector<uint32_t> indexes = evidence.list_missing_columns();
  if (!indexes.empty() && confirm_column_loss(pass)) {
    for (const uint32_t index : indexes) {
      evidence.memberships[index] = {.version = kUnknownColumnVersion};
      evidence.replicas.erase(index);
    }
  }
}

// A volume that no writer has fenced has nothing to salvage.
void replace_lost_label(RebuildPass& pass, VolumeId volume_id, VolumeEvidence& evidence) {
  if (evidence.label || evidence.replicas.contains(0) || evidence.generation == 0 ||
      has_dropped_latest_column(evidence, pass.availability) || !confirm_column_loss(pass)) {
    return;
  }
  uint32_t extent_blocks = UINT32_MAX;
  for (const auto& [index, disk_ids] : evidence.replicas) {
    for (const DiskId disk_id : disk_ids) {
      extent_blocks = std::min(extent_blocks, pass.disks.at(disk_id).extent_blocks);
    }
  }
  evidence.add_placeholder_label(volume_id, extent_blocks);
  pass.name_owners.try_emplace(evidence.get_labeled_record().name, volume_id);
}

// A disk that has a higher version keeps it and rejects the request. Unlike Fence, ListReplica is
// answered while the disk compares the column with members that may be down.
Task<Result<void>> fence_replica(RebuildPass& pass, ReplicaTarget target,
                                 VolumeEvidence& evidence) {
  const ListReplicaRequest request{target, kLastStamp, kLastStamp};
  const auto reply = co_await pass.call_disk(target.disk_id, request);
  if (!reply) {
    if (reply.error().code != ErrorCode::UnknownColumn && reply.error().code != ErrorCode::Busy) {
      pass.report.required_disk_ids.insert(target.disk_id);
    }
    co_return make_error(reply.error().code, "disk {}: {}", pass.disks.at(target.disk_id).name,
                         reply.error().message);
  }
  if (const std::optional<ColumnState>& state = reply->status.newer_state) {
    if (includes_fork(target.state, *state)) {
      target.state = *state;
      co_return co_await fence_replica(pass, std::move(target), evidence);
    }
    if (are_contradictory(state->membership, target.state.membership)) {
      co_return make_fork_error(target.column_id, state->membership.version);
    }
    co_return make_error(ErrorCode::Conflict, "column {} changed during the rebuild",
                         target.column_id.index);
  }
  if (reply->root) {
    const Result<Root> root = decode_envelope<Root>(reply->root->bytes.get_span());
    FIRN_CO_RETURN_IF_ERROR(root);
    evidence.add_root(*root);
  }
  co_return {};
}

Task<Result<VolumeRecord>> fence_volume(RebuildPass& pass, VolumeId volume_id,
                                        VolumeEvidence& evidence) {
  replace_lost_label(pass, volume_id, evidence);
  add_lost_columns(pass, evidence);
  FIRN_CO_RETURN_IF_ERROR(
      check_evidence(evidence, pass.availability, pass.report.required_disk_ids));
  if (may_have_left_members(pass, evidence) && require_silent_disks(pass)) {
    co_return make_error(ErrorCode::Unavailable,
                         "a member was declared lost or lacks its column, so the silent disks "
                         "may have a later state");
  }
  const Result<Generation> generation = skip_rebuild_margin(evidence.generation);
  FIRN_CO_RETURN_IF_ERROR(generation);
  FIRN_CO_RETURN_IF_ERROR(check_forks_merged(volume_id, evidence));
  FIRN_CO_RETURN_IF_ERROR(co_await drop_rejected_forks(pass, volume_id, evidence));
  std::vector<ReplicaTarget> targets;
  for (const auto& [index, replicas] : evidence.replicas) {
    for (const DiskId disk_id : replicas) {
      const ColumnMembership& latest = evidence.memberships.at(index);
      if (const ColumnMember* member = latest.find_member(disk_id);
          member != nullptr && member->is_in_write_set()) {
        targets.push_back({disk_id, {volume_id, index}, {*generation, latest}});
      }
    }
  }
  const auto fence = [&](size_t index) { return fence_replica(pass, targets[index], evidence); };
  FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(targets.size(), targets.size(), fence));
  if (evidence.root && evidence.root->tail_extent_counters.size() > evidence.label->column_count &&
      evidence.root->tail_extent_counters.size() <= kColumnCountMax && confirm_column_loss(pass)) {
    evidence.add_root_columns();
    add_lost_columns(pass, evidence);
  }
  Result<VolumeRecord> record = derive_volume_record(evidence, *generation);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!record->is_retired()) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("volume", record->name));
  }
  record->has_had_clones |= pass.parent_ids.contains(volume_id);
  // The label may miss a request. This one also keeps the tombstones of discarded clones.
  record->reclaim_request_count += record->has_had_clones ? 1 : 0;
  if (record->id != volume_id) {
    co_return make_error(ErrorCode::Corrupt, "the label belongs to volume {}",
                         format_id(record->id));
  }
  co_return record;
}

Task<Result<void>> write_record(RebuildPass& pass, VolumeRecord record) {
  if (pass.outdated_names.contains(record.id)) {
    record.name = pass.outdated_names[record.id];
  } else if (pass.name_owners[record.name] != record.id) {
    record.name =
        fmt::format("{}-{}", record.name.substr(0, kNamePrefixLengthMax), format_id(record.id));
  }
  const RecordMutation<VolumeRecord> write =
      [&](std::optional<VolumeRecord>& stored) -> Result<void> {
    if (stored && stored->id != record.id) {
      return make_error(ErrorCode::Conflict,
                        "volume '{}' was created during the rebuild; repeat the command",
                        record.name);
    }
    if (!stored || stored->generation < record.generation) {
      if (stored) {
        keep_recorded_settings(record, *stored);
      }
      stored = record;
    }
    return {};
  };
  const auto stored = co_await update_record(pass.metadata, record.name, write, QuotaCheck::Skip);
  FIRN_CO_RETURN_IF_ERROR(stored);
  pass.report.restored_volumes.push_back(**stored);
  co_return {};
}

Task<Result<void>> restore_or_defer_volume(RebuildPass& pass, VolumeId volume_id) {
  VolumeEvidence& evidence = pass.volumes.at(volume_id);
  const Result<VolumeRecord> record = co_await fence_volume(pass, volume_id, evidence);
  if (record) {
    if (evidence.get_labeled_record().incoming) {
      pass.report.ended_migration_ids.insert(volume_id);
    }
    co_return co_await write_record(pass, *record);
  }
  pass.report.deferred_volumes.push_back(
      {volume_id, evidence.get_labeled_record().name, record.error().message});
  co_return {};
}

}  // namespace

Task<Result<void>> restore_volumes(RebuildPass& pass) {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(pass.volumes.size());
  for (const auto& [volume_id, evidence] : pass.volumes) {
    volume_ids.push_back(volume_id);
  }
  // Of two volumes with one name, the later one keeps it.
  std::ranges::stable_sort(volume_ids, std::greater{}, [&](VolumeId volume_id) {
    const VolumeEvidence& evidence = pass.volumes[volume_id];
    return std::pair(!has_dropped_latest_column(evidence, pass.availability),
                     evidence.label ? evidence.label->revision : 0);
  });
  for (const VolumeId volume_id : volume_ids) {
    pass.name_owners.try_emplace(pass.volumes[volume_id].get_labeled_record().name, volume_id);
  }
  const auto restore = [&](size_t index) {
    return restore_or_defer_volume(pass, volume_ids[index]);
  };
  co_return co_await run_in_parallel(volume_ids.size(), kVolumeConcurrency.get(), restore);
}

}  // namespace firn
