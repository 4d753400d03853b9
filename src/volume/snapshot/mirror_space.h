// Separates the space that a mirror's hidden snapshots retain from that of a user's snapshots.
#pragma once

#include <vector>

#include "base/result.h"
#include "volume/snapshot/snapshot_references.h"

namespace firn {

struct VolumeStore;

// Returns the part of RetainedSpace::charged_bytes that no other snapshot or clone base retains.
// If there are such, returns 0 until measure_user_snapshots() has seen them.
uint64_t get_mirror_snapshot_bytes(const VolumeStore& store);

// Reads maps only if `catalog` has mirror snapshots, and others that it has not measured.
Task<Result<void>> measure_user_snapshots(VolumeStore& store, SnapshotCatalog catalog,
                                          WorkQueue& work);

}  // namespace firn
