// Replaces some pages in stored directories without copying the rest. The index of a new directory
// lists the unchanged bytes where the old one stored them.
#pragma once

#include <span>
#include <vector>

#include "volume/snapshot/snapshot_moves.h"

namespace firn {

// The new image of a page in the directories from `first_map_index` to before `end_map_index`.
struct PageReplacement {
  uint32_t page_index = 0;
  uint32_t first_map_index = 0;
  uint32_t end_map_index = 0;
  PageImage image;
};

// Stores and retains new directories for the `snapshots` that have a replacement or a record in a
// victim, and returns them. `replacements` ascend by page. No new directory refers to a victim.
Task<Result<std::vector<SnapshotEntry>>> patch_directories(
    CopyAccess store, std::span<const SnapshotEntry> snapshots,
    std::span<const PageReplacement> replacements, const MoveTable& moves, WorkQueue& work);

// An upper bound on what that writes for `directory`, if none of its rows change.
uint64_t estimate_patch_overhead_bytes(const StoredBlob& directory, uint32_t record_bytes_max);
// What each run of consecutive replaced pages adds, without its rows.
inline uint64_t get_patch_run_bytes() {
  return 2 * get_encoded_size(StoredRange{});
}

}  // namespace firn
