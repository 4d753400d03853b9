// Compares etcd with what a storage server has saved of it, and keeps those files current.
#pragma once

#include <functional>
#include <vector>

#include "runtime/runtime.h"
#include "saved_metadata/saved_disk_inventory.h"
#include "saved_metadata/saved_keys.h"
#include "saved_metadata/state_directory_files.h"

namespace firn {

// Blocks its thread for file operations, so it needs one of its own.
class RollbackMonitor {
 public:
  using ReplyHandler = std::function<void(Result<ConfirmHistoryRequest::Reply>)>;

  // The path of each file starts with `path_prefix`.
  RollbackMonitor(Runtime& runtime, MetadataStore& metadata, const std::string& server_name,
                  const std::string& path_prefix);

  // Returns after the first comparison, or if etcd is silent for a second. Later ones follow in the
  // background.
  Task<> start_monitoring();
  HistoryMonitor& get_history() { return history_; }
  StateFiles& get_files() { return files_; }
  // Answers `request` in the background.
  void start_confirmation(ConfirmHistoryRequest request, ReplyHandler send_reply);

 private:
  Task<Result<ConfirmHistoryRequest::Reply>> confirm_history(ConfirmHistoryRequest request);
  Task<> answer_request(ConfirmHistoryRequest request, ReplyHandler send_reply);
  template <typename Saved>
  Task<> follow_keys(Saved& keys);

  Runtime& runtime_;
  MetadataStore& metadata_;
  StateDirectoryFiles files_;
  HistoryMonitor history_;
  std::vector<SavedKeys> saved_keys_;
  SavedDiskInventory saved_disks_;
  TaskScope tasks_;
};

}  // namespace firn
