// Lists and reads the ranges that an export or a mirror sends.
#pragma once

#include "rpc/transfer_messages.h"
#include "volume/snapshot/snapshot_device.h"

namespace firn {

// These two cover a non-empty part of `device` that starts at `offset`.
Task<Result<ListVolumeRangesRequest::Reply>> list_allocated_ranges(BlockDevice& device,
                                                                   uint64_t offset);
// Requires a base snapshot.
Task<Result<ListVolumeRangesRequest::Reply>> list_changed_ranges(SnapshotDevice& device,
                                                                 uint64_t offset);

// Returns the concatenated content of the allocated `ranges`.
Task<Result<Buffer>> read_allocated_ranges(BlockDevice& device, std::vector<ChangedRange> ranges);
// Likewise, but the result never holds a reservation of the device's memory.
Task<Result<Buffer>> copy_allocated_ranges(BlockDevice& device, std::vector<ChangedRange> ranges);

}  // namespace firn
