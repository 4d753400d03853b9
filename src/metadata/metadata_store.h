// A linearizable key-value store with revisions: etcd in production. Keys are relative to the
// cluster's prefix. One thread owns an instance. Every operation except wait_for_changes ends
// within a few seconds, with ErrorCode::Unavailable or ErrorCode::Timeout if the store is down.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace firn {

using Revision = int64_t;

struct KeyValue {
  std::string key;
  std::optional<std::string> value;  // Empty for a missing or deleted key.
  Revision revision = 0;             // Of the last modification; 0 for a missing key.
};

struct KeyValueList {
  std::vector<KeyValue> entries;
  Revision revision = 0;  // The entries are complete up to this revision of the store.
};

// The progress of one member of the store, which may lag.
struct RaftPosition {
  int64_t index = 0;      // Of the latest committed entry of its replicated log.
  Revision revision = 0;  // Results from entries up to `index`.
};

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Task<Result<KeyValue>> get(std::string key) = 0;
  // Returns the existing keys that start with `prefix`, in key order, from one revision.
  virtual Task<Result<KeyValueList>> list(std::string prefix) = 0;
  // Writes `value`, or deletes the key if `value` is empty, provided that the key's revision is
  // `expected_revision`. Returns the new revision, or ErrorCode::Conflict. After any other error
  // the write may have taken effect, or may still take effect later.
  virtual Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                                  std::optional<std::string> value) = 0;
  // Like compare_and_swap for several distinct keys, which all change in one revision or not at
  // all. The revision of each write is the expected one.
  virtual Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) = 0;
  // Deletes `key` and creates `new_key`, which must not exist.
  Task<Result<Revision>> compare_and_move(std::string key, Revision expected_revision,
                                          std::string new_key, std::string value) {
    return commit_writes({{std::move(key), std::nullopt, expected_revision},
                          {std::move(new_key), std::move(value), 0}});
  }
  // Waits for changes under `prefix` after `after_revision` and returns them in revision order. May
  // return no entries. After ErrorCode::Compacted, list the prefix again.
  virtual Task<Result<KeyValueList>> wait_for_changes(std::string prefix,
                                                      Revision after_revision) = 0;
  // Fails with UnsupportedVersion without a log, and with PermissionDenied if the store hides it.
  virtual Task<Result<RaftPosition>> get_raft_position() {
    co_return make_error(ErrorCode::UnsupportedVersion, "the metadata store has no log position");
  }
};

}  // namespace firn
