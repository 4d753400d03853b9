// The key that says whether volumes on the disks may still lack their records.
#pragma once

#include <functional>
#include <set>

#include "metadata/metadata_store.h"

namespace firn {

inline constexpr const char* kRebuildStateKey = "rebuild/state";
// Exists while an incomplete rebuild knows the names of all volumes that lack their records.
inline constexpr const char* kReservedNamesKey = "rebuild/reserved_names";
inline constexpr const char* kRebuildIncomplete = "incomplete";
// Written by a server whose state files or columns stem from another store.
inline constexpr const char* kReplacesStoreKey = "rebuild/replaces_store";

// True from the start of a rebuild, or a detected restoration of the store, until a rebuild has
// left no volume on the disks without a record. A missing record or tombstone proves nothing
// meanwhile.
Task<Result<bool>> is_rebuild_incomplete(MetadataStore& metadata);
// Unlike !is_rebuild_incomplete(), false for an empty store.
Task<Result<bool>> is_store_complete(MetadataStore& metadata);
// Fails with ErrorCode::Unavailable if the store may have lost records, and no rebuild has begun:
// it is restored, or it lacks kRebuildStateKey and no server has shown that the cluster is new.
// Precedes the read whose missing records the caller reports or acts on.
Task<Result<void>> check_store_intact(MetadataStore& metadata);
// True if the store was marked as complete after `revision`, and no server has detected a rollback.
Task<Result<bool>> was_completed_after(MetadataStore& metadata, Revision revision);
Task<Result<void>> set_rebuild_incomplete(MetadataStore& metadata, bool is_incomplete);

// No value reserves every name.
using ReservedNames = std::optional<std::set<std::string>>;
Task<Result<ReservedNames>> get_reserved_names(MetadataStore& metadata);
Task<Result<void>> set_reserved_names(MetadataStore& metadata, ReservedNames names);
// The entry of ReservedNames for the project of a deferred volume, which is no valid volume name.
// If the projects of all are known, each has one, also for the empty `project_name`.
std::string format_reserved_project(std::string_view project_name);
enum class ProjectRecords : uint8_t {
  Complete,
  // The rebuild is incomplete, but defers no volume of the project.
  OthersDeferred,
  Incomplete,
};
// Whether the store has the records of all volumes of `project_name`.
Task<Result<ProjectRecords>> get_project_records_state(MetadataStore& metadata,
                                                       std::string project_name);
// Whether a rebuild may still write a record with `name`.
Task<Result<bool>> is_name_reserved(MetadataStore& metadata, std::string name);

// Fails with ErrorCode::Unavailable if a name that is not reserved may belong to a volume on the
// disks. The first success marks the store as complete, and `have_columns` asks the disks only
// until then.
Task<Result<void>> check_names_available(MetadataStore& metadata,
                                         std::function<Task<Result<bool>>()> have_columns);

}  // namespace firn
