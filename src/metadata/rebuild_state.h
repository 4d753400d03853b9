// The key that says whether volumes on the disks may still lack their records.
#pragma once

#include "metadata/metadata_store.h"

namespace firn {

inline constexpr const char* kRebuildStateKey = "rebuild/state";
inline constexpr const char* kRebuildIncomplete = "incomplete";

// True from the start of a rebuild until one has left no volume on the disks without a record. A
// missing record or tombstone proves nothing meanwhile.
Task<Result<bool>> is_rebuild_incomplete(MetadataStore& metadata);
Task<Result<void>> set_rebuild_incomplete(MetadataStore& metadata, bool is_incomplete);

}  // namespace firn
