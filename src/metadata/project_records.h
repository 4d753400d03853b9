// Keeps the records of projects and of their volumes consistent.
//
// A project is deleted only if its record still has the revision that it had before a listing of
// the volumes showed none in it. The transaction that adds a volume gives the project's record a
// new revision. So one of the two notices the other.
#pragma once

#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"
#include "runtime/runtime.h"

namespace firn {

// Followed by format_id(id). Such a key proves a deletion, whereas a missing record may be lost.
inline constexpr std::string_view kProjectTombstonePrefix = "deleted_projects/";

// Followed by a project's name, with format_id(id) as its value. Marks a record that a backup has
// supplied, until renew_unproven_projects().
inline constexpr std::string_view kUnprovenProjectPrefix = "rebuild/unproven_projects/";

Task<Result<bool>> is_project_deleted(MetadataStore& store, uint64_t project_id);
// Fails with ErrorCode::NotFound.
Task<Result<void>> check_project_not_deleted(MetadataStore& store, ProjectIdentity project);

// For a volume record that a rebuild or an earlier release has written without that transaction.
// Fails if `project` was deleted. After a success, every deletion of it sees the volume.
Task<Result<void>> confirm_project(MetadataStore& store, ProjectIdentity project);

// Fails with ErrorCode::Conflict if the project has volumes. Succeeds if it is deleted already.
Task<Result<void>> delete_project_record(MetadataStore& store, ProjectIdentity project);

// Removes the records that a backup or an older store has restored beside their tombstones.
Task<Result<void>> remove_deleted_projects(MetadataStore& store);

// Returns, by name, the ids of the undeleted projects to which volumes are assigned.
Task<Result<std::multimap<std::string, uint64_t>>> list_assigned_projects(MetadataStore& store);

// A restored record may be that of a deleted project whose name has passed to another. Gives it the
// id that the volumes of that name have, and the limits of the servers' copy with that id.
Task<Result<void>> restore_project_ids(MetadataStore& store);

// Creates the record of a backup's project, and marks it as unproven. Succeeds without a change if
// the store has a project of that name.
Task<Result<void>> restore_saved_project(MetadataStore& store, ProjectRecord saved);

// A project that is marked as unproven may have been deleted since its backup. Gives each one that
// has no volume a new id, and the previous id a tombstone, which ends its tokens. Removes the
// marks.
Task<Result<void>> renew_unproven_projects(MetadataStore& store, Runtime& runtime);

}  // namespace firn
