// Disconnects the kept clients of attachments that have ended while the agent was down.
#pragma once

#include "frontend/kept_exports.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Never returns. An export stays while the metadata store is unavailable or outdated.
Task<> close_ended_exports(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                           KeptExports& exports);

}  // namespace firn
