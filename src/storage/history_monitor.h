// Detects a rollback of the metadata store by what one storage server has saved of its history.
//
// The server saves the highest revision that it has read, and a random token that it has written to
// the store. A store with a lower revision, or without that token, is older. The token also exposes
// one that has passed the revision with other changes. spec/history.pml is the model.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "metadata/restore_detection.h"
#include "rpc/history_messages.h"
#include "runtime/concurrency.h"
#include "runtime/runtime.h"

namespace firn {

// The files of one server that survive its restart, apart from its disks. A call may block.
class StateFiles {
 public:
  virtual ~StateFiles() = default;
  // Returns an empty string for a missing or unreadable file.
  virtual std::string read_file(const std::string& name) = 0;
  // Atomic, and durable on success.
  virtual Result<void> write_file(const std::string& name, const std::string& content) = 0;
  virtual bool has_file_with_prefix(const std::string& prefix) = 0;
};

class HistoryMonitor {
 public:
  HistoryMonitor(Runtime& runtime, MetadataStore& metadata, StateFiles& files,
                 const std::string& server_name);

  // Marks the store as restored, and replaces its id, if it is older than the files. Then updates
  // the files. Calls may overlap; each reads the store after its own start.
  Task<Result<void>> check_history();
  // Never returns. Calls check_history() periodically and on request.
  Task<> run_checks();
  // Call after an event which shows that the store has changed.
  void request_check();
  // Likewise, for a change that a disk of this server has learned. The check replaces the token.
  void request_token_renewal();
  // Ignores `request.key_prefix`.
  Task<Result<ConfirmHistoryRequest::Reply>> confirm_history(ConfirmHistoryRequest request);
  // For how long every check has failed to reach the store. Thread-safe.
  Duration get_outage_duration(TimePoint now) const;

 private:
  struct CheckResult {
    StoreVersion version;
    Result<void> saved;
  };

  // Whether the state that the caller has read includes all that the files have.
  bool is_history_listed(const ConfirmHistoryRequest& request) const;
  bool has_recent_gap() const;
  Task<Result<CheckResult>> join_next_check(bool may_renew_token);
  Task<Result<CheckResult>> compare_and_save(bool may_renew_token);
  // Returns no result if the store is older than the files.
  Task<Result<std::optional<CheckResult>>> compare_version(StoreVersion version,
                                                           bool may_renew_token);
  // `entry` is the current token. Leaves the renewal due unless the store takes the next one.
  Task<Result<void>> renew_token(KeyValue entry, std::string file_name);

  Runtime& runtime_;
  MetadataStore& metadata_;
  StateFiles& files_;
  const std::string token_key_;
  Semaphore check_mutex_{1};
  uint64_t check_count_ = 0;  // Including a running check.
  Result<CheckResult> last_result_;
  TimePoint renewal_time_ = TimePoint::min();
  std::optional<TimePoint> last_contact_time_;  // Empty after a failed check.
  TimePoint contact_start_time_;                // Of the latest series of checks without a gap.
  // The start of the first check in a series of failures, or the maximum.
  std::atomic<TimePoint> outage_start_time_ = TimePoint::max();
  bool is_check_requested_ = true;
  Condition check_requested_;
};

}  // namespace firn
