// Marks the destination of a salvage as an incomplete import while its content is partial.
#pragma once

#include "metadata/record_store.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"

namespace firn {

// The result is never 0.
uint64_t generate_transfer_id(Runtime& runtime);

// Fails unless the destination of `request` is unused and has at least `size_bytes`. Until
// complete_salvage_import(), only `transfer_id` can attach it.
Task<Result<VolumeRecord>> begin_salvage_import(MetadataStore& metadata,
                                                const SalvageVolumeRequest& request,
                                                uint64_t size_bytes, uint64_t transfer_id);
Task<Result<VolumeRecord>> complete_salvage_import(MetadataStore& metadata,
                                                   const VolumeRecord& destination,
                                                   uint64_t transfer_id);

}  // namespace firn
