// An operation of a client that awaits its admission.
#pragma once

#include <optional>

#include "base/write_payload.h"
#include "format/log_entry.h"
#include "rpc/backpressure_reason.h"
#include "runtime/concurrency.h"

namespace firn {

struct WaitingOperation : ListHook {
  WaitingOperation(OperationPiece& operation_piece, WritePayload& write_payload,
                   uint64_t arrival_index)
      : piece(operation_piece), payload(write_payload), index(arrival_index) {}

  OperationPiece& piece;
  WritePayload& payload;
  uint64_t index;  // Ascends in arrival order.
  // The payload without its zero blocks, once GrowthMeter has needed that size.
  std::optional<uint64_t> data_bytes;
  bool is_prepaid = false;  // Trims behind it free more than it adds. See TrimLookahead.
  bool is_admitted = false;
  Condition became_first;
  std::optional<BackpressureReason> reason;  // As of its latest check.
  TimePoint wait_start_time = TimePoint::max();
};

}  // namespace firn
