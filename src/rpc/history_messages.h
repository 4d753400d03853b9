// Asks a storage server whether the metadata store has the history that the server has seen.
#pragma once

#include <optional>
#include <string>

#include "base/checksum.h"
#include "base/ids.h"
#include "rpc/message.h"

namespace firn {

// Followed by the server's name. The value is a counter, a space and a random id.
inline constexpr std::string_view kHistoryTokenPrefix = "rebuild/history/";

// `keys` is a range of strings in ascending order.
template <typename Keys>
uint32_t compute_key_checksum(Keys keys) {
  uint32_t checksum = 0;
  for (const std::string& key : keys) {
    checksum = extend_checksum(checksum, as_byte_span(key));
  }
  return checksum;
}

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
  // This server's history token, and compute_key_checksum() of the keys under `key_prefix`, as the
  // caller has read them from the store. If they and `revision` cover all that the server has
  // saved, and its latest check has succeeded, it confirms without a request to the store.
  std::optional<std::string> listed_token;
  std::optional<uint32_t> key_checksum;
  FIRN_FIELDS(disk_id, store_id, revision, key_prefix)
  FIRN_ADDED_FIELDS(listed_token, key_checksum)
};

}  // namespace firn
