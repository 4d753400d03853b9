// Decides which host may write to a device that several hosts can reach. No timeout ends a claim,
// because none bounds the delay of a write. spec/disk_host.pml is the model.
#pragma once

#include <string>

#include "runtime/runtime.h"
#include "storage/superblock.h"

namespace firn::storage {

// Both blocks hold a DiskClaim, or zeros. They are separate from the superblock, because a host
// that loses a race for a released disk may write to them arbitrarily late.
inline constexpr uint64_t kClaimOffset = 8 * kKiB;
inline constexpr uint64_t kContenderOffset = 12 * kKiB;  // The last host that began to claim.

struct DiskClaim {
  static constexpr FormatType kFormat{"FCLM", 1, "disk claim"};

  std::string server_name;
  uint32_t host_id = 0;
  bool is_released = false;  // No host has a write in flight.
  FIRN_FIELDS(server_name, host_id, is_released)
  bool operator==(const DiskClaim&) const = default;
};

// Writes nothing. Fails with ErrorCode::Unavailable while another host may write to the device.
// `superblock` is the result of its inspection, and `path` is for the error message.
Task<Result<void>> check_claimable(DiskFile& file, Superblock superblock, DiskHost own_host,
                                   std::string path);

// After its success, no other host writes outside the two blocks until the disk is released. Fails
// like check_claimable(), or with the error of a write. For a formatted disk whose superblock names
// no host, the caller must have established that `own_host` was the last to open it.
Task<Result<void>> claim_disk(DiskFile& file, Superblock superblock, DiskHost own_host,
                              std::string path);

// Lets any host claim the disk. `host` has no write in flight, and starts none afterwards.
Task<Result<void>> release_claim(DiskFile& file, DiskHost host);

// Releases the disk at `path` on behalf of its host, which the operator has stated to be off or
// disconnected from the device. Fails unless the device holds a disk of `cluster_id`, or a claim.
Task<Result<void>> release_disk_by_force(Runtime& runtime, std::string path, uint64_t cluster_id);

}  // namespace firn::storage
