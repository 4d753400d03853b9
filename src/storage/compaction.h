// Gathers the payload of a CompactRequest from a local extent.
#pragma once

#include "rpc/compaction_messages.h"
#include "storage/disk.h"

namespace firn::storage {

// Returns the total size of the ranges. Accepts arbitrary input and fails with
// ErrorCode::InvalidArgument.
Result<uint32_t> validate_source(const CompactionSource& source, uint32_t extent_blocks);

struct CompactedRecord {
  Buffer blocks;
  uint32_t checksum = 0;
};

// Builds the record of a `request` for which validate_source() has returned `record_bytes`. Fails
// if the disk lacks the source extent, or if a block that a range touches is unreadable or invalid.
Task<Result<CompactedRecord>> build_compacted_record(Runtime& runtime, Disk& disk,
                                                     const Column& column,
                                                     const CompactRequest& request,
                                                     uint32_t record_bytes);

}  // namespace firn::storage
