#include "controller/snapshot_coordinator.h"

#include <algorithm>

#include "controller/snapshot_metadata.h"
#include "metadata/mirror_records.h"

namespace firn {

Task<Result<VolumeRecord>> SnapshotCoordinator::check_request(ChangeSnapshotsRequest& request) {
  SnapshotChange& change = request.change;
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", request.volume_name));
  if (change.action > SnapshotAction::Flatten) {
    co_return make_error(ErrorCode::InvalidArgument, "snapshot action {} is internal",
                         std::to_underlying(change.action));
  }
  if (change.action == SnapshotAction::Create && !is_mirror_snapshot_name(change.snapshot_name)) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", change.snapshot_name));
  }
  const auto record =
      co_await get_volume_by_id(context_.metadata, request.volume_name, request.volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->is_retired()) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' was deleted", request.volume_name);
  }
  // A volume may have been renamed in order to keep it from a pending command.
  if (record->name != request.volume_name) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' was renamed", request.volume_name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_change(*record, change));
  // A mirror waits for a salvage. The SpaceReclaimer ends one whose agent has died.
  if (record->is_salvaging() && record->reclaim_request_count == 0 &&
      is_mirror_snapshot_name(change.snapshot_name)) {
    FIRN_CO_RETURN_IF_ERROR(co_await request_reclaim(context_.metadata, record->name, record->id));
  }
  if (change.action == SnapshotAction::Create && change.required_project) {
    const auto project = co_await find_record<ProjectRecord>(context_.metadata, record->project);
    FIRN_CO_RETURN_IF_ERROR(project);
    change.snapshot_limit = project->value_or(ProjectRecord()).snapshot_limit;
  }
  co_return record;
}

Task<Result<SnapshotState>> SnapshotCoordinator::change_snapshots(ChangeSnapshotsRequest request) {
  const SnapshotChange& change = request.change;
  const Result<VolumeRecord> record = co_await check_request(request);
  FIRN_CO_RETURN_IF_ERROR(record);
  // The first request survives a crash of the controller. It may be finished before the change is
  // applied, so a second one follows.
  const bool frees_space = change.action > SnapshotAction::Create;
  if (frees_space) {
    const Result<void> requested =
        co_await request_reclaim(context_.metadata, record->name, record->id);
    FIRN_CO_RETURN_IF_ERROR(requested);
  }
  Result<SnapshotState> state = co_await dispatcher_.apply_change(record->name, record->id, change);
  bool has_deferred_flatten = record->has_deferred_flatten;
  if (change.action == SnapshotAction::Flatten && has_error_code(state, ErrorCode::NoSpace)) {
    // The SpaceReclaimer repeats the request until the writer can store it.
    FIRN_CO_RETURN_IF_ERROR(co_await set_deferred_flatten(context_.metadata, *record, true));
    has_deferred_flatten = true;
    const SnapshotChange query{SnapshotAction::GetState};
    state = co_await dispatcher_.apply_change(record->name, record->id, query);
  } else if (change.action == SnapshotAction::Flatten && state &&
             std::exchange(has_deferred_flatten, false)) {
    // After a failure the SpaceReclaimer clears the flag.
    co_await set_deferred_flatten(context_.metadata, *record, false);
  }
  if (has_deferred_flatten && state && state->has_ancestors && !state->flattening) {
    state->flattening = state->reclaiming = true;
    state->sweep_error = fmt::format("the disks of volume {} are full", record->name);
  }
  if (frees_space) {
    co_await request_reclaim(context_.metadata, record->name, record->id);
  }
  co_return state;
}

Task<Result<SnapshotState>> SnapshotCoordinator::add_clone(VolumeRecord clone) {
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
  const auto state = co_await dispatcher_.apply_change(parent->name, parent->id, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (!state->snapshot || state->snapshot->size_bytes > clone.size_bytes) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "clone '{}' is smaller than its snapshot: size_bytes={}", clone.name,
                         clone.size_bytes);
  }
  co_return state;
}

// A clone's record precedes its AddClone, which requires a parent that is Ready. So a listing that
// follows the change to Deleting shows every clone.
Task<Result<bool>> SnapshotCoordinator::retire_if_needed(VolumeRecord volume) {
  if (!volume.may_have_unrecorded_clones) {
    if (!volume.has_had_clones && !has_cached_clone(context_, volume)) {
      co_return false;
    }
    FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(context_.metadata));
  }
  const auto records = co_await list_records<VolumeRecord>(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  if (std::ranges::count(*records, volume.id, &VolumeRecord::id) == 0) {
    co_return make_error(ErrorCode::Unavailable, "the metadata store has lost volume '{}'",
                         volume.name);
  }
  if (!volume.may_have_unrecorded_clones && std::ranges::none_of(*records, [&](const auto& record) {
        return may_be_clone_of(record, volume);
      })) {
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
      record->may_have_unrecorded_clones = false;  // The SpaceReclaimer always asks the disks.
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
  spdlog::info("volume {} remains as {} until its disks show that it has no clones", volume.name,
               retired_name);
  co_return true;
}

}  // namespace firn
