// The record of a disk that a column names but no server has registered, as after a loss of the
// metadata store. It lets the operator declare the disk lost, and the controller replace it.
#pragma once

#include <span>

#include "metadata/record_store.h"

namespace firn {

inline constexpr std::string_view kPlaceholderServerName = "unknown";

// Counts each placeholder as a server of its own. A write set spans at least two servers.
size_t count_servers(std::span<const DiskRecord> disks);

// Leaves an existing record unchanged. A server's registration replaces the placeholder.
Task<Result<void>> register_placeholder_disk(MetadataStore& metadata, DiskId disk_id);

}  // namespace firn
