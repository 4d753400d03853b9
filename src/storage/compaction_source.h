// Reads the source blocks of a compaction.
#pragma once

#include "storage/disk.h"
#include "storage/peer_client.h"

namespace firn::storage {

// Fills `output` with the unverified blocks of `source` from `first_block` on. A joining member
// reads blocks that it has not copied yet from an active member, and does not store them.
Task<Result<void>> read_source_blocks(Disk& disk, PeerClient& peers, const Column& column,
                                      ExtentIdentity source, uint32_t first_block, Buffer output);

}  // namespace firn::storage
