// A storage server's file with the highest revision of etcd that it has read. A lower revision
// proves a rollback, also to a copy of etcd's data directory.
#pragma once

#include "cli/support/files.h"
#include "metadata/metadata_store.h"

namespace firn {

// Marks the store as restored if its revision is lower than the saved one, and otherwise saves it.
// The file is `path_prefix` followed by the id of the store, and must have no other writer. Blocks
// the thread for file operations.
Task<Result<void>> check_and_save_revision(MetadataStore& metadata, Path path_prefix,
                                           uint64_t unused_store_id);

}  // namespace firn
