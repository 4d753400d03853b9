// One watch of a key prefix for all threads of a process, so that etcd sends each change once per
// host.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "metadata/metadata_store.h"
#include "runtime/clock.h"

namespace firn {

// Thread-safe. Must outlive its stores.
class SharedWatch {
 public:
  // Runs its argument on the thread of a store. Called from the thread of follow_store().
  using PostFunction = std::function<void(std::function<void()>)>;

  // Forwards everything to `base`, except list() and wait_for_changes() of the watched prefix. Such
  // a listing may be stale, so it serves only as the start of a watch.
  class Store final : public MetadataStore {
   public:
    Store(SharedWatch& watch, Clock& clock, MetadataStore& base, const PostFunction& post);
    ~Store() override;

    Task<Result<KeyValue>> get(std::string key) override { return base_.get(std::move(key)); }
    Task<Result<KeyValueList>> list(std::string prefix) override;
    Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                            std::optional<std::string> value) override {
      return base_.compare_and_swap(std::move(key), expected_revision, std::move(value));
    }
    Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override {
      return base_.commit_writes(std::move(writes));
    }
    Task<Result<KeyValueList>> wait_for_changes(std::string prefix,
                                                Revision after_revision) override;
    Task<Result<RaftPosition>> get_raft_position() override { return base_.get_raft_position(); }

   private:
    SharedWatch& watch_;
    Clock& clock_;
    MetadataStore& base_;
    uint64_t listing_count_ = 0;  // That of the watch, at this store's latest listing.
    std::shared_ptr<Condition> changed_ = std::make_shared<Condition>();
  };

  explicit SharedWatch(std::string prefix) : prefix_(std::move(prefix)) {}

  // Never returns. One thread runs it.
  Task<> follow_store(Clock& clock, MetadataStore& store);
  // Serves `listing` until the store answers, unless it has. For the thread of follow_store().
  void publish_initial_listing(KeyValueList listing);

 private:
  void publish_changes(KeyValueList changes, bool is_listing);
  // These return no value if there is nothing to report yet.
  std::optional<KeyValueList> copy_listing(uint64_t& listing_count);
  std::optional<Result<KeyValueList>> copy_changes(uint64_t listing_count, Revision after_revision);

  const std::string prefix_;
  std::mutex mutex_;  // Guards the following members.
  // Revisions are comparable only between two listings, because the store may be rolled back.
  uint64_t listing_count_ = 0;
  std::map<std::string, KeyValue> entries_;
  Revision revision_ = 0;
  std::deque<KeyValue> changes_;  // All of those after `first_revision_`.
  Revision first_revision_ = 0;
  std::map<const Store*, std::function<void()>> notifiers_;
};

}  // namespace firn
