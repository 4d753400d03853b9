// The detach that lets an owner save its writes before a forced attach, and what a detach permits.
#pragma once

#include "metadata/record_store.h"
#include "rpc/rpc_client.h"

namespace firn {

// Returns when the live attachment of `record` has saved everything, does not answer, or has
// stopped saving. Fails only if the owner could not be asked. If it is cancelled, the owner serves
// again.
Task<Result<void>> request_clean_detach(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                                        VolumeRecord record);

// Removes an ended attachment from VolumeRecord::list_restorable_attachments().
Task<Result<void>> forbid_restore(MetadataStore& metadata, std::string name,
                                  AttachmentId attachment_id);

}  // namespace firn
