// Compares etcd with what a storage server has saved of it, and keeps those files current.
#pragma once

#include <vector>

#include "cli/daemon/saved_disk_inventory.h"
#include "cli/daemon/saved_keys.h"
#include "runtime/runtime.h"

namespace firn {

// Blocks its thread for file operations, so it needs one of its own.
class RollbackMonitor {
 public:
  // The path of each file starts with `path_prefix`.
  RollbackMonitor(Runtime& runtime, MetadataStore& metadata, std::string path_prefix);

  // Returns after the first comparison, or if etcd is silent for a second. Later ones follow in the
  // background.
  Task<> start_monitoring();
  // Call after an event which shows that etcd has changed.
  void request_revision_check();

 private:
  Task<Result<void>> check_revision();
  Task<> run_revision_checks();
  template <typename Saved>
  Task<> follow_keys(Saved& keys);

  Runtime& runtime_;
  MetadataStore& metadata_;
  std::string path_prefix_;
  std::vector<SavedKeys> saved_keys_;
  SavedDiskInventory saved_disks_;
  bool is_check_requested_ = true;
  Condition check_requested_;
  TaskScope tasks_;
};

}  // namespace firn
