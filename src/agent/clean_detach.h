// Lets the owner of a volume save its writes before a forced attach fences it.
#pragma once

#include "client/disk_client.h"
#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Returns when the live attachment of `record` has saved everything, has stopped saving, or
// neither answers nor reaches the disks. Fails only if the owner could not be asked. If it is
// cancelled, the owner serves again.
Task<Result<void>> request_clean_detach(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                                        DiskClient& disks, VolumeRecord record);

}  // namespace firn
