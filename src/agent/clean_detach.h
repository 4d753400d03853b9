// Lets the owner of a volume save its writes before a forced attach fences it.
#pragma once

#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Returns when the live attachment of `record` has saved everything, does not answer, or has
// stopped saving. Fails only if the owner could not be asked. If it is cancelled, the owner serves
// again.
Task<Result<void>> request_clean_detach(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                                        VolumeRecord record);

}  // namespace firn
