// Moves uncached bytes and computes their CRC32C in one pass (journal/server-checksum-passes.md).
#pragma once

#include "base/buffer.h"

namespace firn {

// Returns extend_checksum(`checksum`, `source`), and copies `source` to `destination`, which may
// overlap it if it does not start after it. Prefetches the bytes that follow `source` by 4 KiB.
uint32_t move_with_checksum(uint32_t checksum, ByteSpan source, uint8_t* destination);

}  // namespace firn
