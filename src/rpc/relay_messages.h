// Relay replication: the writer sends a record's payload to one member, which forwards it.
//
// Only the payload is relayed. Every member gets the append itself, with the state and the
// checksum, from the writer, and answers the writer.
#pragma once

#include <tuple>

#include "rpc/storage_messages.h"

namespace firn {

enum class AppendProgress : uint8_t { Synced, PayloadMissing, PredecessorMissing };
constexpr AppendProgress get_last_enumerator(AppendProgress /*tag*/) {
  return AppendProgress::PredecessorMissing;
}

struct RelayInstructions {
  uint32_t record_bytes = 0;
  // Send the payload to the other members of the write set, whatever becomes of the append.
  bool forwards_payload = false;
  // False once the writer no longer supplies any earlier RelayAppend of the extent.
  bool waits_for_predecessor = false;
  uint32_t timeout_microseconds = 0;  // For the payload and the predecessor, not for the disk.
  FIRN_FIELDS(record_bytes, forwards_payload, waits_for_predecessor, timeout_microseconds)
};

// An Append whose payload comes with this request, with an earlier one for the same position, or
// with a ForwardPayload. After the timeout, the disk answers as to a Heartbeat and names what is
// missing. It may still append the record later. Repeat the request to get the result.
struct RelayAppendRequest : AppendRequest {
  static constexpr RpcMethod kMethod = RpcMethod::RelayAppend;
  struct Reply {
    ReplicaStatus status;
    AppendProgress progress = AppendProgress::PayloadMissing;
    // On the server's monotonic clock, for the writer's JitterMeter. 0 from commit a6a2dc52.
    int64_t send_time_us = 0;
    FIRN_FIELDS(status, progress)
    FIRN_ADDED_FIELDS(send_time_us)
  };
  RelayInstructions relay;

  auto get_fields() { return std::tuple_cat(AppendRequest::get_fields(), std::tie(relay)); }
  auto get_fields() const { return std::tuple_cat(AppendRequest::get_fields(), std::tie(relay)); }
};

// Offers the payload for the RelayAppend with the same `nonce` and `first_block`. Replies at once
// and promises nothing: the disk keeps the payload in memory for a limited time.
struct ForwardPayloadRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ForwardPayload;
  using Reply = EmptyReply;
  DiskId disk_id = 0;
  uint64_t nonce = 0;
  uint32_t first_block = 0;
  FIRN_FIELDS(disk_id, nonce, first_block)
};

}  // namespace firn
