#include "controller/snapshot_groups.h"

#include <algorithm>
#include <array>

#include "client/history_confirmation.h"
#include "metadata/rebuild_state.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

// How long each attempt may withhold the reply to a flush.
constexpr std::array<Duration, 5> kHoldTimeouts{8ms, 8ms, 32ms, 128ms, 512ms};

Result<void> validate_members(const std::vector<SnapshotGroupMember>& members) {
  if (members.empty() || members.size() > kSnapshotGroupSizeMax) {
    return make_error(ErrorCode::InvalidArgument, "a snapshot needs 1 to {} volumes, not {}",
                      kSnapshotGroupSizeMax, members.size());
  }
  for (const SnapshotGroupMember& member : members) {
    if (std::ranges::count(members, member.volume_id, &SnapshotGroupMember::volume_id) > 1) {
      return make_error(ErrorCode::InvalidArgument, "volume '{}' is named more than once",
                        member.volume_name);
    }
  }
  return {};
}

// An older store may have the record of a group that was completed, and of which a user has deleted
// a snapshot since. A writer of release 0.2.0 drops the evidence of that deletion. A rebuild
// removes such records before it ends the restored state.
Task<Result<void>> confirm_group_record(ClusterContext& context, KeyValue entry) {
  const HistoryQuorum quorum{.disks = select_disk_per_server(context.list_disks()),
                             .required_count = 2};
  const HistoryQuery query = make_history_query(context.rpc);
  FIRN_CO_RETURN_IF_ERROR(
      co_await confirm_history(context.runtime, context.metadata, query, quorum));
  FIRN_CO_RETURN_IF_ERROR(co_await check_store_intact(context.metadata));
  const Result<KeyValue> current = co_await context.metadata.get(entry.key);
  FIRN_CO_RETURN_IF_ERROR(current);
  if (current->revision != entry.revision) {
    co_return make_error(ErrorCode::Unavailable, "key {} has changed meanwhile", entry.key);
  }
  co_return {};
}

}  // namespace

// Two groups that prepared their common volumes in different orders would wait for each other.
class SnapshotGroups::VolumeLock {
 public:
  explicit VolumeLock(SnapshotGroups& groups) : groups_(groups) {}
  VolumeLock(const VolumeLock&) = delete;
  VolumeLock& operator=(const VolumeLock&) = delete;
  ~VolumeLock() {
    for (const SnapshotGroupMember& member : members_) {
      groups_.locked_volume_ids_.erase(member.volume_id);
    }
    groups_.volumes_unlocked_.notify_all();
  }

  Task<Result<void>> acquire(std::vector<SnapshotGroupMember> members) {
    Runtime& runtime = groups_.context_.runtime;
    const TimePoint deadline = runtime.get_time() + groups_.context_.options.request_timeout;
    const auto is_locked = [&](const SnapshotGroupMember& member) {
      return groups_.locked_volume_ids_.contains(member.volume_id);
    };
    while (std::ranges::any_of(members, is_locked)) {
      if (runtime.get_time() >= deadline) {
        co_return make_error(ErrorCode::Busy, "another snapshot of these volumes is in progress");
      }
      co_await runtime.wait_until(groups_.volumes_unlocked_, deadline);
    }
    members_ = std::move(members);
    for (const SnapshotGroupMember& member : members_) {
      groups_.locked_volume_ids_.insert(member.volume_id);
    }
    co_return Result<void>();
  }

 private:
  SnapshotGroups& groups_;
  std::vector<SnapshotGroupMember> members_;
};

SnapshotGroups::SnapshotGroups(ClusterContext& context, SnapshotCoordinator& coordinator)
    : context_(context), coordinator_(coordinator), records_(context.runtime, context.metadata) {
  tasks_.spawn(run_reconciliation());
}

Task<Result<CreateSnapshotGroupRequest::Reply>> SnapshotGroups::create_group(
    CreateSnapshotGroupRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_members(request.members));
  VolumeLock lock(*this);
  const Result<void> locked = co_await lock.acquire(request.members);
  FIRN_CO_RETURN_IF_ERROR(locked);
  Result<Snapshots> snapshots;
  for (const Duration hold_timeout : kHoldTimeouts) {
    snapshots = co_await attempt_creation(request, hold_timeout);
    if (!has_error_code(snapshots, ErrorCode::Busy)) {
      break;
    }
  }
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  co_return CreateSnapshotGroupRequest::Reply{std::move(*snapshots)};
}

Task<Result<SnapshotGroups::Snapshots>> SnapshotGroups::attempt_creation(
    CreateSnapshotGroupRequest request, Duration hold_timeout) {
  const size_t member_count = request.members.size();
  const SnapshotGroupRecord group{request.request_id, request.members};
  // A tenant chooses its request ids, so the name also has the id of one of its volumes.
  const std::string name =
      fmt::format("{}-{}", format_id(group.members[0].volume_id), format_id(group.request_id));
  const Result<void> resolved_earlier = co_await resolve_record(name);
  FIRN_CO_RETURN_IF_ERROR(resolved_earlier);

  const uint64_t attempt_id = context_.runtime.generate_random();
  std::vector<SnapshotChange> changes(member_count);
  std::vector<VolumeRecord> volumes(member_count);
  std::vector<SnapshotDispatcher::Route> routes(member_count);
  std::vector<std::optional<SnapshotInfo>> snapshots(member_count);
  const auto check_member = [&](size_t index) -> Task<Result<void>> {
    const SnapshotGroupMember& member = group.members[index];
    ChangeSnapshotsRequest creation{member.volume_name, member.volume_id};
    creation.change = {.action = SnapshotAction::Create,
                       .snapshot_name = member.snapshot_name,
                       .request_id = request.request_id,
                       .created_unix_seconds = request.created_unix_seconds,
                       .required_project = request.required_project,
                       .attempt_id = attempt_id,
                       .hold_timeout_us = static_cast<uint64_t>(hold_timeout / 1us)};
    const Result<VolumeRecord> volume = co_await coordinator_.check_request(creation);
    FIRN_CO_RETURN_IF_ERROR(volume);
    volumes[index] = *volume;
    changes[index] = creation.change;
    const auto route = co_await coordinator_.get_dispatcher().open_route(*volume, creation.change);
    FIRN_CO_RETURN_IF_ERROR(route);
    routes[index] = *route;
    co_return Result<void>();
  };
  const Result<void> checked = co_await run_in_parallel(member_count, member_count, check_member);
  FIRN_CO_RETURN_IF_ERROR(checked);

  SnapshotAction action = SnapshotAction::PrepareGroup;
  const auto send_step = [&](size_t index) -> Task<Result<void>> {
    changes[index].action = action;
    const auto state =
        co_await coordinator_.get_dispatcher().send_change(routes[index], changes[index]);
    FIRN_CO_RETURN_IF_ERROR(state);
    snapshots[index] = state->snapshot;
    co_return Result<void>();
  };
  const auto run_step = [&](SnapshotAction step) {
    action = step;
    return run_in_parallel(member_count, member_count, send_step);
  };
  const auto count_snapshots = [&] {
    return member_count - std::ranges::count_if(snapshots, std::logical_not());
  };

  Result<void> result = co_await run_step(SnapshotAction::PrepareGroup);
  if (result && count_snapshots() != 0 && count_snapshots() != member_count) {
    result = make_error(ErrorCode::AlreadyExists,
                        "{} of the {} snapshots already exist; choose another name",
                        count_snapshots(), member_count);
  }
  if (!result) {
    // Otherwise the prepared volumes wait for their timeout.
    co_await abort_attempts(group);
    co_return forward_error(result);
  }
  if (count_snapshots() == 0) {
    const std::string key = get_record_key<SnapshotGroupRecord>(name);
    const std::optional<std::string> value = encode_record(group);
    const Result<Revision> revision = co_await context_.metadata.compare_and_swap(key, 0, value);
    if (!revision) {
      co_await abort_attempts(group);
      co_return make_error(ErrorCode::Unavailable, "{}", revision.error().message);
    }
    result = co_await run_step(SnapshotAction::HoldFlushes);
    if (result) {
      result = co_await run_step(SnapshotAction::ReleaseFlushes);
    }
    if (!result) {
      const Result<void> resolved = co_await resolve_record(name);
      FIRN_CO_RETURN_IF_ERROR(resolved);
      co_return forward_error(result);
    }
    // A remaining record would delete the other snapshots after a user has deleted one.
    const std::optional<std::string> no_value;
    const auto removed = co_await context_.metadata.compare_and_swap(key, *revision, no_value);
    if (!removed) {
      co_return make_error(ErrorCode::Unavailable, "{}", removed.error().message);
    }
  }
  Snapshots created;
  for (size_t index = 0; index < member_count; ++index) {
    created.push_back(snapshots[index].value_or(SnapshotInfo()));
    co_await coordinator_.get_dispatcher().record_content(routes[index]);
  }
  co_return created;
}

Task<Result<std::vector<std::optional<SnapshotInfo>>>> SnapshotGroups::abort_attempts(
    SnapshotGroupRecord group) {
  std::vector<std::optional<SnapshotInfo>> snapshots(group.members.size());
  std::vector<std::optional<uint64_t>> horizons(group.members.size());
  std::optional<uint64_t> created_unix_seconds;
  const auto abort_member = [&](size_t index) -> Task<Result<void>> {
    const SnapshotGroupMember& member = group.members[index];
    const auto volume =
        co_await get_volume_by_id(context_.metadata, member.volume_name, member.volume_id);
    if (has_error_code(volume, ErrorCode::NotFound) || (volume && volume->is_retired())) {
      snapshots[index].emplace();
      co_return Result<void>();
    }
    FIRN_CO_RETURN_IF_ERROR(volume);
    const SnapshotChange change{.action = SnapshotAction::AbortGroup,
                                .snapshot_name = member.snapshot_name,
                                .request_id = group.request_id};
    // The generation 0 keeps a repetition in the background from fencing a salvage.
    const auto state =
        co_await coordinator_.get_dispatcher().apply_change(volume->name, volume->id, change, 0);
    FIRN_CO_RETURN_IF_ERROR(state);
    snapshots[index] = state->snapshot;
    horizons[index] = state->deletion_horizon_unix_seconds;
    if (state->snapshot) {
      created_unix_seconds = state->snapshot->created_unix_seconds;
    } else if (state->is_snapshot_deleted) {
      snapshots[index].emplace();
    }
    co_return Result<void>();
  };
  const Result<void> aborted =
      co_await run_in_parallel(snapshots.size(), snapshots.size(), abort_member);
  FIRN_CO_RETURN_IF_ERROR(aborted);
  for (size_t index = 0; created_unix_seconds && index < snapshots.size(); ++index) {
    if (!snapshots[index] && horizons[index] >= created_unix_seconds) {
      snapshots[index].emplace();
    }
  }
  co_return snapshots;
}

Task<Result<void>> SnapshotGroups::resolve_record(std::string name) {
  const auto entry = co_await context_.metadata.get(get_record_key<SnapshotGroupRecord>(name));
  FIRN_CO_RETURN_IF_ERROR(entry);
  const auto group = decode_optional_record<SnapshotGroupRecord>(*entry);
  FIRN_CO_RETURN_IF_ERROR(group);
  if (!*group) {
    co_return Result<void>();
  }
  const auto snapshots = co_await abort_attempts(**group);
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  const bool is_incomplete = std::ranges::any_of(*snapshots, std::logical_not());
  const auto exists = [](const auto& snapshot) { return snapshot && snapshot->id != 0; };
  if (is_incomplete && std::ranges::any_of(*snapshots, exists)) {
    FIRN_CO_RETURN_IF_ERROR(co_await confirm_group_record(context_, *entry));
  }
  for (size_t index = 0; is_incomplete && index < snapshots->size(); ++index) {
    const SnapshotInfo snapshot = (*snapshots)[index].value_or(SnapshotInfo());
    if (snapshot.id == 0) {
      continue;
    }
    const SnapshotGroupMember& member = (*group)->members[index];
    const auto volume =
        co_await get_volume_by_id(context_.metadata, member.volume_name, member.volume_id);
    FIRN_CO_RETURN_IF_ERROR(volume);
    ChangeSnapshotsRequest deletion{volume->name, volume->id};
    deletion.change = {SnapshotAction::Delete, snapshot.id, snapshot.name};
    deletion.change.attempt_id = context_.runtime.generate_random() | 1;
    const auto deleted = co_await coordinator_.change_snapshots(deletion);
    FIRN_CO_RETURN_IF_ERROR(deleted);
  }
  const std::optional<std::string> no_value;
  const auto removed =
      co_await context_.metadata.compare_and_swap(entry->key, entry->revision, no_value);
  if (!removed) {
    co_return make_error(ErrorCode::Unavailable, "{}", removed.error().message);
  }
  co_return Result<void>();
}

Task<> SnapshotGroups::run_reconciliation() {
  const auto resolve = [this](std::string name, SnapshotGroupRecord group) -> Task<> {
    Result<void> result;
    {
      VolumeLock lock(*this);
      result = co_await lock.acquire(group.members);
      if (result) {
        result = co_await resolve_record(name);
      }
    }
    if (!result) {
      spdlog::warn("cannot resolve the interrupted snapshot {} yet: {}", name,
                   result.error().message);
      co_await context_.runtime.sleep_for(context_.options.request_timeout);
    }
  };
  while (true) {
    std::erase_if(resolutions_, [](const auto& entry) { return entry.second.empty(); });
    for (const auto& [name, group] : records_.get_records()) {
      if (TaskScope& task = resolutions_[name]; task.empty()) {
        task.spawn(resolve(name, group));
      }
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

}  // namespace firn
