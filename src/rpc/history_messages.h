// Asks a storage server whether the metadata store has the history that the server has seen.
#pragma once

#include <string>

#include "base/ids.h"
#include "rpc/message.h"

namespace firn {

// The server first reads the store, and marks it as restored if it lacks what the server has saved.
// Fails with ErrorCode::Unavailable if the server cannot read the store, or if the store has
// another id than `store_id`, as after that mark, or a revision below `revision`.
struct ConfirmHistoryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ConfirmHistory;
  struct Reply {
    bool is_saved = true;  // The server's state directory has that revision, and the keys.
    // The server has lately started, or regained its contact with the store. A rollback before that
    // may be known only to other servers, which have not all compared the store yet.
    bool has_recent_gap = false;
    FIRN_FIELDS(is_saved)
    FIRN_ADDED_FIELDS(has_recent_gap)
  };
  DiskId disk_id = 0;  // Any disk of the server.
  uint64_t store_id = 0;
  int64_t revision = 0;
  // Empty, or a prefix of immutable keys that servers save. The server creates those that the store
  // lacks, and saves the others.
  std::string key_prefix;
  FIRN_FIELDS(disk_id, store_id, revision, key_prefix)
};

}  // namespace firn
