// Several reads of one disk in one request.
#pragma once

#include <vector>

#include "rpc/storage_messages.h"

namespace firn {

inline constexpr size_t kReadBatchCountMax = 64;

// The reply's payload is the concatenated blocks of `reads`, at most kExtentBlocksMax. Fails if any
// of the reads would fail by itself.
struct ReadBatchRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ReadBatch;
  using Reply = EmptyReply;
  DiskId disk_id = 0;
  std::vector<ReadBlocksRequest> reads;  // Their `disk_id` is ignored.
  FIRN_FIELDS(disk_id, reads)
};

}  // namespace firn
