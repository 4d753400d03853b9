// Lets an owner that a forced attach cannot reach save its writes, as long as it reaches the disks.
#pragma once

#include "client/disk_client.h"
#include "metadata/records.h"

namespace firn {

// Returns when the live attachment of `record` has saved all that it has acknowledged, has sent the
// disks no request for the duration of a lease, or has saved nothing for `progress_timeout`. It
// then acknowledges only saved writes until the fence. See DrainWriterRequest.
Task<> drain_owner_through_disks(Clock& clock, DiskClient& disks, VolumeRecord record,
                                 Duration progress_timeout);

}  // namespace firn
