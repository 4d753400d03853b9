// How the controller applies the quota of a project to its attached volumes.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "rpc/message.h"

namespace firn {

// What a volume counts towards the quota of its project. Data that the volume shares with a
// snapshot or a parent counts as if it had been overwritten already, so no overwrite raises the
// charge.
constexpr uint64_t compute_charged_bytes(uint64_t live_bytes, uint64_t snapshot_bytes) {
  return live_bytes + snapshot_bytes;
}

inline constexpr uint64_t kUnlimitedCharge = UINT64_MAX;

// Writes to unallocated sectors wait while they would raise the charge above its limit. The limit
// lasts until the agent restarts or the attachment ends.
struct LimitChargeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::LimitCharge;
  struct Reply {
    uint64_t charged_bytes = 0;
    uint64_t charged_bytes_max = 0;
    // The room that a write needs which waits for a higher limit, or 0. Earlier releases omit it.
    std::optional<uint64_t> waiting_bytes;
    uint64_t snapshot_bytes = 0;  // A part of `charged_bytes`.
    FIRN_FIELDS(charged_bytes, charged_bytes_max)
    FIRN_ADDED_FIELDS(waiting_bytes, snapshot_bytes)
  };
  std::string name;
  AttachmentId attachment_id = 0;
  std::optional<uint64_t> charged_bytes_max;  // Without a value, the limit remains.
  // If set, any other limit remains too.
  std::optional<uint64_t> replaced_bytes_max;
  FIRN_FIELDS(name, attachment_id, charged_bytes_max)
  FIRN_ADDED_FIELDS(replaced_bytes_max)
};

}  // namespace firn
