// The record of a disk that a column names but no server has registered, as after a loss of the
// metadata store. It lets the operator declare the disk lost, and the controller replace it.
#pragma once

#include "metadata/record_store.h"

namespace firn {

inline constexpr std::string_view kPlaceholderServerName = "unknown";

// Leaves an existing record unchanged. A server's registration replaces the placeholder.
Task<Result<void>> register_placeholder_disk(MetadataStore& metadata, DiskId disk_id);

}  // namespace firn
