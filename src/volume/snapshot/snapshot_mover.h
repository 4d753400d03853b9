// Empties extents that snapshots refer to. All maps receive the same new location for a sector, so
// that equal locations keep meaning equal writes.
#pragma once

#include <vector>

#include "volume/snapshot/snapshot_history.h"
#include "volume/snapshot/snapshot_moves.h"

namespace firn {

// Copies what `snapshots` and the current map refer to in the victims, and retains the copies.
// Fills `list.moves` with the ranges that were copied, also after an error. Unless
// `may_use_reserve` is set, copies nothing while the columns are full.
Task<Result<void>> copy_victims(CopyAccess store, std::vector<SnapshotEntry> snapshots,
                                MoveList& list, bool may_use_reserve, WorkQueue& work);

// Points the current map at the copies, and has the next checkpoint move its pages.
Task<Result<void>> translate_current_map(CopyAccess store, const MoveTable& moves, WorkQueue& work);

// Stores and retains new directories for the `snapshots` that refer to victims, and returns them.
// Large directories share the records of their equal sections.
Task<Result<std::vector<SnapshotEntry>>> translate_snapshots(CopyAccess store,
                                                             std::vector<SnapshotEntry> snapshots,
                                                             const MoveTable& moves,
                                                             WorkQueue& work);

// Like translate_snapshots(), but stores only the changed rows of each directory. Such a directory
// takes more requests to read.
Task<Result<std::vector<SnapshotEntry>>> patch_snapshots(CopyAccess store,
                                                         std::vector<SnapshotEntry> snapshots,
                                                         const MoveTable& moves, WorkQueue& work);

// Estimates the bytes of the directories that translate_snapshots() stores,
// if all `snapshots` refer to victims.
Task<Result<uint64_t>> estimate_directory_writes(ReadAccess store,
                                                 std::vector<SnapshotEntry> snapshots,
                                                 WorkQueue& work);

}  // namespace firn
