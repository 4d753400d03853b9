#include "controller/space_reclaimer.h"

#include <algorithm>

#include "base/threshold.h"
#include "controller/deletion_check.h"
#include "controller/snapshot_metadata.h"
#include "controller/tombstone_archive.h"
#include "controller/volume_evidence.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

// Limits the detached volumes whose data the controller moves at one time.
constexpr Threshold kReclaimCountMax(4);

}  // namespace

SpaceReclaimer::SpaceReclaimer(ClusterContext& context, const DiskMonitor& monitor,
                               SnapshotDispatcher& dispatcher)
    : context_(context),
      monitor_(monitor),
      dispatcher_(dispatcher),
      reclaim_permits_(kReclaimCountMax.get()) {
  tasks_.spawn(run_reconciliation());
}

Task<> SpaceReclaimer::run_reconciliation() {
  const RecordSelection<VolumeRecord> candidates(context_.volumes, [](const VolumeRecord& volume) {
    return volume.lifecycle == VolumeLifecycle::Ready &&
           (volume.reclaim_request_count != 0 || volume.has_deferred_flatten ||
            volume.is_retired());
  });
  while (true) {
    std::erase_if(reclaim_tasks_, [](const auto& entry) { return entry.second.empty(); });
    dispatcher_.close_idle_writers(
        [this](VolumeId volume_id) { return reclaim_tasks_.contains(volume_id); });
    for (const auto& [name, volume] : candidates.get_records()) {
      if (volume->reclaim_request_count != 0 || !volume->is_retired() ||
          !has_cached_clone(context_, *volume)) {
        if (TaskScope& task = reclaim_tasks_[volume->id]; task.empty()) {
          task.spawn(run_reclaim(name, volume->id));
        }
      }
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

Task<> SpaceReclaimer::run_reclaim(std::string name, VolumeId volume_id) {
  const ControllerOptions& options = context_.options;
  Duration retry_delay = options.retry_delay_min;
  Semaphore::Permit permit;
  bool has_permit = false;
  uint64_t failed_request_count = 0;  // The reclaim request that found the volume damaged.
  std::optional<TimePoint> salvage_end_time;
  std::pair<Generation, uint64_t> salvage_heartbeat;
  while (true) {
    Semaphore::Permit step_permit = co_await step_permits_.acquire();
    const auto record = co_await get_volume(context_.metadata, name);
    if (has_error_code(record, ErrorCode::NotFound) ||
        (record && !check_identity(*record, volume_id))) {
      co_return;
    }
    Result<bool> finished = record ? Result<bool>(false) : forward_error(record);
    if (record && record->is_attached()) {
      permit = {};
      has_permit = false;
    } else if (record && !std::exchange(has_permit, true)) {
      step_permit = {};
      permit = co_await reclaim_permits_.acquire();
      continue;
    }
    // Each attempt on a damaged volume would fence its salvage.
    const bool is_damaged = record && record->reclaim_request_count == failed_request_count &&
                            failed_request_count != 0 && !record->is_retired();
    // So would any other attempt after the claim of a salvage. Its agent may die before it records
    // the end.
    if (!record || !record->is_salvaging()) {
      salvage_end_time.reset();
    } else if (const std::pair heartbeat(record->generation, record->salvage_heartbeat_count);
               std::exchange(salvage_heartbeat, heartbeat) != heartbeat || !salvage_end_time) {
      salvage_end_time = context_.runtime.get_time() + options.transfer_timeout;
    }
    const bool is_paused =
        is_damaged || (salvage_end_time && context_.runtime.get_time() < *salvage_end_time);
    if (record && !is_paused) {
      finished = co_await advance_reclaim(*record);
    }
    step_permit = {};
    if (finished && *finished) {
      co_return;
    }
    if (finished && !is_paused) {
      retry_delay = options.retry_delay_min;
      co_await context_.runtime.sleep_for(record->is_attached() ? options.reconcile_interval
                                                                : kReclaimPollInterval);
      continue;
    }
    if (!finished) {
      spdlog::warn("volume {}: cannot free space yet: {}", name, finished.error().message);
    }
    if (has_error_code(finished, ErrorCode::DataLoss)) {
      failed_request_count = record->reclaim_request_count;
    }
    permit = {};
    has_permit = false;
    co_await context_.runtime.sleep_for(retry_delay);
    retry_delay = options.increase_retry_delay(retry_delay);
  }
}

Task<Result<bool>> SpaceReclaimer::advance_reclaim(VolumeRecord record) {
  // The caller has checked only `record` for a salvage.
  const auto apply_change = [&](const SnapshotChange& change) {
    return dispatcher_.apply_change(record.name, record.id, change, record.generation);
  };
  Result<SnapshotState> flatten_state;
  if (record.has_deferred_flatten && !record.is_retired()) {
    const SnapshotChange flatten{SnapshotAction::Flatten};
    flatten_state = co_await apply_change(flatten);
    if (flatten_state) {
      const auto updated = co_await set_deferred_flatten(context_.metadata, record, false);
      FIRN_CO_RETURN_IF_ERROR(updated);
      co_return false;
    }
    // Without space, the other work precedes the next attempt.
    if (!has_error_code(flatten_state, ErrorCode::NoSpace)) {
      co_return forward_error(flatten_state);
    }
  }
  const bool is_unused = record.is_retired() && !has_cached_clone(context_, record);
  if (is_unused) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(context_.metadata));
    const Result<DeletionCheck> check =
        co_await verify_record_before_deletion(context_, monitor_, record);
    FIRN_CO_RETURN_IF_ERROR(check);
    if (*check == DeletionCheck::AwaitsDisks) {
      co_return make_error(ErrorCode::Unavailable,
                           "a column has too few responding members to show that no clone exists");
    }
  } else if (!record.deleting_snapshot_ids.empty()) {
    const SnapshotChange deletion{SnapshotAction::Delete, record.deleting_snapshot_ids.front()};
    FIRN_CO_RETURN_IF_ERROR(co_await apply_change(deletion));
    co_return false;
  } else if (record.reclaim_request_count != 0) {
    SnapshotChange change;
    const auto state = co_await apply_change(change);
    FIRN_CO_RETURN_IF_ERROR(state);
    if (!state->clone_ids.empty()) {
      // The cache must include the deletion or flatten that preceded the request in `record`.
      const Result<KeyValue> entry =
          co_await context_.metadata.get(get_record_key<VolumeRecord>(record.name));
      FIRN_CO_RETURN_IF_ERROR(entry);
      if (context_.volumes.get_revision() < entry->revision) {
        co_return false;
      }
    }
    for (const VolumeId clone_id : state->clone_ids) {
      const Result<bool> ended = co_await has_clone_ended(clone_id);
      FIRN_CO_RETURN_IF_ERROR(ended);
      if (*ended) {
        change.clone_ids.push_back(clone_id);
      }
    }
    if (!change.clone_ids.empty()) {
      change.action = SnapshotAction::ReleaseClones;
      const auto released = co_await apply_change(change);
      FIRN_CO_RETURN_IF_ERROR(released);
      co_return false;
    }
    if (!state->sweep_error.empty()) {
      co_return make_error(ErrorCode::Unavailable, "{}", state->sweep_error);
    }
    if (state->reclaiming) {
      co_return false;
    }
  }
  FIRN_CO_RETURN_IF_ERROR(flatten_state);
  const auto finish = [&](VolumeRecord& current) -> Result<void> {
    if (current.id == record.id && is_unused) {
      FIRN_RETURN_IF_ERROR(check_record_current(current));
      // The deletion checks for clones again, without the cache.
      current.lifecycle = VolumeLifecycle::Deleting;
      ++current.generation;
    } else if (current.id == record.id &&
               current.reclaim_request_count == record.reclaim_request_count) {
      current.reclaim_request_count = 0;
    }
    return {};
  };
  const auto updated = co_await update_volume(context_.metadata, record.name, finish);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return is_unused || updated->reclaim_request_count == 0;
}

// A missing record is no proof: the metadata store may be wiped or outdated.
Task<Result<bool>> SpaceReclaimer::has_clone_ended(VolumeId clone_id) {
  const auto& records = context_.volumes.get_records();
  const auto cached =
      std::ranges::find(records, clone_id, [](const auto& entry) { return entry.second.id; });
  if (cached != records.end() && cached->second.lifecycle != VolumeLifecycle::Deleting) {
    // An origin is never set again, so a stale record without one is still right.
    co_return !cached->second.origin && !is_unlabeled(cached->second);
  }
  co_return co_await is_volume_deleted(context_.metadata, clone_id);
}

}  // namespace firn
