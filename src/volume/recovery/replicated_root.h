// Finds the latest root that a later recovery also finds, although one disk is silent by then.
#pragma once

#include "volume/store/volume_store.h"

namespace firn {

// `highest` is the result of fence_columns() for the follower `store`. Its writer may have failed
// after it reached a single disk. The result is at least as new as every root that was committed
// before fence_columns(). Waits while only a silent member can tell which root that is.
Task<Result<Root>> find_replicated_root(VolumeStore& store, Root highest);

}  // namespace firn
