#include "volume/snapshot/snapshot_sweeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/saturating.h"
#include "volume/checkpoint/checkpoint_writer.h"
#include "volume/cleaning/compactor.h"
#include "volume/cleaning/space_policy.h"
#include "volume/columns/space_reserver.h"
#include "volume/snapshot/mirror_space.h"
#include "volume/snapshot/snapshot_mover.h"

namespace firn {
namespace {

// A move exists up to three times: by extent with spare capacity, in the list, and encoded.
constexpr uint64_t kBytesPerMove = 3 * sizeof(Move);
// With any share of the memory, a pass may use `map_change_bytes_max` divided by this.
constexpr uint64_t kPassMemoryDivisor = 4;
// Other consumers of the memory budget release what exceeds their new shares within this time.
constexpr Duration kMemoryReleaseDelay = 250ms;
// After a sweep that left an excess, the next one waits until that has grown by this fraction.
constexpr uint64_t kExcessGrowthDivisor = 4;
constexpr Duration kBusyPollInterval = 100ms;
constexpr Duration kExtentCost = 40ns;
constexpr Duration kRetryIntervalMin = 1s;
constexpr Duration kRetryIntervalMax = 16s;
constexpr Duration kDamageRetryIntervalMax = 10min;

// An open extent with this fraction of garbage is closed while space is scarce.
constexpr uint64_t kOpenGarbageDivisor = 4;
// The same on full disks, where the garbage of all volumes must fit into the write pool.
constexpr uint64_t kFullDiskOpenGarbageDivisor = 16;

// All data of a small volume can be in open extents, whose garbage no pass frees.
bool is_sparse_open_extent(const ExtentTable& extents, const Extent& extent,
                           uint64_t garbage_divisor) {
  if (!extent.exists || !extent.open || extent.retained_bytes == 0) {
    return false;
  }
  const uint64_t occupied_bytes = extents.get_occupied_bytes(extent);
  return occupied_bytes >= std::max(extent.live_bytes, extent.retained_bytes) +
                               std::max(occupied_bytes / garbage_divisor, extents.get_unit_bytes());
}

// The bytes of own retained extents that the current map does not refer to. Unlike their garbage,
// which only a reference scan measures in all extents, this grows with every overwrite.
uint64_t get_unmapped_retained_bytes(const ExtentTable& extents) {
  return subtract_saturating(
      extents.get_retained_space().occupied_bytes,
      extents.get_immovable_live_bytes() - extents.get_inherited_live_bytes());
}

// On full disks, an overwrite of unshared data in a retained extent takes space from the write
// pool, and only a sweep returns it (journal/net-growth.md).
bool has_unswept_overwrites(const VolumeStore& store) {
  const uint64_t added_bytes = subtract_saturating(get_unmapped_retained_bytes(store.extents),
                                                   store.sweep_state.swept_unmapped_bytes);
  return added_bytes > 0 && store.columns.is_full() && !store.map.has_uncounted_pages() &&
         added_bytes > 2 * get_pass_garbage_bytes_min(store, store.map.get_live_bytes());
}

bool has_inherited_references(const ExtentTable& extents,
                              std::span<const ExtentReferences> references) {
  for (uint32_t index = 0; index < references.size(); ++index) {
    if (references[index].byte_count > 0 && extents.is_inherited(extents.get(index))) {
      return true;
    }
  }
  return false;
}

}  // namespace

SnapshotSweeper::SnapshotSweeper(VolumeStore& store, LogView log, Checkpointer& checkpointer,
                                 Semaphore& catalog_mutex)
    : store_(store),
      log_(log),
      checkpointer_(checkpointer),
      catalog_mutex_(catalog_mutex),
      work_(*store.environment.work_group, WorkClass::Background) {}

void SnapshotSweeper::start() {
  if (task_.empty()) {
    task_.spawn(run_sweeps());
  }
}

void SnapshotSweeper::request_sweep() {
  store_.catalog.sweep_due = true;
  ++state_.request_count;
  error_.clear();
  work_added_.notify_all();
}

void SnapshotSweeper::report_new_snapshot() {
  ++state_.new_snapshot_count;
  work_added_.notify_all();
}

bool SnapshotSweeper::has_work() const {
  const SnapshotCatalog& catalog = store_.catalog;
  return state_.running_sweep || catalog.sweep_due || catalog.flatten_requested || catalog.moves ||
         has_unswept_overwrites(store_) ||
         get_excess_bytes() > state_.irreducible_excess_bytes +
                                  std::max(state_.irreducible_excess_bytes / kExcessGrowthDivisor,
                                           2 * store_.extents.get_slot_bytes());
}

uint64_t SnapshotSweeper::get_excess_bytes() const {
  const uint64_t garbage_bytes = get_retained_garbage_bytes(store_);
  return garbage_bytes -
         std::min(garbage_bytes, SpacePolicy(store_, log_).get_retained_allowance());
}

Task<> SnapshotSweeper::run_sweeps() {
  Runtime& runtime = store_.environment.runtime;
  // A new generation counts as busy at first. A sweep that ended under that larger allowance would
  // start again once the volume is idle.
  if (state_.running_sweep) {
    co_await runtime.sleep_for(store_.environment.options.idle_delay);
  }
  for (Duration retry_interval = kRetryIntervalMin;;) {
    if (has_work()) {
      if (!state_.running_sweep) {
        state_.running_sweep = {SweepProgress(store_.extents.get_slot_bytes()),
                                state_.request_count, state_.new_snapshot_count};
      }
      const uint64_t garbage_bytes = get_retained_garbage_bytes(store_);
      const Result<void> result = co_await sweep();
      state_.running_sweep.reset();
      error_ = result ? "" : result.error().message;
      // On full disks, each sweep may free only a little before it runs out of space.
      if (result || get_retained_garbage_bytes(store_) < garbage_bytes) {
        retry_interval = kRetryIntervalMin;
      }
      if (result) {
        continue;
      }
      spdlog::warn("volume {}: cannot sweep: {}", store_.name, error_);
      co_await runtime.wait_for(work_added_, retry_interval);
      const bool is_damaged = result.error().code == ErrorCode::DataLoss;
      retry_interval = increase_backoff(retry_interval, kRetryIntervalMin,
                                        is_damaged ? kDamageRetryIntervalMax : kRetryIntervalMax);
    } else if (store_.extents.get_retained_space().occupied_bytes > 0) {
      // The garbage and the allowance change without a notification.
      const Duration idle_delay = store_.environment.options.idle_delay;
      co_await runtime.wait_for(
          work_added_, log_.is_idle() ? idle_delay : std::min(idle_delay, kBusyPollInterval));
    } else {
      co_await work_added_.wait();
    }
  }
}

Task<Result<void>> SnapshotSweeper::sweep() {
  const ExtentTable& extents = store_.extents;
  if (store_.catalog.moves) {
    const Result<MoveTable> moves = co_await MoveTable::load(store_);
    FIRN_CO_RETURN_IF_ERROR(moves);
    const uint64_t used_bytes = moves->get_list().moves.size() * sizeof(Move);
    MemoryBudget::Account account(*store_.environment.options.memory_budget);
    account.update(used_bytes, used_bytes);
    const Result<bool> patches = co_await should_patch_directories(moves->get_list());
    FIRN_CO_RETURN_IF_ERROR(patches);
    const Result<void> applied = co_await apply_moves(*moves, *patches);
    FIRN_CO_RETURN_IF_ERROR(applied);
  }
  const uint64_t request_count = state_.request_count;
  auto& [progress, previous_request_count, previous_snapshot_count] = *state_.running_sweep;
  bool was_flat = false;
  Result<void> outcome;
  uint64_t unmapped_bytes = 0;
  while (true) {
    const uint64_t snapshot_count = state_.new_snapshot_count;
    const uint64_t reference_scan_request_count = state_.request_count;
    const bool is_flattening = store_.catalog.flatten_requested;
    unmapped_bytes = get_unmapped_retained_bytes(extents);
    const auto references = co_await run_reference_scan();
    // The scan may release extents, and may miss concurrent overwrites.
    unmapped_bytes = std::min(unmapped_bytes, get_unmapped_retained_bytes(extents));
    if (extents.get_dead_bytes() > 0 &&
        (references || references.error().code == ErrorCode::DataLoss)) {
      co_await checkpointer_.write_checkpoint();
    }
    FIRN_CO_RETURN_IF_ERROR(references);
    // The failure of a pass ends the sweep only now, so that it frees what the pass did empty.
    FIRN_CO_RETURN_IF_ERROR(outcome);
    if (is_flattening && !has_inherited_references(extents, *references)) {
      // A snapshot that was taken during the reference scan may hold what the reference scan
      // missed.
      if (std::exchange(was_flat, true) || snapshot_count == state_.new_snapshot_count) {
        store_.catalog.flatten_requested = false;
      }
      continue;
    }
    if (is_flattening || previous_snapshot_count != state_.new_snapshot_count ||
        previous_request_count != state_.request_count) {
      progress.reset_baseline();
    }
    if (!is_flattening) {
      progress.record_reference_scan(get_retained_garbage_bytes(store_));
      if (progress.has_stalled() || get_excess_bytes() == 0) {
        break;
      }
    }
    previous_request_count = reference_scan_request_count;
    previous_snapshot_count = snapshot_count;
    MemoryBudget::Account account(*store_.environment.options.memory_budget);
    Result<SweepPass> pass =
        co_await plan_pass(*references, progress.get_freed_bytes_min(), account);
    FIRN_CO_RETURN_IF_ERROR(pass);
    if (pass->victim_indexes.empty() && pass->lacks_space) {
      co_return make_error(ErrorCode::NoSpace, "the disks of volume {} are full", store_.name);
    }
    if (pass->victim_indexes.empty() && !is_flattening) {
      break;
    }
    outcome = co_await empty_victims(std::move(*pass));
    if (store_.catalog.moves) {
      co_return outcome;
    }
  }
  state_.swept_unmapped_bytes = unmapped_bytes;
  state_.irreducible_excess_bytes =
      previous_snapshot_count == state_.new_snapshot_count ? get_excess_bytes() : 0;
  if (std::exchange(store_.catalog.sweep_due, request_count != state_.request_count)) {
    co_await checkpointer_.write_checkpoint();
  }
  co_await checkpointer_.wait_for_manifests();
  co_return Result<void>{};
}

// For an interrupted pass, which may have had space for nothing but patches.
Task<Result<bool>> SnapshotSweeper::should_patch_directories(const MoveList& list) {
  if (get_mean_free_fraction(store_.columns) >= kScarceFreeFraction) {
    co_return false;
  }
  const SnapshotCatalog catalog = co_await get_committed_catalog();
  auto references = co_await count_references(store_, catalog, work_);
  FIRN_CO_RETURN_IF_ERROR(references);
  references->resize(store_.extents.get_extents().size());
  SweepPlanner planner(store_, log_, *references, work_);
  co_return co_await planner.are_patches_smaller(list.victim_indexes);
}

Task<SnapshotCatalog> SnapshotSweeper::get_committed_catalog() {
  const Semaphore::Permit permit = co_await catalog_mutex_.acquire();
  co_return store_.catalog;
}

Task<Result<std::vector<ExtentReferences>>> SnapshotSweeper::run_reference_scan() {
  ExtentTable& extents = store_.extents;
  const SnapshotCatalog catalog = co_await get_committed_catalog();
  // What is retained from here on belongs to a snapshot or clone base that `catalog` lacks.
  const uint32_t epoch = extents.advance_retention_epoch();
  UnreadablePages unreadable;
  auto references = co_await count_references(store_, catalog, work_, &unreadable);
  FIRN_CO_RETURN_IF_ERROR(references);
  // Such a page may become readable again, for example when an absent disk returns.
  const ExtentId horizon = find_reference_horizon(extents, unreadable.chunks);
  references->resize(extents.get_extents().size());
  const bool is_space_scarce =
      store_.columns.get_space_offer().mean_free_fraction < kScarceFreeFraction;
  const uint64_t open_garbage_divisor =
      store_.columns.is_full() ? kFullDiskOpenGarbageDivisor : kOpenGarbageDivisor;
  for (uint32_t index = 0; index < references->size(); ++index) {
    const ExtentReferences& counted = (*references)[index];
    const Extent& extent = extents.get(index);
    // An extent that must stay in place has no garbage to free.
    uint32_t size = counted.by_clone_base ? extents.get_slot_bytes()
                    : counted.by_snapshot ? counted.byte_count
                                          : 0;
    if (extent.retention_epoch == epoch) {
      size = std::max(size, extent.retained_bytes);
    }
    if (!unreadable.first_error && (extent.id < horizon || extents.is_inherited(extent))) {
      size = std::max(size, extent.retained_bytes);
    }
    if (extent.retained_bytes > 0) {
      extents.set_retained_bytes(index, size);
    }
    if (is_space_scarce && is_sparse_open_extent(extents, extent, open_garbage_divisor)) {
      extents.abandon(index);
    }
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  FIRN_CO_RETURN_IF_ERROR(unreadable.first_error);
  const Result<void> measured = co_await measure_user_snapshots(store_, catalog, work_);
  FIRN_CO_RETURN_IF_ERROR(measured);
  co_return references;
}

Task<Result<SweepPass>> SnapshotSweeper::plan_pass(std::span<const ExtentReferences> references,
                                                   uint64_t freed_bytes_min,
                                                   MemoryBudget::Account& account) {
  SweepPlanner planner(store_, log_, references, work_);
  const SnapshotCatalog catalog = co_await get_committed_catalog();
  const Result<void> deferred = co_await planner.defer_expiring_extents(catalog.snapshots);
  FIRN_CO_RETURN_IF_ERROR(deferred);
  SweepPass pass = co_await planner.select_victims(freed_bytes_min, SweepPlanner::kMoveCountMax);
  const uint64_t bytes_min = store_.environment.options.map_change_bytes_max / kPassMemoryDivisor;
  const uint64_t demand_bytes = pass.move_count * kBytesPerMove;
  if (std::max(bytes_min, account.update(0, demand_bytes)) < demand_bytes) {
    co_await store_.environment.runtime.sleep_for(kMemoryReleaseDelay);
    const uint64_t allowance_bytes = std::max(bytes_min, account.update(0, demand_bytes));
    pass = co_await planner.select_victims(freed_bytes_min, allowance_bytes / kBytesPerMove);
  }
  account.update(pass.move_count * kBytesPerMove, pass.move_count * kBytesPerMove);
  co_return pass;
}

Task<Result<void>> SnapshotSweeper::empty_victims(SweepPass pass) {
  ExtentTable& extents = store_.extents;
  std::vector<uint32_t>& victim_indexes = pass.victim_indexes;
  // After a crash, the next reference scan finds the copies that no move list names.
  store_.catalog.sweep_due = true;
  // An inherited extent that only the current map refers to may have died since the reference scan.
  std::erase_if(victim_indexes, [&](uint32_t index) {
    const Extent& extent = extents.get(index);
    return extent.retained_bytes == 0 &&
           (!extent.exists || extent.is_dead() || !extents.is_inherited(extent));
  });
  // The move list names the victims by index, so they must exist for as long as it does.
  for (const uint32_t index : victim_indexes) {
    extents.add_retained_bytes(index, 1);
  }
  SpaceReserver& reserver = store_.columns.get_reserver();
  const auto copy_job = reserver.declare_job(SpaceUse::Reclamation, pass.copied_bytes);
  const auto map_job = reserver.declare_job(SpaceUse::Checkpoint, pass.map_bytes);
  MoveList list{.victim_indexes = std::move(victim_indexes)};
  const SnapshotCatalog catalog = co_await get_committed_catalog();
  const Result<void> copied =
      co_await copy_victims(store_, catalog.snapshots, list, pass.may_use_reserve, work_);
  const StoredBlob blob = co_await write_retained_moves(store_, list, work_);
  // Every checkpoint that has a translated page of the current map also has the list.
  store_.catalog.moves = blob;
  const MoveTable moves(std::move(list));
  const Result<void> applied = co_await apply_moves(moves, pass.patches_directories);
  co_return applied ? copied : applied;
}

// A snapshot that is taken after the current map is translated needs no translation.
Task<Result<void>> SnapshotSweeper::apply_moves(const MoveTable& moves, bool patches_directories) {
  const Result<void> translated = co_await translate_current_map(store_, moves, work_);
  FIRN_CO_RETURN_IF_ERROR(translated);
  const SnapshotCatalog catalog = co_await get_committed_catalog();
  const auto translate = patches_directories ? patch_snapshots : translate_snapshots;
  const auto changed = co_await translate(store_, catalog.snapshots, moves, work_);
  FIRN_CO_RETURN_IF_ERROR(changed);

  const Semaphore::Permit permit = co_await catalog_mutex_.acquire();
  const auto adopt_directories = [&] {
    for (SnapshotEntry& snapshot : store_.catalog.snapshots) {
      const auto entry = std::ranges::find(*changed, snapshot.id, &SnapshotEntry::id);
      if (entry != changed->end()) {
        snapshot.directory = entry->directory;
      }
    }
    store_.catalog.moves.reset();
  };
  const Checkpointer::Options options{.change_catalog = adopt_directories};
  co_await checkpointer_.write_checkpoint(options);
  co_return Result<void>{};
}

}  // namespace firn
