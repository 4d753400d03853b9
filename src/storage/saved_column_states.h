// The column states that one disk has learned as a survivor; see ProveReplicaRequest. They are kept
// in the server's state directory and in the metadata store, so an old image of the disk has them.
#pragma once

#include <map>
#include <vector>

#include "format/envelope.h"
#include "metadata/metadata_store.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"
#include "storage/state_file_access.h"

namespace firn::storage {

// Followed by the id of the disk.
inline constexpr std::string_view kSavedColumnStatesPrefix = "rebuild/survivors/";

class SavedColumnStates {
 public:
  // `clock` and `metadata` must outlive the instance.
  SavedColumnStates(Clock& clock, MetadataStore& metadata, StateFileAccess files, DiskId disk_id);

  // Adopts the newer states of both copies. Fails if one cannot be read, and still uses the other.
  Task<Result<void>> load_states();
  // Returns the states that load_states() has adopted since the last call.
  std::map<ColumnId, ColumnState> take_loaded_states() { return std::exchange(loaded_states_, {}); }
  // Returns when both copies have `state` or a newer one. Concurrent calls share their writes.
  Task<Result<void>> save_state(ColumnId column_id, ColumnState state);

 private:
  struct Entry {
    ColumnId column_id;
    ColumnState state;
    FIRN_FIELDS(column_id, state)
  };
  struct SavedEntries {
    static constexpr FormatType kFormat{"FSCS", 1, "saved column states"};
    std::vector<Entry> entries;
    FIRN_FIELDS(entries)
  };

  Task<Result<void>> load_file();
  // Returns the revision of the key.
  Task<Result<Revision>> load_key();
  void adopt_entries(const std::string& text, const std::string& source_name);
  // Returns false if the column has `entry.state` or a newer one already.
  bool add_entry(const Entry& entry);

  Clock& clock_;
  MetadataStore& metadata_;
  const StateFileAccess files_;
  const std::string key_;
  const std::string file_name_;
  std::vector<Entry> entries_;  // The most recently changed one is last.
  std::map<ColumnId, ColumnState> loaded_states_;
  uint64_t change_count_ = 0;
  std::optional<uint64_t> saved_change_count_;
  Semaphore save_mutex_{1};
};

}  // namespace firn::storage
