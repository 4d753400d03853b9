// The metadata store for an update of a volume that may add to its project.
#pragma once

#include "metadata/metadata_store.h"
#include "rpc/rpc_client.h"
#include "runtime/clock.h"

namespace firn {

// Forwards to `base`. After it has read the record of a project with a quota, get() also has a
// majority of the storage servers confirm the store's history, or fails with
// ErrorCode::Unavailable. check_project_growth() reads that record before the restored mark and the
// volumes, so it derives no charge from an old copy of the store that one of them recognizes.
class ProjectGrowthStore final : public MetadataStore {
 public:
  ProjectGrowthStore(Clock& clock, MetadataStore& base, RpcClient& rpc)
      : clock_(clock), base_(base), rpc_(rpc) {}

  Task<Result<KeyValue>> get(std::string key) override;
  Task<Result<KeyValueList>> list(std::string prefix) override {
    return base_.list(std::move(prefix));
  }
  Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                          std::optional<std::string> value) override {
    return base_.compare_and_swap(std::move(key), expected_revision, std::move(value));
  }
  Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override {
    return base_.commit_writes(std::move(writes));
  }
  Task<Result<KeyValueList>> wait_for_changes(std::string prefix,
                                              Revision after_revision) override {
    return base_.wait_for_changes(std::move(prefix), after_revision);
  }
  Task<Result<RaftPosition>> get_raft_position() override { return base_.get_raft_position(); }

 private:
  Clock& clock_;
  MetadataStore& base_;
  RpcClient& rpc_;
};

}  // namespace firn
