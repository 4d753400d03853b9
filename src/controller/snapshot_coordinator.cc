#include "controller/snapshot_coordinator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "metadata/rebuild_state.h"

namespace firn {
namespace {

// Limits the detached volumes whose data the controller moves at one time.
constexpr uint64_t kReclaimCountMax = 4;
// Lets a burst of requests, such as many clones of one template, share one recovery.
constexpr Duration kWriterIdleTimeout = 1s;
constexpr Duration kReclaimPollInterval = 100ms;
// Replaces an incomplete import until a rollback is saved. No image can continue it.
constexpr ImportRecord kRollbackImport{.base_snapshot_id = std::numeric_limits<SnapshotId>::max()};

Result<void> check_identity(const VolumeRecord& record, VolumeId volume_id) {
  if (record.id != volume_id) {
    return make_error(ErrorCode::NotFound, "volume '{}' was deleted", record.name);
  }
  if (record.lifecycle != VolumeLifecycle::Ready) {
    return make_error(ErrorCode::Unavailable, "volume '{}' is being {}", record.name,
                      record.lifecycle == VolumeLifecycle::Creating ? "created" : "deleted");
  }
  return {};
}

Result<void> check_change(const VolumeRecord& record, const SnapshotChange& change) {
  if (change.action == SnapshotAction::Rollback && record.attachment) {
    return make_error(ErrorCode::Conflict,
                      "volume '{0}' is attached to agent '{1}'; run `firn volume detach {0}` first",
                      record.name, record.attachment->agent_name);
  }
  if (change.action == SnapshotAction::Rollback &&
      change.last_attachment_id != record.get_last_attachment_id()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' was attached after the rollback was requested; repeat the "
                      "command to discard those writes too",
                      record.name);
  }
  if (change.action == SnapshotAction::Create && record.is_importing()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' holds an incomplete import; repeat the import first",
                      record.name);
  }
  const auto reader = std::ranges::find_if(record.snapshot_attachments, [&](const auto& attached) {
    return attached.snapshot_id == change.snapshot_id ||
           attached.base_snapshot_id == change.snapshot_id;
  });
  if (change.action == SnapshotAction::Delete && reader != record.snapshot_attachments.end()) {
    return make_error(ErrorCode::Conflict,
                      "snapshot '{0}@{1}' is in use on agent '{2}'; run `firn volume detach "
                      "{0}@{3}` first",
                      record.name, change.snapshot_name, reader->agent_name, reader->snapshot_name);
  }
  return {};
}

Task<Result<void>> check_records_complete(MetadataStore& metadata) {
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  if (*is_incomplete) {
    co_return make_error(ErrorCode::Unavailable,
                         "a clone may lack its record until `firn metadata rebuild` is complete");
  }
  co_return Result<void>();
}

bool is_clone_of(const VolumeRecord& record, VolumeId parent_id) {
  return record.origin && record.origin->volume_id == parent_id;
}

}  // namespace

SnapshotCoordinator::SnapshotCoordinator(ClusterContext& context)
    : context_(context),
      data_rpc_(context.runtime, context.options.credentials),
      reclaim_permits_(kReclaimCountMax) {
  tasks_.spawn(run_reconciliation());
}

Task<Result<SnapshotState>> SnapshotCoordinator::change_snapshots(ChangeSnapshotsRequest request) {
  const SnapshotChange& change = request.change;
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", request.volume_name));
  if (change.action > SnapshotAction::Flatten) {
    co_return make_error(ErrorCode::InvalidArgument, "snapshot action {} is internal",
                         std::to_underlying(change.action));
  }
  if (change.action == SnapshotAction::Create) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", change.snapshot_name));
  }
  const auto record =
      co_await get_volume_by_id(context_.metadata, request.volume_name, request.volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->is_retired()) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' was deleted", request.volume_name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_change(*record, change));
  // The first request survives a crash of the controller. It may be finished before the change is
  // applied, so a second one follows.
  const bool frees_space = change.action > SnapshotAction::Create;
  if (frees_space) {
    const Result<void> requested = co_await request_reclaim(record->name, record->id);
    FIRN_CO_RETURN_IF_ERROR(requested);
  }
  const Result<SnapshotState> state = co_await apply_change(record->name, record->id, change);
  if (frees_space) {
    co_await request_reclaim(record->name, record->id);
  }
  co_return state;
}

Task<Result<Buffer>> SnapshotCoordinator::add_clone(VolumeRecord clone) {
  const CloneOrigin& origin = *clone.origin;
  const auto parent =
      co_await get_volume_by_id(context_.metadata, origin.volume_name, origin.volume_id);
  FIRN_CO_RETURN_IF_ERROR(parent);
  const auto mark_cloned = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_identity(record, origin.volume_id));
    record.has_had_clones = true;
    return {};
  };
  const auto marked = co_await update_volume(context_.metadata, parent->name, mark_cloned);
  if (!marked) {
    // The record may only have moved to its retired name.
    co_return make_error(ErrorCode::Unavailable, "{}", marked.error().message);
  }
  const SnapshotChange change{.action = SnapshotAction::AddClone,
                              .snapshot_id = origin.snapshot_id,
                              .snapshot_name = origin.snapshot_name,
                              .clone_ids = {clone.id}};
  const auto state = co_await apply_change(parent->name, parent->id, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (!state->snapshot || state->snapshot->size_bytes > clone.size_bytes) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "clone '{}' is smaller than its snapshot: size_bytes={}", clone.name,
                         clone.size_bytes);
  }
  co_return state->clone_root;
}

// A clone's record precedes its AddClone, which requires a parent that is Ready. So a listing that
// follows the change to Deleting shows every clone.
Task<Result<bool>> SnapshotCoordinator::retire_if_needed(VolumeRecord volume) {
  if (!volume.has_had_clones && !has_cached_clone(volume.id)) {
    co_return false;
  }
  FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(context_.metadata));
  const auto records = co_await list_records<VolumeRecord>(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  if (std::ranges::count(*records, volume.id, &VolumeRecord::id) == 0) {
    co_return make_error(ErrorCode::Unavailable, "the metadata store has lost volume '{}'",
                         volume.name);
  }
  if (std::ranges::none_of(*records,
                           [&](const auto& record) { return is_clone_of(record, volume.id); })) {
    co_return false;
  }
  const std::string retired_name = get_retired_name(volume.id);
  const RecordMutation<VolumeRecord> retire = [&](std::optional<VolumeRecord>& record) {
    if (!record && !volume.is_retired()) {
      record = volume;
      record->name = retired_name;
      record->attachment.reset();
    }
    if (record && record->lifecycle == VolumeLifecycle::Deleting) {
      record->lifecycle = VolumeLifecycle::Ready;
      ++record->reclaim_request_count;
    }
    return Result<void>();
  };
  const auto retired = co_await update_record(context_.metadata, retired_name, retire);
  FIRN_CO_RETURN_IF_ERROR(retired);
  const RecordMutation<VolumeRecord> remove = [&](std::optional<VolumeRecord>& record) {
    if (record && record->id == volume.id && !record->is_retired()) {
      record.reset();
    }
    return Result<void>();
  };
  const auto removed = co_await update_record(context_.metadata, volume.name, remove);
  FIRN_CO_RETURN_IF_ERROR(removed);
  spdlog::info("volume {} remains as {} for its clones", volume.name, retired_name);
  co_return true;
}

Task<Result<void>> SnapshotCoordinator::request_parent_reclaim(VolumeRecord clone) {
  Result<void> result;
  if (clone.origin) {
    result = co_await request_reclaim(clone.origin->volume_name, clone.origin->volume_id);
  }
  co_return has_error_code(result, ErrorCode::NotFound) ? Result<void>() : result;
}

Task<Result<void>> SnapshotCoordinator::request_reclaim(std::string name, VolumeId volume_id) {
  const auto volume = co_await find_volume_by_id(context_.metadata, name, volume_id);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (!*volume) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' does not exist", name);
  }
  const auto add_request = [&](VolumeRecord& record) -> Result<void> {
    record.reclaim_request_count += record.id == volume_id ? 1 : 0;
    return {};
  };
  const auto updated = co_await update_volume(context_.metadata, (*volume)->name, add_request);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

Task<Result<SnapshotState>> SnapshotCoordinator::apply_change(std::string name, VolumeId volume_id,
                                                              SnapshotChange change) {
  const auto record = co_await get_volume_by_id(context_.metadata, name, volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_identity(*record, volume_id));
  FIRN_CO_RETURN_IF_ERROR(check_change(*record, change));
  Task<Result<SnapshotState>> task =
      record->is_attached() ? apply_on_agent(*record, change) : apply_locally(*record, change);
  const Result<SnapshotState> state =
      co_await run_with_timeout(context_.runtime, context_.options.create_timeout, std::move(task));
  if (has_error_code(state, ErrorCode::Fenced) || has_error_code(state, ErrorCode::Closed)) {
    co_return make_error(ErrorCode::Unavailable, "{}", state.error().message);
  }
  if (has_error_code(state, ErrorCode::Timeout)) {
    co_return make_error(ErrorCode::Timeout, "volume '{}' has not saved the change yet: {}", name,
                         state.error().message);
  }
  FIRN_CO_RETURN_IF_ERROR(state);
  const Result<void> recorded = co_await record_state(*record, *state);
  FIRN_CO_RETURN_IF_ERROR(recorded);
  co_return state;
}

Task<Result<SnapshotState>> SnapshotCoordinator::apply_on_agent(VolumeRecord record,
                                                                SnapshotChange change) {
  const std::string& agent_name = record.attachment->agent_name;
  const auto agent = co_await find_record<AgentRecord>(context_.metadata, agent_name);
  FIRN_CO_RETURN_IF_ERROR(agent);
  if (!*agent || (*agent)->shard_addresses.empty()) {
    co_return make_error(ErrorCode::Unavailable, "agent '{}' is not registered", agent_name);
  }
  const std::vector<std::string>& addresses = (*agent)->shard_addresses;
  const ChangeSnapshotsRequest request{record.name, record.id, change, record.generation};
  auto state = co_await context_.rpc.call(addresses[get_shard_index(record.name, addresses.size())],
                                          request);
  if (has_error_code(state, ErrorCode::Unavailable)) {
    state.error().message = fmt::format("agent '{}': {}", agent_name, state.error().message);
  }
  co_return state;
}

Task<Result<SnapshotState>> SnapshotCoordinator::apply_locally(VolumeRecord record,
                                                               SnapshotChange change) {
  VolumeWork& work = work_[record.id];
  ++work.user_count;
  const absl::Cleanup end_use = [&] {
    --work.user_count;
    work.last_use_time = context_.runtime.get_time();
  };
  std::shared_ptr<DetachedVolume> writer;
  {
    const Semaphore::Permit permit = co_await work.mutex.acquire();
    // A writer of a higher generation was claimed after `record` was read.
    if (!work.writer || !work.writer->get_failure() ||
        work.writer->get_generation() < record.generation ||
        change.action == SnapshotAction::Rollback) {
      const Result<void> opened = co_await open_writer(work, record, change);
      FIRN_CO_RETURN_IF_ERROR(opened);
    }
    writer = work.writer;
  }
  const Result<SnapshotState> state = co_await writer->apply_change(change);
  FIRN_CO_RETURN_IF_ERROR(state);
  const bool is_rollback = change.action == SnapshotAction::Rollback;
  if (is_rollback || (change.action == SnapshotAction::GetState && !state->reclaiming)) {
    const auto record_content = [&](VolumeRecord& current) -> Result<void> {
      if (current.id == record.id && current.generation == writer->get_generation()) {
        // An import may have begun since the claim.
        if (is_rollback && current.import == kRollbackImport) {
          current.import.reset();
        }
        current.live_bytes = writer->get_live_bytes();
        current.stored_bytes = writer->get_stored_bytes();
      }
      return {};
    };
    const auto updated = co_await update_volume(context_.metadata, record.name, record_content);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return state;
}

Task<Result<void>> SnapshotCoordinator::open_writer(VolumeWork& work, VolumeRecord record,
                                                    SnapshotChange change) {
  if (!disks_) {
    disks_.emplace(context_.runtime, context_.metadata, data_rpc_);
  }
  while (!disks_->get_disk_records().is_loaded()) {
    co_await disks_->get_disk_records().get_change_condition().wait();
  }
  const auto claim_generation = [&](VolumeRecord& current) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_identity(current, record.id));
    FIRN_RETURN_IF_ERROR(check_change(current, change));
    if (current.is_attached()) {
      return make_error(ErrorCode::Unavailable, "volume '{}' was attached meanwhile", record.name);
    }
    ++current.generation;
    // From here on the content may be that of no import, and none may continue on it.
    if (change.action == SnapshotAction::Rollback && current.is_importing()) {
      current.import = kRollbackImport;
    } else if (change.action == SnapshotAction::Rollback) {
      current.import.reset();
    }
    return {};
  };
  const auto claimed = co_await update_volume(context_.metadata, record.name, claim_generation);
  if (!claimed) {
    // The record may only have moved to its retired name.
    const bool is_missing = claimed.error().code == ErrorCode::NotFound;
    co_return make_error(is_missing ? ErrorCode::Unavailable : claimed.error().code, "{}",
                         claimed.error().message);
  }
  if (const std::shared_ptr<DetachedVolume> previous = std::exchange(work.writer, nullptr)) {
    previous->fail({ErrorCode::Fenced, fmt::format("volume {} has a newer writer", record.name)});
  }
  const VolumeEnvironment environment{context_.runtime, context_.metadata, *disks_,
                                      context_.options.volume};
  const auto writer = std::make_shared<DetachedVolume>(environment, *claimed);
  const Result<void> recovered = co_await writer->recover(change);
  FIRN_CO_RETURN_IF_ERROR(recovered);
  work.writer = writer;
  co_return Result<void>();
}

// A committed checkpoint without ancestors is final: no later one can refer to the parent again.
Task<Result<void>> SnapshotCoordinator::record_state(VolumeRecord record, SnapshotState state) {
  if (!record.origin || state.has_ancestors) {
    co_return Result<void>();
  }
  const auto clear_origin = [&](VolumeRecord& current) -> Result<void> {
    if (current.id == record.id) {
      current.origin.reset();
    }
    return {};
  };
  // As for a change, one request precedes the update and one follows it.
  const Result<void> requested = co_await request_parent_reclaim(record);
  FIRN_CO_RETURN_IF_ERROR(requested);
  const auto updated = co_await update_volume(context_.metadata, record.name, clear_origin);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return co_await request_parent_reclaim(record);
}

Task<> SnapshotCoordinator::run_reconciliation() {
  while (true) {
    const TimePoint now = context_.runtime.get_time();
    std::erase_if(work_, [&](const auto& entry) {
      const VolumeWork& work = entry.second;
      return work.user_count == 0 && work.reclaim_task.empty() &&
             now - work.last_use_time >= kWriterIdleTimeout;
    });
    for (const auto& [name, volume] : context_.volumes.get_records()) {
      if (volume.lifecycle == VolumeLifecycle::Ready &&
          (volume.reclaim_request_count != 0 ||
           (volume.is_retired() && !has_cached_clone(volume.id)))) {
        if (VolumeWork& work = work_[volume.id]; work.reclaim_task.empty()) {
          work.reclaim_task.spawn(run_reclaim(name, volume.id, work));
        }
      }
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

Task<> SnapshotCoordinator::run_reclaim(std::string name, VolumeId volume_id, VolumeWork& work) {
  const ControllerOptions& options = context_.options;
  Duration retry_delay = options.retry_delay_min;
  Semaphore::Permit permit;
  bool has_permit = false;
  while (true) {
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
      permit = co_await reclaim_permits_.acquire();
      continue;
    }
    // Each attempt on a damaged volume would fence its salvage.
    const bool is_damaged = record && record->reclaim_request_count == work.failed_request_count &&
                            work.failed_request_count != 0 && !record->is_retired();
    if (record && !is_damaged) {
      finished = co_await advance_reclaim(*record);
    }
    if (finished && *finished) {
      co_return;
    }
    if (finished && !is_damaged) {
      retry_delay = options.retry_delay_min;
      co_await context_.runtime.sleep_for(record->is_attached() ? options.reconcile_interval
                                                                : kReclaimPollInterval);
      continue;
    }
    if (!finished) {
      spdlog::warn("volume {}: cannot free space yet: {}", name, finished.error().message);
    }
    if (has_error_code(finished, ErrorCode::DataLoss)) {
      work.failed_request_count = record->reclaim_request_count;
    }
    permit = {};
    has_permit = false;
    co_await context_.runtime.sleep_for(retry_delay);
    retry_delay = std::min(2 * retry_delay, options.retry_delay_max);
  }
}

Task<Result<bool>> SnapshotCoordinator::advance_reclaim(VolumeRecord record) {
  const bool is_unused = record.is_retired() && !has_cached_clone(record.id);
  if (is_unused) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(context_.metadata));
  } else if (record.reclaim_request_count != 0) {
    SnapshotChange change;
    const auto state = co_await apply_change(record.name, record.id, change);
    FIRN_CO_RETURN_IF_ERROR(state);
    for (const VolumeId clone_id : state->clone_ids) {
      const Result<bool> ended = co_await has_clone_ended(clone_id);
      FIRN_CO_RETURN_IF_ERROR(ended);
      if (*ended) {
        change.clone_ids.push_back(clone_id);
      }
    }
    if (!change.clone_ids.empty()) {
      change.action = SnapshotAction::ReleaseClones;
      const auto released = co_await apply_change(record.name, record.id, change);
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
  const auto finish = [&](VolumeRecord& current) -> Result<void> {
    if (current.id == record.id && is_unused) {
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
Task<Result<bool>> SnapshotCoordinator::has_clone_ended(VolumeId clone_id) {
  const auto& records = context_.volumes.get_records();
  const auto cached =
      std::ranges::find(records, clone_id, [](const auto& entry) { return entry.second.id; });
  if (cached != records.end() && cached->second.lifecycle != VolumeLifecycle::Deleting) {
    // An origin is never set again, so a stale record without one is still right.
    co_return !cached->second.origin;
  }
  const Result<KeyValue> tombstone = co_await context_.metadata.get(get_tombstone_key(clone_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  co_return tombstone->value.has_value();
}

bool SnapshotCoordinator::has_cached_clone(VolumeId parent_id) const {
  return std::ranges::any_of(context_.volumes.get_records(), [&](const auto& entry) {
    return is_clone_of(entry.second, parent_id);
  });
}

}  // namespace firn
