// Decides whether an attach may replace the attachment of a host that is gone.
#pragma once

#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Succeeds if the leading controller has found the host of the live attachment of `record` silent
// for `silence_min`, and this host finds it silent now. Otherwise fails with ErrorCode::Conflict,
// unless the metadata store fails.
Task<Result<void>> check_takeover(MetadataStore& metadata, RpcClient& rpc, VolumeRecord record,
                                  Duration silence_min);

}  // namespace firn
