// Orders the requests of one API process that add to the same project.
//
// Of concurrent additions only one commits, and the others repeat the check of the quota, which
// lists all volumes. The queue only delays commits, so the quota does not depend on it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "metadata/metadata_store.h"
#include "runtime/clock.h"

namespace firn {

// Thread-safe. Must outlive its stores.
class GrowthQueue {
 public:
  // The store of one request. Forwards to `base`. A transaction that writes a volume and a project
  // joins the queue of that project after a conflict, or if the queue is not empty. The request
  // then waits until it is the first, and stays so until a transaction ends without a conflict.
  class Store final : public MetadataStore {
   public:
    Store(GrowthQueue& queue, Clock& clock, std::unique_ptr<MetadataStore> base)
        : queue_(queue), clock_(clock), base_(std::move(base)) {}
    ~Store() override { leave_queue(); }

    Task<Result<KeyValue>> get(std::string key) override { return base_->get(std::move(key)); }
    Task<Result<KeyValueList>> list(std::string prefix) override {
      return base_->list(std::move(prefix));
    }
    Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                            std::optional<std::string> value) override {
      return base_->compare_and_swap(std::move(key), expected_revision, std::move(value));
    }
    Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override;
    Task<Result<KeyValueList>> wait_for_changes(std::string prefix,
                                                Revision after_revision) override {
      return base_->wait_for_changes(std::move(prefix), after_revision);
    }
    Task<Result<RaftPosition>> get_raft_position() override { return base_->get_raft_position(); }

   private:
    Task<> wait_until_first(std::string project_key);
    void leave_queue();

    GrowthQueue& queue_;
    Clock& clock_;
    std::unique_ptr<MetadataStore> base_;
    std::string project_key_;  // Empty unless the store is in a queue.
  };

 private:
  // Returns null if the queue is empty.
  const Store* get_first_store(const std::string& project_key);

  std::mutex mutex_;
  std::map<std::string, std::deque<const Store*>> stores_;  // By project key. None is empty.
};

}  // namespace firn
