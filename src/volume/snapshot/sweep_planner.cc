#include "volume/snapshot/sweep_planner.h"

#include <algorithm>

#include "base/saturating.h"
#include "volume/cleaning/victim_selection.h"
#include "volume/snapshot/directory_patcher.h"
#include "volume/snapshot/snapshot_mover.h"

namespace firn {
namespace {

// A pass scans and may rewrite the maps of all snapshots, so it is larger than a cleaner's batch.
// It frees garbage down to this fraction below the allowance,
constexpr uint64_t kAllowanceMarginDivisor = 4;
// and copies up to this fraction of the data.
constexpr uint64_t kPassSizeDivisor = 8;
constexpr uint64_t kPassExtentCountMin = 4;
// On full disks, garbage takes the write pool, which is much smaller than the data of all volumes.
constexpr uint64_t kFullDiskGarbageDivisor = 64;
// The job pool of every disk fits this many extents of copies, and a checkpoint.
constexpr uint64_t kReserveExtentCountMin = 2;
// Directories below this fraction of the free space are not read to find what they can share.
constexpr uint64_t kNegligibleFreeSpaceDivisor = 8;
constexpr Duration kExtentCost = 40ns;

uint64_t sum_record_bytes(std::span<const ChunkLocation> records) {
  uint64_t size = 0;
  for (const ChunkLocation& record : records) {
    size += record.size;
  }
  return size;
}

}  // namespace

// A small volume may never have a whole slot of garbage.
uint64_t get_pass_garbage_bytes_min(SpaceView store, uint64_t live_bytes) {
  const uint64_t divisor = store.columns.is_full() ? kFullDiskGarbageDivisor : kPassSizeDivisor;
  return std::clamp(live_bytes / divisor, store.extents.get_unit_bytes(),
                    store.extents.get_slot_bytes());
}

bool SweepPlanner::is_candidate(uint32_t index) const {
  const Extent& extent = store_.extents.get(index);
  return index < references_.size() && references_[index].by_snapshot &&
         !references_[index].by_clone_base && !deferred_extents_[index] &&
         extent.retained_bytes > 0 && !extent.open && !store_.extents.is_inherited(extent) &&
         (extent.cleanable || extent.kind == ExtentKind::Map);
}

uint64_t SweepPlanner::get_copied_bytes_max() const {
  const uint64_t data_bytes = std::max<uint64_t>(
      store_.extents.get_retained_space().referenced_bytes, store_.map.get_live_bytes());
  return std::max(kPassExtentCountMin * store_.extents.get_slot_bytes(),
                  data_bytes / kPassSizeDivisor);
}

Task<Result<void>> SweepPlanner::defer_expiring_extents(std::vector<SnapshotEntry> snapshots) {
  const ExtentTable& extents = store_.extents;
  uint64_t budget_bytes = SpacePolicy(store_, log_).get_retained_allowance() / 2;
  if (store_.catalog.flatten_requested || budget_bytes < extents.get_slot_bytes()) {
    co_return Result<void>{};
  }
  SnapshotCatalog newer;
  newer.snapshots.assign(snapshots.begin() + ((std::ssize(snapshots) + 1) / 2), snapshots.end());
  auto remaining = co_await count_references(store_, newer, work_);
  FIRN_CO_RETURN_IF_ERROR(remaining);
  remaining->resize(references_.size());
  // A heap, by the bytes to copy. The fullest extents are the first to be deferred.
  std::vector<std::pair<uint32_t, uint32_t>> expiring;
  for (uint32_t index = 0; index < references_.size(); ++index) {
    const Extent& extent = extents.get(index);
    if (is_candidate(index) && extent.retained_bytes < extents.get_occupied_bytes(extent) &&
        2 * std::max((*remaining)[index].byte_count, extent.live_bytes) < extent.retained_bytes) {
      expiring.emplace_back(extent.retained_bytes, index);
      std::ranges::push_heap(expiring);
    }
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  for (; !expiring.empty(); expiring.pop_back()) {
    std::ranges::pop_heap(expiring);
    const auto [copied_bytes, index] = expiring.back();
    const uint64_t garbage_bytes =
        subtract_saturating(extents.get_occupied_bytes(extents.get(index)), copied_bytes);
    if (garbage_bytes > budget_bytes) {
      break;
    }
    budget_bytes -= garbage_bytes;
    deferred_extents_[index] = true;
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_return Result<void>{};
}

// A flatten adds data, so on full disks it waits until sweeps or others have freed space.
Task<SweepPass> SweepPlanner::select_victims(uint64_t freed_bytes_min, uint64_t move_count_max) {
  const bool is_flattening = store_.catalog.flatten_requested;
  if (is_flattening && !store_.columns.is_full()) {
    SweepPass pass = co_await select_inherited_victims(move_count_max);
    if (!pass.victim_indexes.empty() || !pass.lacks_space) {
      co_return pass;
    }
  }
  SweepPass pass = co_await select_sparse_victims(freed_bytes_min, move_count_max, false);
  if (pass.victim_indexes.empty() && pass.lacks_space) {
    pass = co_await select_sparse_victims(freed_bytes_min, move_count_max, true);
    pass.lacks_space = true;
  }
  pass.lacks_space |= is_flattening;
  co_return pass;
}

Task<SweepPass> SweepPlanner::select_inherited_victims(uint64_t move_count_max) {
  const ExtentTable& extents = store_.extents;
  const uint64_t copied_bytes_max = get_copied_bytes_max();
  const MapWriteCost map_cost = co_await estimate_map_writes();
  // The copies stop at a full disk, but the maps that refer to them would use up its reserve.
  const uint64_t written_bytes_max = store_.columns.get_space_offer().free_bytes;
  SweepPass pass;
  uint64_t copied_bytes = 0;
  for (uint32_t index = 0; index < references_.size(); ++index) {
    const Extent& extent = extents.get(index);
    if (extent.exists && extents.is_inherited(extent) && references_[index].byte_count > 0) {
      if (copied_bytes + references_[index].byte_count +
              map_cost.get_bytes(pass.move_count + references_[index].range_count) >
          written_bytes_max) {
        pass.lacks_space = true;
        break;
      }
      pass.victim_indexes.push_back(index);
      pass.move_count += references_[index].range_count;
      copied_bytes += references_[index].byte_count;
      if (copied_bytes >= copied_bytes_max ||
          pass.move_count >= std::min(move_count_max, kMoveCountMax)) {
        break;
      }
    }
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  pass.copied_bytes = copied_bytes;
  pass.map_bytes = map_cost.get_bytes(pass.move_count);
  co_return pass;
}

Task<SweepPlanner::MapWriteCost> SweepPlanner::estimate_map_writes() {
  uint64_t size = 0;
  for (uint32_t index = 0; index < references_.size(); ++index) {
    size += store_.extents.get(index).kind == ExtentKind::Map ? references_[index].byte_count : 0;
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  const std::vector<SnapshotEntry> snapshots = store_.catalog.snapshots;
  std::vector<StoredBlob> directories;
  MapWriteCost cost{.page_count = 1};
  for (const SnapshotEntry& snapshot : snapshots) {
    directories.push_back(snapshot.directory);
    cost.directory_bytes += sum_record_bytes(snapshot.directory.records);
  }
  const std::vector<ChunkLocation> records = co_await list_blob_records(directories, work_);
  cost.page_bytes = subtract_saturating(size, sum_record_bytes(records));
  if (cost.directory_bytes >
      std::max(store_.columns.get_space_offer().free_bytes / kNegligibleFreeSpaceDivisor,
               store_.extents.get_slot_bytes() / 2)) {
    // The pass itself reports an unreadable directory.
    const Result<uint64_t> shared_bytes =
        co_await estimate_directory_writes(store_, snapshots, work_);
    cost.directory_bytes = std::min(cost.directory_bytes, shared_bytes.value_or(UINT64_MAX));
  }
  for (uint32_t index = 0; index < store_.map.get_page_count(); ++index) {
    cost.page_count += store_.map.find_page(index) != nullptr ? 1 : 0;
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_return cost;
}

uint64_t SweepPlanner::PatchCost::get_victim_bytes(uint32_t index,
                                                   const ExtentReferences& references) const {
  const auto entry = record_bytes.find(index);
  return (references.page_run_count * run_bytes) + (references.page_count * row_bytes) +
         (entry != record_bytes.end() ? entry->second : 0);
}

SweepPlanner::PatchCost SweepPlanner::estimate_patches(uint64_t page_count) const {
  // The added bytes and the indexes each end with a partly filled block.
  PatchCost cost{.overhead_bytes = 2 * uint64_t{kBlockBytes}};
  uint64_t directory_bytes = 0;
  for (const SnapshotEntry& snapshot : store_.catalog.snapshots) {
    cost.overhead_bytes +=
        estimate_patch_overhead_bytes(snapshot.directory, get_map_record_bytes_max(store_.writer));
    cost.run_bytes += get_patch_run_bytes();
    for (const ChunkLocation& record : snapshot.directory.records) {
      cost.record_bytes[record.location.extent_index] += record.size;
      directory_bytes += record.size;
    }
  }
  cost.row_bytes = divide_rounding_up(directory_bytes, page_count);
  return cost;
}

Task<bool> SweepPlanner::are_patches_smaller(std::span<const uint32_t> victim_indexes) {
  const MapWriteCost map_cost = co_await estimate_map_writes();
  const PatchCost patch_cost = estimate_patches(map_cost.page_count);
  uint64_t patch_bytes = patch_cost.overhead_bytes;
  for (const uint32_t index : victim_indexes) {
    patch_bytes += patch_cost.get_victim_bytes(index, references_[index]);
  }
  co_return patch_bytes < map_cost.directory_bytes;
}

Task<SweepPass> SweepPlanner::select_sparse_victims(uint64_t freed_bytes_min,
                                                    uint64_t move_count_max,
                                                    bool patches_directories) {
  const SpacePolicy policy(store_, log_);
  const uint64_t garbage_bytes = get_retained_garbage_bytes(store_);
  const uint64_t allowance_bytes = policy.get_retained_allowance();
  SweepPass pass{.patches_directories = patches_directories};
  if (garbage_bytes <= allowance_bytes) {
    co_return pass;
  }
  const uint64_t freed_bytes_max =
      std::max(garbage_bytes - allowance_bytes + (allowance_bytes / kAllowanceMarginDivisor),
               freed_bytes_min);
  const auto get_copied_bytes = [this](uint32_t index) {
    return is_candidate(index) ? std::optional(store_.extents.get(index).retained_bytes)
                               : std::nullopt;
  };
  VictimQueue queue(store_, policy, get_copied_bytes, work_);
  co_await queue.rank_extents();

  MapWriteCost map_cost = co_await estimate_map_writes();
  PatchCost patch_cost;
  if (patches_directories) {
    patch_cost = estimate_patches(map_cost.page_count);
    map_cost.directory_bytes = patch_cost.overhead_bytes;
  }
  // A pass frees nothing before its end, so all that it writes must fit.
  const ColumnSet::SpaceOffer offer = store_.columns.get_space_offer();
  const uint64_t reserve_bytes = std::max(offer.get_headroom_bytes() - offer.free_bytes,
                                          kReserveExtentCountMin * store_.extents.get_slot_bytes());
  const uint64_t written_bytes_max = std::max(offer.free_bytes / 2, reserve_bytes);
  const uint64_t copied_bytes_max = get_copied_bytes_max();
  uint64_t freed_bytes = 0;
  uint64_t copied_bytes = 0;
  while (freed_bytes < freed_bytes_max && copied_bytes < copied_bytes_max &&
         pass.move_count < kMoveCountMax &&
         (pass.move_count < move_count_max || freed_bytes < freed_bytes_min)) {
    const std::optional<VictimQueue::Victim> victim = co_await queue.take_victim();
    if (!victim) {
      break;
    }
    const uint64_t move_count = pass.move_count + references_[victim->index].range_count;
    // The replaced rows stay in their extents, so patches lower what the pass frees.
    const uint64_t patch_bytes =
        patch_cost.get_victim_bytes(victim->index, references_[victim->index]);
    if (patch_bytes >= victim->freed_bytes) {
      continue;
    }
    if (copied_bytes + victim->copied_bytes + patch_bytes + map_cost.get_bytes(move_count) >
        written_bytes_max) {
      pass.lacks_space = true;
      break;
    }
    map_cost.directory_bytes += patch_bytes;
    pass.victim_indexes.push_back(victim->index);
    pass.move_count = move_count;
    freed_bytes += victim->freed_bytes - patch_bytes;
    copied_bytes += victim->copied_bytes;
  }
  if (subtract_saturating(freed_bytes, patch_cost.overhead_bytes) <
      get_pass_garbage_bytes_min(store_, policy.get_live_bytes())) {
    co_return SweepPass{.lacks_space = pass.lacks_space};
  }
  pass.copied_bytes = copied_bytes;
  pass.map_bytes = map_cost.get_bytes(pass.move_count);
  pass.may_use_reserve = pass.copied_bytes + pass.map_bytes <= reserve_bytes;
  co_return pass;
}

}  // namespace firn
