// Lets an agent or a controller detect an old copy of the metadata store that no server recognizes.
// spec/history.pml is the model.
#pragma once

#include <map>

#include "metadata/metadata_store.h"
#include "runtime/concurrency.h"
#include "runtime/runtime.h"

namespace firn {

// Followed by the `client_name` of a HistoryTrackingStore.
inline constexpr std::string_view kClientTokenPrefix = "rebuild/client_history/";

// Forwards to `base`. After it has written or watched a change of a volume or snapshot group, it
// writes a history token, and keeps that in memory. It marks a store that lacks the token as
// restored: before each read of that mark, and after a watch has failed. It is silent while idle.
class HistoryTrackingStore final : public MetadataStore {
 public:
  HistoryTrackingStore(Runtime& runtime, MetadataStore& base, const std::string& client_name);

  Task<Result<KeyValue>> get(std::string key) override;
  Task<Result<KeyValueList>> list(std::string prefix) override {
    return base_.list(std::move(prefix));
  }
  Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                          std::optional<std::string> value) override;
  Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override;
  Task<Result<KeyValueList>> wait_for_changes(std::string prefix, Revision after_revision) override;
  Task<Result<RaftPosition>> get_raft_position() override { return base_.get_raft_position(); }

 private:
  Task<> run_checks();
  // Returns the entry of the token, after it has marked a store that lacks the kept one.
  Task<Result<KeyValue>> check_token();
  Task<Result<void>> renew_token();
  void request_renewal_if(bool is_needed);

  Runtime& runtime_;
  MetadataStore& base_;
  const std::string token_key_;
  // By the value of kStoreIdKey. That of an earlier id exposes the next use of the same copy.
  std::map<std::string, std::string> tokens_;
  std::string latest_token_;
  bool is_check_requested_ = false;
  bool is_renewal_requested_ = false;
  Condition requested_;
  TaskScope tasks_;
};

}  // namespace firn
