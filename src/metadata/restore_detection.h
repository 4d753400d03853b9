// Detects a metadata store that was started from a snapshot (`etcdctl snapshot restore`).
//
// An entry of the store's log adds at most one revision, so the log index minus the revision never
// decreases. A restoration keeps the revision and starts a new log. The store holds a lower bound
// of that difference, which a restored store violates. A copy of etcd's data directory includes the
// log. The storage servers detect that (storage/history_monitor.h).
#pragma once

#include "metadata/metadata_store.h"

namespace firn {

inline constexpr const char* kLogOffsetKey = "rebuild/log_offset";
// An id that starts with the time at which a storage server wrote it. The servers compare only
// revisions under the same id.
inline constexpr const char* kStoreIdKey = "rebuild/store_id";

// Orders states, also those of different stores: a later store has a higher id.
struct StoreVersion {
  uint64_t store_id = 0;
  Revision revision = 0;
  auto operator<=>(const StoreVersion&) const = default;
};

// Fails with ErrorCode::Unavailable until a server has written kStoreIdKey.
Task<Result<StoreVersion>> get_store_version(MetadataStore& metadata);
// Returns the version at which kStoreIdKey was written. Its store_id is 0 without a valid key.
Task<Result<StoreVersion>> get_store_origin(MetadataStore& metadata);

enum class RestoreState : uint8_t {
  Intact,    // Also for a store that lacks kLogOffsetKey, or that has no log.
  Restored,  // From a restoration until record_log_offset().
  // The store refuses to report its log position, and no server has marked it. Only the servers can
  // expose a restoration: see check_store_current().
  Unknown,
};

Task<Result<RestoreState>> get_restore_state(MetadataStore& metadata);
// True only for RestoreState::Restored, so false does not prove that the store is current.
Task<Result<bool>> is_store_restored(MetadataStore& metadata);
// Writes the key if it is missing. Fails like MetadataStore::get_raft_position().
Task<Result<void>> initialize_log_offset(MetadataStore& metadata);
Task<Result<void>> record_log_offset(MetadataStore& metadata);
// Makes is_store_restored() true, also for a store that does not report its log position.
Task<Result<void>> mark_store_restored(MetadataStore& metadata);
// True from mark_store_restored() until record_log_offset().
Task<Result<bool>> is_store_marked_restored(MetadataStore& metadata);

}  // namespace firn
