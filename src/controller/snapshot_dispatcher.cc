#include "controller/snapshot_dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/record_confirmation.h"
#include "controller/snapshot_metadata.h"
#include "metadata/mirror_records.h"

namespace firn {
namespace {

// Lets a burst of requests, such as many clones of one template, share one recovery.
constexpr Duration kWriterIdleTimeout = 1s;
// Replaces an incomplete import until a rollback is saved. No image can continue it.
constexpr ImportRecord kRollbackImport{.base_snapshot_id = std::numeric_limits<SnapshotId>::max()};

}  // namespace

template <typename T>
Task<Result<T>> SnapshotDispatcher::run_request(std::string name, Task<Result<T>> task) {
  Result<T> result =
      co_await run_with_timeout(context_.runtime, context_.options.create_timeout, std::move(task));
  if (has_error_code(result, ErrorCode::Fenced) || has_error_code(result, ErrorCode::Closed)) {
    co_return make_error(ErrorCode::Unavailable, "{}", result.error().message);
  }
  if (has_error_code(result, ErrorCode::Timeout)) {
    co_return make_error(ErrorCode::Timeout, "volume '{}' has not saved the change yet: {}", name,
                         result.error().message);
  }
  co_return result;
}

Task<Result<SnapshotState>> SnapshotDispatcher::apply_change(std::string name, VolumeId volume_id,
                                                             SnapshotChange change,
                                                             Generation fenced_salvage_max) {
  const auto record = co_await get_volume_by_id(context_.metadata, name, volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_identity(*record, volume_id));
  // These two destroy data that the user confirmed under `name`.
  if (record->name != name &&
      (change.action == SnapshotAction::Rollback || change.action == SnapshotAction::Delete)) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' was renamed", name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_change(*record, change));
  if (change.action == SnapshotAction::Delete) {
    const auto mark_snapshot = [&](VolumeRecord& current) -> Result<void> {
      FIRN_RETURN_IF_ERROR(check_identity(current, volume_id));
      FIRN_RETURN_IF_ERROR(check_change(current, change));
      if (std::ranges::count(current.deleting_snapshot_ids, change.snapshot_id) == 0) {
        current.deleting_snapshot_ids.push_back(change.snapshot_id);
        ++current.reclaim_request_count;
      }
      return {};
    };
    FIRN_CO_RETURN_IF_ERROR(co_await update_volume(context_.metadata, record->name, mark_snapshot));
    // The SpaceReclaimer now completes the deletion, whatever becomes of this request.
    change.required_project.reset();
  }
  const ClaimMode mode{.fenced_salvage_max = fenced_salvage_max};
  const Result<SnapshotState> state =
      co_await run_request(name, route_change(*record, change, mode));
  FIRN_CO_RETURN_IF_ERROR(state);
  const Result<void> recorded = co_await record_state(*record, *state);
  FIRN_CO_RETURN_IF_ERROR(recorded);
  if (change.action == SnapshotAction::Delete) {
    const auto unmark_snapshot = [&](VolumeRecord& current) -> Result<void> {
      std::erase(current.deleting_snapshot_ids, change.snapshot_id);
      return {};
    };
    // After a failure the SpaceReclaimer removes the mark.
    co_await update_volume(context_.metadata, record->name, unmark_snapshot);
  }
  co_return state;
}

Task<Result<SnapshotDispatcher::Route>> SnapshotDispatcher::open_route(VolumeRecord record,
                                                                       SnapshotChange change) {
  return run_request(record.name, find_route(record, std::move(change), {}));
}

Task<Result<SnapshotState>> SnapshotDispatcher::send_change(Route route, SnapshotChange change) {
  return run_request(route.record.name, call_writer(route, std::move(change)));
}

Task<Result<SnapshotDispatcher::Route>> SnapshotDispatcher::find_route(VolumeRecord record,
                                                                       SnapshotChange change,
                                                                       ClaimMode mode) {
  if (record.is_attached()) {
    const std::string& agent_name = record.attachment->agent_name;
    const auto agent = co_await find_record<AgentRecord>(context_.metadata, agent_name);
    FIRN_CO_RETURN_IF_ERROR(agent);
    if (!*agent || (*agent)->shard_addresses.empty()) {
      co_return make_error(ErrorCode::Unavailable, "agent '{}' is not registered", agent_name);
    }
    const std::vector<std::string>& addresses = (*agent)->shard_addresses;
    co_return Route{record, addresses[get_shard_index(record.name, addresses.size())]};
  }
  WriterSlot& slot = slots_[record.id];
  ++slot.user_count;
  const absl::Cleanup end_use = [&] {
    --slot.user_count;
    slot.last_use_time = context_.runtime.get_time();
  };
  const Semaphore::Permit permit = co_await slot.mutex.acquire();
  // A writer of a higher generation was claimed after `record` was read.
  if (!slot.writer || !slot.writer->check_health() ||
      slot.writer->get_generation() < record.generation ||
      slot.writer->get_size() < record.size_bytes || change.action == SnapshotAction::Rollback) {
    const Result<void> opened = co_await open_writer(slot, record, change, mode);
    FIRN_CO_RETURN_IF_ERROR(opened);
  }
  co_return Route{record, "", slot.writer};
}

Task<Result<SnapshotState>> SnapshotDispatcher::call_writer(Route route, SnapshotChange change) {
  const VolumeRecord& record = route.record;
  if (route.writer) {
    co_return co_await route.writer->apply_change(change);
  }
  const ChangeSnapshotsRequest request{record.name, record.id, change, record.generation};
  auto state = co_await context_.rpc.call(route.agent_address, request);
  if (has_error_code(state, ErrorCode::Unavailable)) {
    state.error().message =
        fmt::format("agent '{}': {}", record.attachment->agent_name, state.error().message);
  }
  co_return state;
}

Task<Result<SnapshotState>> SnapshotDispatcher::route_change(VolumeRecord record,
                                                             SnapshotChange change,
                                                             ClaimMode mode) {
  const Result<Route> route = co_await find_route(record, change, mode);
  FIRN_CO_RETURN_IF_ERROR(route);
  const Result<SnapshotState> state = co_await call_writer(*route, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  const bool is_rollback = change.action == SnapshotAction::Rollback;
  if (is_rollback || change.action == SnapshotAction::Create ||
      (change.action == SnapshotAction::GetState && !state->reclaiming)) {
    const Result<void> recorded = co_await record_content(*route, is_rollback);
    FIRN_CO_RETURN_IF_ERROR(recorded);
  }
  co_return state;
}

Task<Result<void>> SnapshotDispatcher::record_content(Route route, bool is_rollback) {
  const std::shared_ptr<DetachedVolume>& writer = route.writer;
  if (!writer) {
    co_return Result<void>();
  }
  const auto set_content = [&](VolumeRecord& current) -> Result<void> {
    if (current.id == route.record.id && current.generation == writer->get_generation()) {
      if (is_rollback) {
        ++current.content_change_count;  // A snapshot after the claim may precede the rollback.
      }
      // An import may have begun since the claim.
      if (is_rollback && current.import == kRollbackImport) {
        current.import.reset();
      }
      current.live_bytes = writer->get_live_bytes();
      current.stored_bytes = writer->get_stored_bytes();
      current.snapshot_bytes = writer->get_snapshot_bytes();
      current.mirror_snapshot_bytes = writer->get_mirror_snapshot_bytes();
      current.used_bytes = writer->get_used_bytes() ? writer->get_used_bytes() : current.used_bytes;
      current.garbage_bytes = writer->get_garbage_bytes();
    }
    return {};
  };
  const auto updated = co_await update_volume(context_.metadata, route.record.name, set_content);
  // The change is saved, also if the volume has been renamed or deleted since.
  if (!has_error_code(updated, ErrorCode::NotFound)) {
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return Result<void>();
}

Task<Result<void>> SnapshotDispatcher::free_space(VolumeRecord record) {
  const SnapshotChange change{.action = SnapshotAction::GetState};
  const ClaimMode mode{.requires_same_generation = true};
  while (true) {
    const auto state = co_await route_change(record, change, mode);
    FIRN_CO_RETURN_IF_ERROR(state);
    if (!state->sweep_error.empty()) {
      co_return make_error(ErrorCode::Unavailable, "{}", state->sweep_error);
    }
    if (!state->reclaiming) {
      co_return Result<void>();
    }
    co_await context_.runtime.sleep_for(kReclaimPollInterval);
  }
}

Task<VolumeEnvironment> SnapshotDispatcher::get_volume_environment() {
  if (!disks_) {
    disks_.emplace(context_.runtime, context_.metadata, data_rpc_);
  }
  while (!disks_->get_disk_records().is_loaded()) {
    co_await disks_->get_disk_records().get_change_condition().wait();
  }
  co_return VolumeEnvironment{context_.runtime, context_.metadata, *disks_, context_.options.volume,
                              scheduler_};
}

Task<Result<VolumeRecord>> SnapshotDispatcher::claim_generation(WriterSlot& slot,
                                                                VolumeRecord record,
                                                                SnapshotChange change,
                                                                ClaimMode mode) {
  const auto claim = [&](VolumeRecord& current) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_identity(current, record.id));
    FIRN_RETURN_IF_ERROR(check_change(current, change));
    if (current.is_attached()) {
      return make_error(ErrorCode::Unavailable, "volume '{}' was attached meanwhile", record.name);
    }
    if (mode.requires_same_generation && current.generation != record.generation) {
      return make_error(ErrorCode::Fenced, "volume '{}' has generation {} instead of {}",
                        record.name, current.generation, record.generation);
    }
    if (current.is_salvaging() && (current.generation > mode.fenced_salvage_max ||
                                   is_mirror_snapshot_name(change.snapshot_name))) {
      return make_error(ErrorCode::Unavailable, "a salvage of volume '{}' has begun", record.name);
    }
    ++current.generation;
    if (mode.records_rollback) {
      current.add_ended_attachment(get_rollback_id(change), 0).has_saved_writes = true;
      current.record_content_change();
      // From here on the content may be that of no import, and none may continue on it.
      if (!is_standby(current)) {
        current.import = current.is_importing() ? std::optional(kRollbackImport) : std::nullopt;
      }
    }
    return {};
  };
  Result<VolumeRecord> claimed = co_await get_volume_for_recovery(
      context_.runtime, context_.metadata, context_.rpc, record.name);
  if (claimed) {
    claimed = co_await update_volume(context_.metadata, record.name, claim);
  }
  if (!claimed) {
    // The record may only have moved to its retired name.
    const bool is_missing = claimed.error().code == ErrorCode::NotFound;
    co_return make_error(is_missing ? ErrorCode::Unavailable : claimed.error().code, "{}",
                         claimed.error().message);
  }
  if (const std::shared_ptr<DetachedVolume> previous = std::exchange(slot.writer, nullptr)) {
    previous->fail({ErrorCode::Fenced, fmt::format("volume {} has a newer writer", record.name)});
  }
  co_return claimed;
}

Task<Result<void>> SnapshotDispatcher::open_writer(WriterSlot& slot, VolumeRecord record,
                                                   SnapshotChange change, ClaimMode mode) {
  const VolumeEnvironment environment = co_await get_volume_environment();
  Result<VolumeRecord> claimed = co_await claim_generation(slot, record, change, mode);
  FIRN_CO_RETURN_IF_ERROR(claimed);
  bool ends_standby = false;
  if (change.action == SnapshotAction::Rollback && is_standby(*claimed)) {
    const auto mirror = co_await find_mirror(context_.metadata, record.name);
    FIRN_CO_RETURN_IF_ERROR(mirror);
    ends_standby = *mirror && (*mirror)->role != MirrorRole::Standby;
  }
  const auto make_writer = [&] {
    auto writer = std::make_shared<DetachedVolume>(environment, *claimed);
    if (ends_standby) {
      writer->allow_rollback_in_reserve();
    }
    return writer;
  };
  if (change.action == SnapshotAction::Rollback) {
    // A refused rollback must not be recorded. One that is written needs a generation of its own,
    // because a rebuild of the metadata trusts any label that has the generation of the root.
    const std::shared_ptr<DetachedVolume> checker = make_writer();
    const Result<void> checked = co_await checker->check_rollback(change);
    FIRN_CO_RETURN_IF_ERROR(checked);
    mode.records_rollback = true;
    claimed = co_await claim_generation(slot, record, change, mode);
    FIRN_CO_RETURN_IF_ERROR(claimed);
  }
  const std::shared_ptr<DetachedVolume> writer = make_writer();
  const Result<void> recovered = co_await writer->recover(change);
  FIRN_CO_RETURN_IF_ERROR(recovered);
  slot.writer = writer;
  co_return Result<void>();
}

// A committed checkpoint without ancestors is final: no later one can refer to the parent again.
Task<Result<void>> SnapshotDispatcher::record_state(VolumeRecord record, SnapshotState state) {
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
  const Result<void> requested = co_await request_parent_reclaim(context_.metadata, record);
  FIRN_CO_RETURN_IF_ERROR(requested);
  const auto updated = co_await update_volume(context_.metadata, record.name, clear_origin);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return co_await request_parent_reclaim(context_.metadata, record);
}

void SnapshotDispatcher::close_idle_writers(const std::function<bool(VolumeId)>& is_retained) {
  const TimePoint now = context_.runtime.get_time();
  for (auto& [volume_id, slot] : slots_) {
    slot.last_use_time = slot.writer.use_count() > 1 ? now : slot.last_use_time;
  }
  std::erase_if(slots_, [&](const auto& entry) {
    const WriterSlot& slot = entry.second;
    return slot.user_count == 0 && !is_retained(entry.first) &&
           now - slot.last_use_time >= kWriterIdleTimeout;
  });
}

}  // namespace firn
