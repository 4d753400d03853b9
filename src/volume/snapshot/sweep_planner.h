// Selects the victims of one pass of a sweep, under the space policy.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "volume/log/log_view.h"
#include "volume/snapshot/snapshot_references.h"

namespace firn {

struct SweepPass {
  std::vector<uint32_t> victim_indexes;
  uint64_t move_count = 0;
  uint64_t copied_bytes = 0;  // These two bound what the pass appends.
  uint64_t map_bytes = 0;
  // The pass frees space and is small enough to finish in the reserve of full disks.
  bool may_use_reserve = false;
  bool patches_directories = false;  // See patch_snapshots().
  bool lacks_space = false;          // It would have more victims if the disks had more free space.
};

// The least garbage that is worth a pass for a volume of `live_bytes`.
uint64_t get_pass_garbage_bytes_min(SpaceView store, uint64_t live_bytes);

class SweepPlanner {
 public:
  struct Access : ReadAccess {
    Access(auto& store) : ReadAccess(store), writer(store.writer), catalog(store.catalog) {}

    const RecordWriter& writer;
    const SnapshotCatalog& catalog;
  };

  static constexpr uint64_t kMoveCountMax = uint64_t{1} << 20;

  // `references` is the result of the latest reference scan, and must outlive the planner.
  SweepPlanner(Access store, LogView log, std::span<const ExtentReferences> references,
               WorkQueue& work)
      : store_(store),
        log_(log),
        references_(references),
        work_(work),
        deferred_extents_(references.size()) {}

  // Excludes extents whose data mostly ends with the older half of `snapshots`, which a rolling
  // window deletes next. Their garbage may take half of the allowance, so that no space is lost if
  // those snapshots stay.
  Task<Result<void>> defer_expiring_extents(std::vector<SnapshotEntry> snapshots);
  // Exceeds `move_count_max` by one victim, or by as many as it takes to free `freed_bytes_min`.
  Task<SweepPass> select_victims(uint64_t freed_bytes_min, uint64_t move_count_max);
  // Whether patch_snapshots() would write less than translate_snapshots() for these victims.
  Task<bool> are_patches_smaller(std::span<const uint32_t> victim_indexes);

 private:
  // Each move may rewrite all versions of one page, and the pass all directories.
  struct MapWriteCost {
    uint64_t directory_bytes = 0;
    uint64_t page_bytes = 0;
    uint64_t page_count = 0;

    uint64_t get_bytes(uint64_t move_count) const {
      return directory_bytes + (page_bytes / page_count * std::min(move_count, page_count));
    }
  };

  // The directory bytes of a pass that patches them.
  struct PatchCost {
    uint64_t overhead_bytes = 0;
    uint64_t run_bytes = 0;  // Per run of pages, over all snapshots.
    uint64_t row_bytes = 0;  // Likewise per page.
    // By extent index. A record that snapshots share counts for each of them.
    std::map<uint32_t, uint64_t> record_bytes;

    uint64_t get_victim_bytes(uint32_t index, const ExtentReferences& references) const;
  };

  PatchCost estimate_patches(uint64_t page_count) const;
  bool is_candidate(uint32_t index) const;
  uint64_t get_copied_bytes_max() const;
  Task<SweepPass> select_inherited_victims(uint64_t move_count_max);
  Task<SweepPass> select_sparse_victims(uint64_t freed_bytes_min, uint64_t move_count_max,
                                        bool patches_directories);
  Task<MapWriteCost> estimate_map_writes();

  Access store_;
  LogView log_;
  std::span<const ExtentReferences> references_;
  WorkQueue& work_;
  std::vector<bool> deferred_extents_;
};

}  // namespace firn
