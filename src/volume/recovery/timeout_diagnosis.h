// Explains why a recovery has timed out.
#pragma once

#include <string>

#include "volume/store/volume_store.h"

namespace firn {

// Returns which members of the write sets do not respond, which are unproven and which refuse
// requests, with the remedies. Queries those disks, for at most 1 s.
Task<std::string> describe_awaited_disks(VolumeStore& store);

}  // namespace firn
