// The last step of a metadata rebuild: compares the clones in each parent's catalog with the
// records.
#pragma once

#include "controller/metadata_rebuild.h"

namespace firn {

// Returns the clones that have neither a record nor a tombstone, and the parents whose catalog
// cannot be read within `timeout`. Skips a parent whose catalog is lost for good.
Task<Result<std::vector<DeferredVolume>>> find_unrecorded_clones(Runtime& runtime,
                                                                 MetadataStore& metadata,
                                                                 RpcClient& rpc,
                                                                 std::set<DiskId> lost_disk_ids,
                                                                 Duration timeout);

}  // namespace firn
