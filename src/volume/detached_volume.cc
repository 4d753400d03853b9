#include "volume/detached_volume.h"

#include <algorithm>

#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/cleaning/cleaner.h"
#include "volume/cleaning/victim_selection.h"
#include "volume/recovery/recovery.h"

namespace firn {
namespace {

constexpr uint64_t kMapMemoryBytesMax = 256 * kMiB;
constexpr Duration kSweepPollInterval = 20ms;
constexpr uint64_t kDeadHeadroomDivisor = 4;
constexpr uint64_t kCheckpointCostDivisor = 20;
constexpr uint64_t kAmpleGrantSlotCount = 2;

Task<uint64_t> count_freeable_bytes(SpaceView store, const SpacePolicy& policy, WorkQueue& work) {
  const auto get_copied_bytes = [&store](uint32_t index) {
    const Extent& extent = store.extents.get(index);
    return std::optional(std::max(extent.live_bytes, extent.retained_bytes));
  };
  VictimQueue queue(store, policy, get_copied_bytes, work);
  co_await queue.rank_extents();
  for (uint64_t freed_bytes = 0;;) {
    const std::optional<VictimQueue::Victim> victim = co_await queue.take_victim();
    if (!victim) {
      co_return freed_bytes;
    }
    freed_bytes += victim->freed_bytes;
  }
}

// Whether a checkpoint would take space of full disks with a small grant, and free none, because
// snapshots retain every extent. That of the directory may be missing from the table.
bool lacks_checkpoint_space(const VolumeStore& store, const Root& root) {
  if (!store.columns.is_full() || store.columns.get_space_offer().overwrite_reserved_bytes >=
                                      kAmpleGrantSlotCount * store.extents.get_slot_bytes()) {
    return false;
  }
  const auto has_directory = [&](const Extent& extent) {
    return extent.exists && !store.extents.is_inherited(extent) &&
           extent.id == root.directory->extent_id;
  };
  return store.extents.get_occupied_bytes() ==
             static_cast<uint64_t>(store.extents.get_retained_space().occupied_bytes) &&
         std::ranges::any_of(store.extents.get_extents(), has_directory);
}

Task<Result<void>> load_latest_map(VolumeStore& store, WorkQueue& work) {
  const Generation generation = store.columns.get_generation();
  const Result<Root> root = co_await fence_columns(store, RecoveryMode::Follow);
  FIRN_CO_RETURN_IF_ERROR(root);
  if (root->stamp.generation != generation) {
    co_return make_error(ErrorCode::Conflict,
                         "volume {} has generation {}, but its latest root has generation {}",
                         store.name, generation, root->stamp.generation);
  }
  const Result<void> loaded = co_await load_checkpoint(store, *root);
  FIRN_CO_RETURN_IF_ERROR(loaded);
  co_return co_await store.pager.load_pages(store.map.get_unsettled_pages(), work);
}

}  // namespace

Task<Result<GarbageReport>> measure_garbage(VolumeEnvironment environment, VolumeRecord record) {
  VolumeStore store(environment, record, ColumnRole::Follower);
  // Each page is needed once.
  store.map.set_memory_limit(0);
  WorkQueue work(*store.environment.work_group, WorkClass::Background);
  const Result<void> loaded = co_await run_recovery_step(store, load_latest_map(store, work));
  FIRN_CO_RETURN_IF_ERROR(loaded);
  const SpacePolicy policy(store, LogView(Watermark{}));
  const uint64_t garbage_bytes = get_movable_garbage_bytes(store) +
                                 get_retained_garbage_bytes(store) + store.extents.get_dead_bytes();
  const uint64_t freeable_bytes = co_await count_freeable_bytes(store, policy, work);
  co_return GarbageReport{
      .live_bytes = policy.get_live_bytes(),
      .garbage_bytes = garbage_bytes,
      .excess_bytes =
          std::min(freeable_bytes,
                   std::max(garbage_bytes - std::min(garbage_bytes, policy.get_garbage_allowance()),
                            policy.sum_column_excess())),
      .free_fraction = store.columns.get_space_offer().mean_free_fraction};
}

DetachedVolume::DetachedVolume(VolumeEnvironment environment, const VolumeRecord& record)
    : store_(environment, record) {
  store_.map.set_memory_limit(kMapMemoryBytesMax);
}

Task<Result<void>> DetachedVolume::recover(SnapshotChange first_change) {
  return run_recovery_step(store_, run_recovery(std::move(first_change)));
}

Task<Result<void>> DetachedVolume::check_rollback(SnapshotChange rollback) {
  return run_recovery_step(store_, replace_map(std::move(rollback)));
}

Task<Result<void>> DetachedVolume::run_recovery(SnapshotChange first_change) {
  RecoveredState state;
  const bool replaces_map = store_.is_retired || first_change.action == SnapshotAction::Rollback;
  if (replaces_map) {
    const std::optional snapshot = store_.is_retired ? std::nullopt : std::optional(first_change);
    const Result<void> replaced = co_await replace_map(snapshot);
    FIRN_CO_RETURN_IF_ERROR(replaced);
  } else {
    Result<RecoveredState> recovered = co_await recover_store(store_, RecoveryMode::Exact);
    FIRN_CO_RETURN_IF_ERROR(recovered);
    FIRN_CO_RETURN_IF_ERROR(recovered->replay.completeness);
    state = std::move(*recovered);
  }
  monitor_.emplace(store_.environment, store_.columns);
  const Result<void> rewritten = co_await rewrite_unreplicated_tail(store_, state.replay);
  FIRN_CO_RETURN_IF_ERROR(rewritten);
  // The next attach reports the same recovered epoch as if this writer had not existed.
  log_.emplace(state.replay.cut, state.replay.write_unix_us);
  checkpointer_.emplace(store_, *log_, state.attachment_id, state.root.predecessor,
                        state.root.predecessor_write_unix_us);
  // On full disks, a directory per request would take the slots that freeing space needs.
  if (store_.columns.is_full() && !replaces_map && state.is_map_unchanged()) {
    co_await checkpointer_->commit_recovered_directory(state.root);
  } else {
    co_await checkpointer_->write_checkpoint();
  }
  snapshots_.emplace(store_, *log_, *checkpointer_);
  co_return Result<void>{};
}

Task<Result<void>> DetachedVolume::replace_map(std::optional<SnapshotChange> snapshot) {
  const Result<Root> root = co_await fence_columns(store_, RecoveryMode::Exact);
  FIRN_CO_RETURN_IF_ERROR(root);
  const Result<Directory> directory = co_await load_tables(store_, *root);
  FIRN_CO_RETURN_IF_ERROR(directory);
  SnapshotCatalog& catalog = store_.catalog;
  if (!snapshot) {
    catalog = {.clone_bases = catalog.clone_bases, .ancestors = catalog.ancestors};
    catalog.sweep_due = true;
    co_return Result<void>{};
  }
  const auto entry =
      std::ranges::find(catalog.snapshots, snapshot->snapshot_id, &SnapshotEntry::id);
  if (entry == catalog.snapshots.end()) {
    co_return make_missing_snapshot_error(store_.name, snapshot->snapshot_name);
  }
  if (!may_roll_back_in_reserve_ && lacks_checkpoint_space(store_, *root)) {
    co_return make_error(ErrorCode::NoSpace,
                         "the disks of volume '{}' are full, and the rollback would free nothing; "
                         "free space or add disks first",
                         store_.name);
  }
  // Retained extents may hold data that only the replaced map referred to.
  catalog.sweep_due = true;
  const Result<Directory> map = co_await read_stored<Directory>(store_, entry->directory);
  FIRN_CO_RETURN_IF_ERROR(map);
  co_return store_.map.load_directory(*map);
}

Task<Result<SnapshotState>> DetachedVolume::apply_change(SnapshotChange change) {
  const bool frees_space = change.action == SnapshotAction::GetState;
  if (change.action == SnapshotAction::Rollback) {
    change.action = SnapshotAction::GetState;
  }
  Result<SnapshotState> state = co_await snapshots_->apply_change(std::move(change));
  FIRN_CO_RETURN_IF_ERROR(state);
  is_space_freed_ &= !state->reclaiming;
  if (frees_space && !is_space_freed_ && freeing_.empty()) {
    snapshots_->get_sweeper().start();
    freeing_.spawn(free_space());
  }
  state->reclaiming = !is_space_freed_;
  co_return state;
}

// An attach discards the copies that no checkpoint has saved.
bool DetachedVolume::is_checkpoint_due() {
  const VolumeOptions& options = store_.environment.options;
  const uint64_t dead_bytes_max =
      std::min(store_.columns.get_space_offer().get_headroom_bytes() / kDeadHeadroomDivisor,
               std::max(options.checkpoint_bytes_min,
                        kCheckpointCostDivisor * checkpointer_->estimate_checkpoint_bytes()));
  return store_.extents.get_dead_bytes() > dead_bytes_max ||
         store_.map.get_change_bytes() >= options.map_change_bytes_max;
}

// Does what the maintenance of an idle attachment would do.
Task<> DetachedVolume::free_space() {
  Runtime& runtime = store_.environment.runtime;
  const ExtentTable& extents = store_.extents;
  WorkQueue work(*store_.environment.work_group, WorkClass::Background);
  co_await store_.pager.load_pages(store_.map.get_unsettled_pages(), work);
  Cleaner cleaner(store_, *log_);
  // A checkpoint can leave garbage of its own, so only a round that frees space has a successor.
  for (uint64_t previous_bytes = std::numeric_limits<uint64_t>::max();
       extents.get_occupied_bytes() <
       std::exchange(previous_bytes, extents.get_occupied_bytes());) {
    do {
      co_await runtime.sleep_for(kSweepPollInterval);
      if (is_checkpoint_due()) {
        co_await checkpointer_->write_checkpoint();
      }
    } while (snapshots_->get_sweeper().has_work() || cleaner.is_running() ||
             (cleaner.has_victims() && cleaner.has_excess()));
    const bool is_skipped = checkpointer_->is_current() &&
                            lacks_checkpoint_space(store_, checkpointer_->get_committed_root());
    if (extents.get_occupied_bytes() > 0 && !is_skipped) {
      co_await checkpointer_->write_checkpoint();
    }
  }
  co_await checkpointer_->wait_for_manifests();
  is_space_freed_ = true;
}

}  // namespace firn
