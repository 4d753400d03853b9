// What the figures of a volume's last clean detach say about its garbage.
#pragma once

#include "format/block.h"
#include "metadata/records.h"

namespace firn {

// The garbage for which a detached volume gets a writer while space is ample. A writer leaves about
// half as many partly filled extents.
inline uint64_t get_freed_bytes_min(const VolumeRecord& record) {
  constexpr uint64_t kFreedExtentCountMin = 8;
  return kFreedExtentCountMin * record.extent_blocks * kBlockBytes;
}

// For a generation that starts without a root, which the controller does not clean by itself.
inline void request_reclaim_of_garbage(VolumeRecord& record) {
  record.reclaim_request_count += record.garbage_bytes >= get_freed_bytes_min(record) ? 1 : 0;
}

}  // namespace firn
