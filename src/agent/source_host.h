// FlushScope::Guest for a migration's source of release 77667fd, which saves only one volume on
// request, and does not tell which others its guest has.
#pragma once

#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Saves every volume on the host of the attachment of `source`. Fails if its guest has closed or
// lost a volume whose flushes are not saved.
Task<Result<void>> save_source_host(MetadataStore& metadata, RpcClient& rpc, VolumeRecord source);

}  // namespace firn
