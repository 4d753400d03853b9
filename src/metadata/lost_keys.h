// Records that a storage server has saved, and that the metadata store lacks after a loss or a
// rollback. The servers store their copies under another prefix, and a rebuild selects among them.
#pragma once

#include "metadata/restore_detection.h"

namespace firn {

inline constexpr std::string_view kLostKeyPrefix = "rebuild/lost/";

// Returns "STORE_ID/REVISION/", which sorts like `version`.
std::string format_store_version(StoreVersion version);
// Ignores the rest of `text`.
std::optional<StoreVersion> parse_store_version(std::string_view text);

// A project, the tombstone of one, an event of a volume, or the volume defaults.
struct KeyCopy {
  StoreVersion version;
  std::string key;
  std::string value;
  bool operator==(const KeyCopy&) const = default;
};

// The entry's key is kLostKeyPrefix, the version and the original key.
KeyValue encode_key_copy(const KeyCopy& copy);
std::optional<KeyCopy> decode_key_copy(const KeyValue& entry);

// Returns false, and stores nothing, if no rebuild can need `copy`.
Task<Result<bool>> report_lost_key(MetadataStore& store, KeyCopy copy);

// True if `entry` of the store precedes `copy` of the same key, which requires a rollback.
Task<Result<bool>> is_entry_older(MetadataStore& store, KeyValue entry, KeyCopy copy);

// Returns the key of the defaults and its revision in the store. The value is that of the latest
// reported copy, and is absent unless the store's own is missing or older.
Task<Result<KeyValue>> find_lost_defaults(MetadataStore& store);
// Writes the result of find_lost_defaults(), if it has a value.
Task<Result<void>> restore_lost_defaults(MetadataStore& store);

// Restores from its latest copy each missing project to which a recorded volume is assigned.
Task<Result<void>> restore_lost_projects(MetadataStore& store);
// Restores the defaults and the projects, and deletes all keys under kLostKeyPrefix. Requires the
// records of all volumes.
Task<Result<void>> restore_lost_keys(MetadataStore& store);

}  // namespace firn
