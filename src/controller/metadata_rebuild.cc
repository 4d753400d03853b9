#include "controller/metadata_rebuild.h"

#include <algorithm>

#include "base/threshold.h"
#include "client/history_confirmation.h"
#include "controller/backup_keys.h"
#include "controller/cluster_context.h"
#include "controller/mirror_cancellation.h"
#include "controller/placeholder_disk.h"
#include "controller/rebuild_restoration.h"
#include "controller/rebuild_selection.h"
#include "controller/rebuild_survey.h"
#include "controller/unrecorded_clones.h"
#include "metadata/key_creation.h"
#include "metadata/lost_keys.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"
#include "metadata/restore_detection.h"
#include "metadata/snapshot_group_record.h"

namespace firn {
namespace {

constexpr Threshold kKeyConcurrency(16);
constexpr int kConflictCountMax = 8;

Task<Result<void>> load_disk_inventory(RebuildPass& pass) {
  FIRN_CO_RETURN_IF_ERROR(co_await supersede_obsolete_inventories(pass.metadata));
  Result<DiskInventory> inventory = co_await get_disk_inventory(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(inventory);
  pass.inventory = std::move(*inventory);
  co_return co_await register_inventory_disks(pass.metadata, pass.inventory);
}

// A group may have been completed after the state of a restored store. Its record would then delete
// the snapshots that a user has kept.
Task<Result<void>> remove_snapshot_groups(RebuildPass& pass) {
  const auto groups = co_await pass.metadata.list(std::string(SnapshotGroupRecord::kPrefix));
  FIRN_CO_RETURN_IF_ERROR(groups);
  const std::optional<std::string> no_value;
  for (const KeyValue& entry : groups->entries) {
    const Result<Revision> removed =
        co_await pass.metadata.compare_and_swap(entry.key, entry.revision, no_value);
    if (!has_error_code(removed, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(removed);
    }
  }
  co_return {};
}

// Otherwise the rebuild could end before any server has reported its copy of the defaults. A server
// that fails, or whose release refuses the prefix, still reports when it reaches the store.
Task<> request_lost_defaults(RebuildPass& pass) {
  std::vector<DiskRecord> disks;
  disks.reserve(pass.availability.responding_ids.size());
  for (const DiskId disk_id : pass.availability.responding_ids) {
    disks.push_back(pass.disks.at(disk_id));
  }
  HistoryQuorum quorum{.disks = select_disk_per_server(std::move(disks)),
                       .key_prefix = std::string(DefaultsRecord::kPrefix)};
  quorum.required_count = quorum.disks.size();
  const HistoryQuery query = make_history_query(pass.rpc);
  co_await confirm_history(pass.runtime, pass.metadata, query, quorum);
}

// The responding members of a column may be a stale one and an old image, which agree with a
// restored store. Only the silent member could contradict them.
Task<Result<void>> mark_unconfirmed_records(RebuildPass& pass) {
  FIRN_CO_RETURN_IF_ERROR(co_await pass.set_incomplete(true));
  auto records = co_await list_records<VolumeRecord>(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  const auto has_silent_member = [&](const VolumeRecord& record) {
    return std::ranges::any_of(list_replica_targets(record), [&](const ReplicaTarget& target) {
      return target.state.membership.find_member(target.disk_id)->is_in_write_set() &&
             pass.report.silent_disk_ids.contains(target.disk_id);
    });
  };
  const auto mark = [&](size_t index) -> Task<Result<void>> {
    const RecordMutation<VolumeRecord> mark_outdated = [&](std::optional<VolumeRecord>& record) {
      if (record && record->lifecycle == VolumeLifecycle::Ready && has_silent_member(*record)) {
        record->is_outdated = true;
      }
      return Result<void>();
    };
    const auto marked =
        co_await update_record(pass.metadata, (*records)[index].name, mark_outdated);
    co_return marked ? Result<void>() : forward_error(marked);
  };
  FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(records->size(), kKeyConcurrency.get(), mark));
  co_return pass.record_write_conflict(co_await record_log_offset(pass.metadata));
}

// Only its parent knows a clone whose disks are all silent.
Task<Result<void>> defer_unrecorded_clones(RebuildPass& pass) {
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  if (*is_incomplete) {
    auto clones =
        co_await find_unrecorded_clones(pass.runtime, pass.metadata, pass.rpc,
                                        pass.availability.lost_ids, pass.options.request_timeout);
    FIRN_CO_RETURN_IF_ERROR(clones);
    pass.report.deferred_volumes = std::move(*clones);
  }
  co_return {};
}

Task<Result<void>> detect_unsurveyed_disks(RebuildPass& pass) {
  const auto records = co_await list_records<DiskRecord>(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  pass.has_unsurveyed_disks = std::ranges::any_of(*records, [&](const DiskRecord& record) {
    return !pass.disks.contains(record.id) && record.server_name != kPlaceholderServerName &&
           record.state != DiskState::Lost;
  });
  co_return {};
}

// The mark lets creations take any name that has no record.
Task<Result<void>> mark_complete(RebuildPass& pass) {
  FIRN_CO_RETURN_IF_ERROR(co_await detect_unsurveyed_disks(pass));
  if (pass.has_unsurveyed_disks) {
    co_return {};
  }
  const Result<KeyValue> state = co_await pass.metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  // The lost store's disk records name the disks, so two servers also prove that all are empty.
  const bool are_disks_known =
      !pass.inventory.disks.empty() && pass.report.responding_server_names.size() >= 2;
  // Without any mark, the next creation asks the disks that have registered by then.
  if (!state->value && !pass.is_survey_conclusive && !are_disks_known) {
    co_return {};
  }
  co_return co_await pass.set_incomplete(false);
}

// A pass that repeats only the deferred volumes of an earlier one does not interrupt creations.
Task<Result<void>> reserve_selected_names(RebuildPass& pass) {
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  const Result<ReservedNames> names = co_await get_reserved_names(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(names);
  const auto is_reserved = [&](const auto& entry) {
    const std::string name = entry.second.get_labeled_record().name;
    return name.empty() || (*names)->contains(name);
  };
  if (*is_incomplete && *names && std::ranges::all_of(pass.volumes, is_reserved)) {
    co_return {};
  }
  co_return co_await pass.set_incomplete(true);
}

// Such disks may also hold further volumes.
bool may_be_on_unknown_disks(const RebuildPass& pass, const DeferredVolume& volume) {
  const auto entry = pass.volumes.find(volume.id);
  const VolumeEvidence evidence = entry != pass.volumes.end() ? entry->second : VolumeEvidence();
  return (volume.name.empty() || !evidence.list_missing_columns().empty()) &&
         !(pass.report.silent_disk_ids.empty() &&
           (count_lost_servers(pass) >= 2 ||
            has_dropped_latest_column(evidence, pass.availability)));
}

// Returns no entry unless the labels show the project of every deferred volume.
std::set<std::string> list_reserved_projects(const RebuildPass& pass) {
  std::set<std::string> entries;
  for (const DeferredVolume& volume : pass.report.deferred_volumes) {
    const auto evidence = pass.volumes.find(volume.id);
    if (evidence == pass.volumes.end() || volume.name.empty() ||
        evidence->second.settings.project != evidence->second.get_labeled_record().project) {
      return {};
    }
    entries.insert(format_reserved_project(evidence->second.settings.project));
  }
  return entries;
}

// Lets creations take every name except those of the deferred volumes, and other projects grow.
Task<Result<void>> reserve_deferred_names(RebuildPass& pass) {
  FIRN_CO_RETURN_IF_ERROR(co_await detect_unsurveyed_disks(pass));
  ReservedNames names;
  if (pass.is_survey_conclusive && !pass.has_unsurveyed_disks &&
      std::ranges::none_of(pass.report.deferred_volumes,
                           std::bind_front(may_be_on_unknown_disks, std::cref(pass)))) {
    FIRN_CO_RETURN_IF_ERROR(co_await restore_lost_projects(pass.metadata));
    names = list_reserved_projects(pass);
    for (const DeferredVolume& volume : pass.report.deferred_volumes) {
      names->insert(volume.name);
    }
  }
  co_return pass.record_write_conflict(co_await set_reserved_names(pass.metadata, names));
}

Task<Result<RebuildReport>> run_rebuild_pass(RebuildPass& pass) {
  FIRN_CO_RETURN_IF_ERROR(co_await load_disk_inventory(pass));
  const std::string volume_prefix(VolumeRecord::kPrefix);
  const Result<KeyValueList> recorded = co_await pass.metadata.list(volume_prefix);
  FIRN_CO_RETURN_IF_ERROR(recorded);
  const bool lacks_backup = !pass.options.backup && recorded->entries.empty();
  if (pass.options.backup) {
    const BackupKeySource source{pass.options, pass.inventory, !recorded->entries.empty()};
    FIRN_CO_RETURN_IF_ERROR(
        co_await restore_backup_keys(pass.runtime, pass.metadata, pass.rpc, source));
  }
  const Result<bool> is_restored = co_await is_store_restored(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  FIRN_CO_RETURN_IF_ERROR(co_await survey_disks(pass));
  if (*is_restored) {
    co_await request_lost_defaults(pass);
    FIRN_CO_RETURN_IF_ERROR(co_await remove_snapshot_groups(pass));
    FIRN_CO_RETURN_IF_ERROR(
        pass.record_write_conflict(co_await cancel_mirror_commands(pass.runtime, pass.metadata)));
    FIRN_CO_RETURN_IF_ERROR(co_await mark_unconfirmed_records(pass));
    // A survey shows nothing about a record that has changed since it began.
    FIRN_CO_RETURN_IF_ERROR(co_await survey_disks(pass));
  }
  // After the survey, so that a record is never older than what the disks reported.
  FIRN_CO_RETURN_IF_ERROR(co_await select_volumes(pass));
  for (auto& [volume_id, evidence] : pass.volumes) {
    evidence.settle_column_count();
  }
  if (!pass.volumes.empty()) {
    if (lacks_backup) {
      // A later restore compares its backup with the source of the disks' marks.
      const std::string version = format_store_version(
          pass.inventory.disks.empty() ? StoreVersion() : pass.inventory.version);
      FIRN_CO_RETURN_IF_ERROR(co_await create_key(pass.metadata, kLacksBackupKey, version));
    }
    FIRN_CO_RETURN_IF_ERROR(co_await reserve_selected_names(pass));
    FIRN_CO_RETURN_IF_ERROR(co_await register_unknown_members(pass));
  }
  FIRN_CO_RETURN_IF_ERROR(co_await restore_volumes(pass));
  FIRN_CO_RETURN_IF_ERROR(co_await restore_project_ids(pass.metadata));
  if (pass.report.deferred_volumes.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await defer_unrecorded_clones(pass));
  }
  const bool awaits_disks = require_silent_disks(pass);
  pass.report.is_complete = pass.report.deferred_volumes.empty() && !awaits_disks;
  if (pass.report.is_complete) {
    FIRN_CO_RETURN_IF_ERROR(co_await remove_deleted_projects(pass.metadata));
    FIRN_CO_RETURN_IF_ERROR(co_await restore_disk_marks(pass.metadata, pass.inventory));
    FIRN_CO_RETURN_IF_ERROR(co_await restore_lost_keys(pass.metadata));
    FIRN_CO_RETURN_IF_ERROR(co_await renew_unproven_projects(pass.metadata, pass.runtime));
    FIRN_CO_RETURN_IF_ERROR(co_await mark_complete(pass));
  } else if (awaits_disks) {
    FIRN_CO_RETURN_IF_ERROR(co_await pass.set_incomplete(true));
  } else {
    FIRN_CO_RETURN_IF_ERROR(co_await reserve_deferred_names(pass));
  }
  co_return std::move(pass.report);
}

}  // namespace

Task<Result<RebuildReport>> rebuild_metadata(Runtime& runtime, MetadataStore& metadata,
                                             RpcClient& rpc, RebuildOptions options) {
  std::vector<VolumeRecord> restored_volumes;
  std::set<VolumeId> ended_migration_ids;
  for (int conflict_count = 0;;) {
    RebuildPass pass{runtime, metadata, rpc, options};
    Result<RebuildReport> report = co_await run_rebuild_pass(pass);
    if (!report && pass.has_write_conflict && ++conflict_count < kConflictCountMax) {
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(report);
    report->current_volume_count -= std::min(report->current_volume_count, restored_volumes.size());
    std::ranges::move(report->restored_volumes, std::back_inserter(restored_volumes));
    ended_migration_ids.merge(report->ended_migration_ids);
    if (!pass.has_unsurveyed_disks) {
      report->ended_migration_ids = std::move(ended_migration_ids);
      report->restored_volumes = std::move(restored_volumes);
      co_return report;
    }
  }
}

}  // namespace firn
