// Reads a detached volume, a snapshot, or the changes between two snapshots.
#pragma once

#include "transfer/transfer.h"

namespace firn {

// Precedes the attach of an export, and returns the attachment that it replaces.
using ExportPreparation =
    std::function<Task<Result<std::optional<AttachmentRecord>>>(uint64_t transfer_id)>;

// Passes the chunks of `image` to `sink`. Without a snapshot id, the volume is attached meanwhile,
// so that nothing can change it; that fails if it is attached already or has another size, or
// another id than `volume_id`.
Task<Result<TransferProgress>> export_volume(TransferEnvironment environment,
                                             ImageDescription image, ChunkSink sink,
                                             std::optional<VolumeId> volume_id = {},
                                             ExportPreparation prepare = {});

}  // namespace firn
