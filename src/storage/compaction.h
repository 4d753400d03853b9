// Gathers the payload of a CompactRequest from an extent of its column.
#pragma once

#include "rpc/compaction_messages.h"
#include "storage/disk.h"
#include "storage/peer_client.h"

namespace firn::storage {

// Returns the total size of the ranges. Accepts arbitrary input and fails with
// ErrorCode::InvalidArgument.
Result<uint32_t> validate_source(const CompactionSource& source, uint32_t extent_blocks);

struct CompactedRecord {
  Buffer blocks;
  uint32_t checksum = 0;
};

// Builds the record of a `request` for which validate_source() has returned `record_bytes`. Fails
// if read_source_blocks() does, or if a block that a range touches is invalid.
Task<Result<CompactedRecord>> build_compacted_record(Runtime& runtime, Disk& disk,
                                                     PeerClient& peers, const Column& column,
                                                     const CompactRequest& request,
                                                     uint32_t record_bytes);

}  // namespace firn::storage
