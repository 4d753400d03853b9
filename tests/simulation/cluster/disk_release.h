// The operator's part in moving a disk whose server has not stopped cleanly.
#pragma once

#include "simulation/sim/disk.h"
#include "storage/disk_claim.h"

namespace firn::sim {

// Has the effect of `firn disk release`, without suspending.
inline void release_disk(Disk& disk) {
  const Buffer claim = encode_envelope(storage::DiskClaim{.is_released = true});
  disk.write_bytes(storage::kClaimOffset, claim.get_span());
}

}  // namespace firn::sim
