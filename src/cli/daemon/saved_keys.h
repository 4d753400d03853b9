// A storage server's file with the keys of one prefix of etcd, of which the disks have no copy.
#pragma once

#include <map>

#include "cli/support/files.h"
#include "metadata/lost_keys.h"

namespace firn {

// Blocks the thread for file operations.
class SavedKeys {
 public:
  SavedKeys(MetadataStore& metadata, std::string_view prefix, Path path);

  // Lists the prefix, passes each saved key that it lacks to report_lost_key(), and saves it.
  Task<Result<void>> compare_with_store();
  // Waits for the next changes and saves them. After a failure, calls compare_with_store() instead.
  Task<Result<void>> follow_changes();

 private:
  void apply_changes(const KeyValueList& changes);
  void save_copies() const;

  MetadataStore& metadata_;
  std::string prefix_;
  Path path_;
  std::map<std::string, KeyCopy> entries_;  // Kept if the store lacks one without a deletion.
  uint64_t store_id_ = 0;
  std::optional<Revision> revision_;  // Of `entries_`; empty after a failure.
};

}  // namespace firn
