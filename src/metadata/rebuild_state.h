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
// Fails with ErrorCode::Unavailable if a name without a record may belong to a volume on the disks.
// `disks_have_columns` must be from before the call. The first success marks the store as complete.
Task<Result<void>> check_names_available(MetadataStore& metadata, bool disks_have_columns);

}  // namespace firn
