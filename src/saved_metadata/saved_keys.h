// A storage server's file with the keys of one prefix of etcd, of which the disks have no copy.
#pragma once

#include <map>

#include "metadata/lost_keys.h"
#include "support/files.h"

namespace firn {

// Blocks the thread for file operations.
class SavedKeys {
 public:
  enum class KeyKind : uint8_t {
    Mutable,    // A lost key is passed to report_lost_key().
    Immutable,  // It remains true for ever, so it is created again.
  };

  SavedKeys(MetadataStore& metadata, std::string_view prefix, Path path, KeyKind kind);

  const std::string& get_prefix() const { return prefix_; }
  KeyKind get_kind() const { return kind_; }
  // Whether the file has the result of the latest comparison or change.
  bool is_saved() const { return is_saved_; }
  // Whether the file has exactly the keys with that compute_key_checksum().
  bool has_saved_keys(uint32_t key_checksum) const;

  // Lists the prefix, restores each saved key that it lacks, and saves it. For immutable keys,
  // calls may overlap each other and follow_changes().
  Task<Result<void>> compare_with_store();
  // Only restores the saved keys that the store lacks. Calls may overlap all others.
  Task<Result<void>> report_to_store();
  // Waits for the next changes and saves them. After a failure, calls compare_with_store() instead.
  Task<Result<void>> follow_changes();

 private:
  void apply_changes(const KeyValueList& changes);
  Task<Result<KeyValueList>> restore_missing_keys();
  Task<Result<bool>> restore_key(KeyCopy copy);
  void save_copies();

  MetadataStore& metadata_;
  std::string prefix_;
  Path path_;
  KeyKind kind_;
  bool is_saved_ = true;
  std::map<std::string, KeyCopy> entries_;  // Kept if the store lacks one without a deletion.
  uint64_t store_id_ = 0;
  std::optional<Revision> revision_;  // Of `entries_`; empty after a failure.
};

}  // namespace firn
