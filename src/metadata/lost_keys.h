// Records that a storage server has saved, and that the metadata store lacks after a loss or a
// rollback. The servers store their copies under another prefix, and a rebuild selects among them.
#pragma once

#include "metadata/metadata_store.h"

namespace firn {

// Followed by format_id() of the revision of the copy, and by its original key.
inline constexpr std::string_view kLostKeyPrefix = "rebuild/lost/";

// `saved` is a project, the tombstone of one, or the volume defaults. A tombstone is valid for
// ever, so it returns to its own key at once.
Task<Result<void>> report_lost_key(MetadataStore& store, KeyValue saved);

// Creates the missing defaults, and each missing project to which a volume is assigned, from the
// copy with the highest revision. Deletes all copies. Requires the records of all volumes.
Task<Result<void>> restore_lost_keys(MetadataStore& store);

}  // namespace firn
