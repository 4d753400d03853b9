// A storage server's file with the DiskInventory of the cluster.
#pragma once

#include "metadata/disk_inventory.h"
#include "runtime/clock.h"
#include "support/files.h"

namespace firn {

// Blocks the thread for file operations.
class SavedDiskInventory {
 public:
  SavedDiskInventory(Clock& clock, MetadataStore& metadata, Path path);

  // Saves the disk records. If the store has been replaced and awaits its rebuild, reports the
  // saved inventory instead, and keeps it.
  Task<Result<void>> compare_with_store();
  // Waits for the next changes and saves them. Calls compare_with_store() until that has saved.
  Task<Result<void>> follow_changes();

 private:
  void save_inventory();

  Clock& clock_;
  MetadataStore& metadata_;
  Path path_;
  std::optional<DiskInventory> inventory_;
  bool is_current_ = false;  // `inventory_` has the records of the store, as of its version.
  std::optional<uint64_t> reported_store_id_;
};

}  // namespace firn
