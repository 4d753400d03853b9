#include "volume/snapshot/snapshot_manager.h"

#include <algorithm>

#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/checkpoint/checkpoint_writer.h"
#include "volume/columns/space_requester.h"

namespace firn {
namespace {

constexpr size_t kCallCountMax = 1024;
// An unreachable column must not block all later changes.
constexpr Duration kReadTimeout = 5s;
constexpr Duration kHeartbeatInterval = 20ms;
// Leaves the volume room to overwrite and clean its data.
constexpr uint64_t kRetainableExtentCountMax = kExtentCountMax / 2;
// Other volumes free their garbage within this time.
constexpr Duration kSpaceTimeout = 2s;

// The grants may be out of date, and garbage may fill the disks until a writer asks for space.
Task<> wait_for_space(VolumeStore& store) {
  Runtime& runtime = store.environment.runtime;
  const TimePoint deadline = runtime.get_time() + kSpaceTimeout;
  SpaceRequester requester(store.columns);
  while (store.columns.is_full() && runtime.get_time() < deadline) {
    requester.request_space(store.extents.get_slot_bytes(), runtime.get_time());
    co_await runtime.sleep_for(kHeartbeatInterval);
  }
}

std::unexpected<Error> make_full_disks_error(const VolumeStore& store) {
  return make_error(ErrorCode::NoSpace,
                    "the disks of volume '{}' are full; free space or add disks first", store.name);
}

// Whether the first extent of the volume would take a slot that trims and recoveries need.
bool lacks_first_slot(const VolumeStore& store) {
  for (uint32_t index = 0; index < store.columns.size(); ++index) {
    if (store.columns.can_open_extent(index, SpaceUse::Data)) {
      return false;
    }
  }
  return store.columns.is_full() && store.extents.get_occupied_bytes() == 0;
}

// Returns the index at which the ancestors' columns start in the directory of `base`. The volume
// may have gained columns since, which moves every inherited extent by the same amount.
Task<Result<uint32_t>> find_own_column_count(VolumeStore& store, CloneBase base) {
  const uint32_t column_count = store.columns.size();
  if (store.catalog.ancestors.empty() || store.initial_column_count == column_count) {
    co_return column_count;
  }
  const Result<Directory> directory = co_await run_with_timeout(
      store.environment.runtime, kReadTimeout, read_stored<Directory>(store, base.directory));
  FIRN_CO_RETURN_IF_ERROR(directory);
  const std::vector<Extent>& extents = store.extents.get_extents();
  for (const DirectoryExtent& row : directory->extents) {
    if (row.extent_index < extents.size()) {
      if (const Extent& extent = extents[row.extent_index];
          extent.exists && extent.nonce == row.nonce && store.extents.is_inherited(extent)) {
        co_return column_count - (extent.column_index - row.column_index);
      }
    }
  }
  co_return column_count;
}

// Returns the snapshot that an earlier request with the name and id of `change` has created.
bool is_same_request(uint64_t stored_id, uint64_t request_id) {
  return stored_id == request_id || stored_id == make_tenant_request_id(request_id);
}

// Returns whether the snapshot existed.
bool delete_snapshot(SnapshotCatalog& catalog, const SnapshotChange& change) {
  const auto entry = std::ranges::find(catalog.snapshots, change.snapshot_id, &SnapshotEntry::id);
  if (entry == catalog.snapshots.end()) {
    return false;
  }
  if (change.attempt_id == 0) {
    std::vector<DeletedSnapshot>& deleted = catalog.deleted_snapshots;
    deleted.insert(std::ranges::upper_bound(deleted, entry->created_unix_seconds, {},
                                            &DeletedSnapshot::created_unix_seconds),
                   {entry->request_id, entry->created_unix_seconds});
    if (deleted.size() > kDeletedSnapshotCountMax) {
      deleted.erase(deleted.begin());
    }
  }
  catalog.snapshots.erase(entry);
  return true;
}

void report_deletions(const SnapshotCatalog& catalog, uint64_t request_id, SnapshotState& state) {
  const std::vector<DeletedSnapshot>& deleted = catalog.deleted_snapshots;
  state.is_snapshot_deleted = std::ranges::any_of(deleted, [&](const DeletedSnapshot& snapshot) {
    return is_same_request(snapshot.request_id, request_id);
  });
  if (deleted.size() >= kDeletedSnapshotCountMax) {
    state.deletion_horizon_unix_seconds = deleted.front().created_unix_seconds;
  }
}

std::optional<SnapshotInfo> find_created_snapshot(const SnapshotCatalog& catalog,
                                                  const SnapshotChange& change) {
  const auto existing =
      std::ranges::find(catalog.snapshots, change.snapshot_name, &SnapshotEntry::name);
  if (existing == catalog.snapshots.end() ||
      !is_same_request(existing->request_id, change.request_id)) {
    return std::nullopt;
  }
  return describe_snapshot(catalog, *existing);
}

}  // namespace

SnapshotInfo describe_snapshot(const SnapshotCatalog& catalog, const SnapshotEntry& snapshot) {
  const auto base = std::ranges::find(catalog.clone_bases, snapshot.id, &CloneBase::snapshot_id);
  return {snapshot.id, snapshot.name, snapshot.size_bytes, snapshot.created_unix_seconds,
          base == catalog.clone_bases.end() ? 0 : static_cast<uint32_t>(base->clone_ids.size())};
}

SnapshotManager::SnapshotManager(VolumeStore& store, LogView log, Checkpointer& checkpointer)
    : store_(store),
      log_(log),
      catalog_(store.catalog),
      checkpointer_(checkpointer),
      work_(*store.environment.work_group, WorkClass::Urgent),
      sweeper_(store, log, checkpointer, catalog_mutex_) {
  store.extents.set_immovable_extents(ImmovableExtents::Retained);
}

Task<Result<SnapshotState>> SnapshotManager::apply_change(SnapshotChange change) {
  FIRN_CO_RETURN_IF_ERROR(store_.columns.check_health());
  if (call_count_ >= kCallCountMax) {
    co_return make_error(ErrorCode::Busy, "volume {} has {} snapshot requests in progress",
                         store_.name, call_count_);
  }
  const TimePoint start_time = store_.environment.runtime.get_time();
  const SnapshotAction action = change.action;
  const Result<std::shared_ptr<Call>> started = start_call(std::move(change));
  FIRN_CO_RETURN_IF_ERROR(started);
  const std::shared_ptr<Call>& call = *started;
  while (!call->reply) {
    if (action == SnapshotAction::HoldFlushes ||
        (action == SnapshotAction::PrepareGroup && call->cut->is_prepared())) {
      co_return SnapshotState();
    }
    FIRN_CO_RETURN_IF_ERROR(store_.columns.check_health());
    co_await store_.columns.get_lease_condition().wait();
  }
  if (action != SnapshotAction::GetState) {
    FIRN_CO_RETURN_IF_ERROR(co_await confirm_generation(start_time));
  }
  co_return *call->reply;
}

Result<std::shared_ptr<SnapshotManager::Call>> SnapshotManager::start_call(SnapshotChange change) {
  if (change.action == SnapshotAction::HoldFlushes ||
      change.action == SnapshotAction::ReleaseFlushes) {
    const auto prepared = std::ranges::find(
        group_calls_, change.attempt_id, [](const auto& call) { return call->change.attempt_id; });
    if (prepared == group_calls_.end()) {
      return make_error(ErrorCode::Busy, "the prepared snapshot of volume '{}' has expired",
                        store_.name);
    }
    GroupCut& cut = *(*prepared)->cut;
    FIRN_RETURN_IF_ERROR(
        change.action == SnapshotAction::HoldFlushes
            ? cut.hold_flushes(std::min<uint64_t>(change.hold_timeout_us, UINT32_MAX) * 1us)
            : cut.release_flushes());
    return *prepared;
  }
  auto call = std::make_shared<Call>(std::move(change));
  if (call->change.action == SnapshotAction::PrepareGroup) {
    call->cut.emplace(store_.environment.runtime, log_);
    group_calls_.push_back(call);
  } else if (call->change.action == SnapshotAction::AbortGroup) {
    for (const std::shared_ptr<Call>& prepared : group_calls_) {
      if (prepared->change.request_id == call->change.request_id) {
        prepared->cut->abort();
      }
    }
  }
  // A checkpoint must not be cancelled, and never ends once the writer is fenced.
  calls_.spawn(run_call(call));
  return call;
}

Task<Result<void>> SnapshotManager::confirm_generation(TimePoint start_time) {
  Runtime& runtime = store_.environment.runtime;
  ColumnSet& columns = store_.columns;
  const HeartbeatRequest request;
  const BufferChain payload;
  TaskScope heartbeats;
  const auto send_heartbeat = [&](uint32_t index) -> Task<> {
    co_await columns.call_write_set(index, request, payload);
    columns.get_lease_condition().notify_all();
  };
  // Further ones come from the column monitor.
  for (uint32_t index = 0; columns.get_lease_expiry() < start_time + kLeaseDuration; ++index) {
    FIRN_CO_RETURN_IF_ERROR(columns.check_health());
    if (index < columns.size()) {
      heartbeats.spawn(send_heartbeat(index));
    }
    co_await runtime.wait_for(columns.get_lease_condition(), kHeartbeatInterval);
  }
  co_return Result<void>{};
}

Task<> SnapshotManager::run_call(std::shared_ptr<Call> call) {
  ++call_count_;
  if ((call->change.action == SnapshotAction::Create || call->cut) && store_.columns.is_full()) {
    co_await wait_for_space(store_);
  }
  const Semaphore::Permit permit = co_await catalog_mutex_.acquire();
  SnapshotState state;
  Result<void> result = make_error(ErrorCode::Closed, "the caller has left");
  if (call.use_count() > 1 && store_.columns.check_health()) {
    result = co_await run_action(*call, state);
  }
  state.clone_ids = catalog_.list_clone_ids();
  state.has_ancestors = !catalog_.ancestors.empty();
  state.reclaiming = sweeper_.has_work();
  state.flattening = catalog_.flatten_requested;
  state.inherited_bytes = store_.extents.get_inherited_live_bytes();
  state.sweep_error = sweeper_.get_error();
  call->reply = result ? Result<SnapshotState>(std::move(state)) : forward_error(result);
  --call_count_;
  std::erase(group_calls_, call);
  store_.columns.get_lease_condition().notify_all();
}

Task<Result<void>> SnapshotManager::run_action(Call& call, SnapshotState& state) {
  const SnapshotChange& change = call.change;
  bool is_changed = false;
  switch (change.action) {
    case SnapshotAction::Create:
    case SnapshotAction::PrepareGroup:
      co_return co_await create_snapshot(call, state);
    case SnapshotAction::AbortGroup:
      state.snapshot = find_created_snapshot(catalog_, change);
      report_deletions(catalog_, change.request_id, state);
      break;
    case SnapshotAction::AddClone:
      co_return co_await add_clone(change, state);
    case SnapshotAction::Rollback:
      co_return make_error(ErrorCode::Conflict, "volume {} is in use and cannot be rolled back",
                           store_.name);
    case SnapshotAction::Delete:
      is_changed = delete_snapshot(catalog_, change);
      break;
    case SnapshotAction::Flatten:
      is_changed = !catalog_.ancestors.empty() && !catalog_.flatten_requested;
      if (is_changed && lacks_first_slot(store_)) {
        co_return make_full_disks_error(store_);
      }
      catalog_.flatten_requested |= is_changed;
      break;
    case SnapshotAction::ReleaseClones:
      is_changed = release_clones(change.clone_ids);
      break;
    case SnapshotAction::GetState:
    case SnapshotAction::HoldFlushes:
    case SnapshotAction::ReleaseFlushes:
      break;
  }
  if (is_changed) {
    sweeper_.request_sweep();
    co_await commit_catalog();
  }
  co_return Result<void>{};
}

Task<Result<void>> SnapshotManager::create_snapshot(Call& call, SnapshotState& state) {
  const SnapshotChange& change = call.change;
  state.snapshot = find_created_snapshot(catalog_, change);
  if (state.snapshot) {
    co_return Result<void>{};
  }
  if (std::ranges::count(catalog_.snapshots, change.snapshot_name, &SnapshotEntry::name) != 0) {
    co_return make_error(ErrorCode::AlreadyExists,
                         "snapshot '{}@{}' already exists; choose another name, or delete it first",
                         store_.name, change.snapshot_name);
  }
  if (const auto count =
          std::ranges::count_if(catalog_.snapshots, &SnapshotEntry::is_created_by_tenant);
      change.snapshot_limit && count >= *change.snapshot_limit) {
    co_return make_error(ErrorCode::QuotaExceeded,
                         "the project's tokens keep {} snapshots of volume '{}', and its "
                         "snapshot_limit is {}; delete one first",
                         count, store_.name, *change.snapshot_limit);
  }
  if (catalog_.snapshots.size() >= kSnapshotCountMax ||
      store_.extents.get_extent_count() >= kRetainableExtentCountMax) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{}' has {} snapshots in {} extents, and the limits are {} and "
                         "{}; delete a snapshot first",
                         store_.name, catalog_.snapshots.size(), store_.extents.get_extent_count(),
                         kSnapshotCountMax, kRetainableExtentCountMax);
  }
  if (store_.columns.is_full()) {
    co_return make_full_disks_error(store_);
  }
  // The writer draws the id, because a repeated request may capture other content.
  const SnapshotEntry snapshot{
      .id = std::max<SnapshotId>(store_.environment.runtime.generate_random(), 1),
      .request_id =
          change.snapshot_limit ? make_tenant_request_id(change.request_id) : change.request_id,
      .name = change.snapshot_name,
      .created_unix_seconds = change.created_unix_seconds};
  Checkpointer::Options options{.is_urgent = true, .snapshot = snapshot};
  if (call.cut) {
    options.wait_for_start = [&] {
      // Wakes the caller, which resumes when the cut is prepared.
      store_.columns.get_lease_condition().notify_all();
      return call.cut->wait_for_start();
    };
  }
  co_await checkpointer_.write_checkpoint(options);
  state.snapshot = find_created_snapshot(catalog_, change);
  if (!state.snapshot) {
    co_return make_error(ErrorCode::Busy, "the prepared snapshot of volume '{}' has expired",
                         store_.name);
  }
  sweeper_.report_new_snapshot();
  co_return Result<void>{};
}

Task<Result<void>> SnapshotManager::add_clone(const SnapshotChange& change, SnapshotState& state) {
  if (change.clone_ids.size() != 1) {
    co_return make_error(ErrorCode::InvalidArgument, "expected one clone id, not {}",
                         change.clone_ids.size());
  }
  const VolumeId clone_id = change.clone_ids[0];
  std::vector<CloneBase>& bases = catalog_.clone_bases;
  const size_t index =
      std::ranges::find(bases, change.snapshot_id, &CloneBase::snapshot_id) - bases.begin();
  if (index == bases.size() || std::ranges::count(bases[index].clone_ids, clone_id) == 0) {
    const auto snapshot =
        std::ranges::find(catalog_.snapshots, change.snapshot_id, &SnapshotEntry::id);
    if (snapshot == catalog_.snapshots.end()) {
      co_return make_missing_snapshot_error(store_.name, change.snapshot_name);
    }
    if (catalog_.ancestors.size() >= kAncestorCountMax) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "volume '{0}' has {1} ancestors, which is the limit; run `firn volume "
                           "flatten {0}` first",
                           store_.name, kAncestorCountMax);
    }
    if (index < bases.size() && bases[index].clone_ids.size() >= kCloneCountMax) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "snapshot '{}@{}' has {} clones, which is the limit", store_.name,
                           snapshot->name, kCloneCountMax);
    }
    if (index == bases.size()) {
      Result<CloneBase> base = co_await write_clone_base(*snapshot);
      FIRN_CO_RETURN_IF_ERROR(base);
      bases.push_back(std::move(*base));
    }
    bases[index].clone_ids.push_back(clone_id);
    co_await commit_catalog();
  }
  const CloneBase base = bases[index];
  const Result<uint32_t> column_count = co_await find_own_column_count(store_, base);
  FIRN_CO_RETURN_IF_ERROR(column_count);
  const Root root{.volume_id = clone_id,
                  .directory = base.directory.top,
                  .directory_depth = base.directory.depth,
                  .parent = Ancestor{store_.id, store_.name, *column_count}};
  state.clone_root = encode_envelope(root);
  if (cloned_live_bytes_.first != base.snapshot_id) {
    const Result<Directory> directory = co_await run_with_timeout(
        store_.environment.runtime, kReadTimeout, read_stored<Directory>(store_, base.directory));
    cloned_live_bytes_ = {base.snapshot_id, directory ? directory->live_bytes : 0};
  }
  state.clone_live_bytes = cloned_live_bytes_.second;
  state.snapshot = SnapshotInfo{.id = base.snapshot_id, .size_bytes = base.size_bytes};
  co_return Result<void>{};
}

// A reference scan that is running has seen the snapshot, or spares its extents as new.
Task<Result<CloneBase>> SnapshotManager::write_clone_base(SnapshotEntry snapshot) {
  Result<Directory> directory = co_await run_with_timeout(
      store_.environment.runtime, kReadTimeout, read_stored<Directory>(store_, snapshot.directory));
  FIRN_CO_RETURN_IF_ERROR(directory);
  cloned_live_bytes_ = {snapshot.id, directory->live_bytes};
  directory->catalog.ancestors = catalog_.ancestors;
  directory->extents = co_await list_retained_extents(store_, work_);
  CloneBase base{snapshot.id, snapshot.size_bytes};
  base.directory = co_await write_retained_directory(store_, *directory, work_);
  co_return base;
}

bool SnapshotManager::release_clones(std::span<const VolumeId> clone_ids) {
  size_t released_count = 0;
  for (CloneBase& base : catalog_.clone_bases) {
    released_count += std::erase_if(
        base.clone_ids, [&](VolumeId id) { return std::ranges::count(clone_ids, id) > 0; });
  }
  std::erase_if(catalog_.clone_bases, [](const CloneBase& base) { return base.clone_ids.empty(); });
  return released_count > 0;
}

Task<> SnapshotManager::commit_catalog() {
  return checkpointer_.write_checkpoint({.is_urgent = true});
}

}  // namespace firn
