// A local copy of all records of one type that follows the metadata store.
#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <set>
#include <string>

#include "metadata/record_store.h"
#include "runtime/clock.h"

namespace firn {

// Keeps its last content while the store is unavailable. The content may be stale.
template <typename Record>
class RecordCache {
 public:
  // Receives one change: `previous` is null for a new record, and `current` for a deleted one.
  using ChangeHandler = std::function<void(const Record* previous, const Record* current)>;

  // Calls its handler for each present record, and then for every change, until it is destroyed.
  // The handler must neither suspend nor create or destroy a subscription.
  class Subscription : public ListHook {
   public:
    Subscription(RecordCache& cache, ChangeHandler handler) : handler_(std::move(handler)) {
      cache.subscriptions_.push_back(*this);
      for (const auto& [name, record] : cache.records_) {
        handler_(nullptr, &record);
      }
    }

   private:
    friend RecordCache;
    ChangeHandler handler_;
  };

  RecordCache(Clock& clock, MetadataStore& store) : clock_(clock), store_(store) {
    tasks_.spawn(follow_store());
  }

  bool is_loaded() const { return loaded_; }
  // By name. References are invalid after the caller's next suspension.
  const std::map<std::string, Record>& get_records() const { return records_; }
  // The records are as of this revision of the store.
  Revision get_revision() const { return revision_; }
  // Notified after every load and change.
  Condition& get_change_condition() { return changed_; }

 private:
  static constexpr Duration kRetryInterval = 500ms;

  Task<> follow_store() {
    const std::string prefix = get_record_key<Record>("");
    std::optional<Revision> revision;
    while (true) {
      Task<Result<KeyValueList>> request =
          revision ? store_.wait_for_changes(prefix, *revision) : store_.list(prefix);
      const Result<KeyValueList> changes = co_await request;
      if (!changes) {
        // The store may return from a snapshot, and reach `revision` again with other changes.
        revision.reset();
        co_await clock_.sleep_for(kRetryInterval);
        continue;
      }
      revision_ = changes->revision;
      if (revision) {
        for (const KeyValue& entry : changes->entries) {
          apply_change(entry);
        }
      } else {
        apply_listing(changes->entries);
      }
      revision = revision_;
      loaded_ = true;
      changed_.notify_all();
    }
  }

  void apply_listing(const std::vector<KeyValue>& entries) {
    std::set<std::string> unlisted_names;
    for (const auto& [name, record] : records_) {
      unlisted_names.insert(unlisted_names.end(), name);
    }
    for (const KeyValue& entry : entries) {
      if (apply_change(entry)) {
        unlisted_names.erase(entry.key.substr(Record::kPrefix.size()));
      }
    }
    for (const std::string& name : unlisted_names) {
      set_record(name, std::nullopt);
    }
  }

  // Returns false if the value cannot be decoded.
  bool apply_change(const KeyValue& entry) {
    Result<std::optional<Record>> record = decode_optional_record<Record>(entry);
    if (!record) {
      spdlog::error("ignoring metadata key {}: {}", entry.key, record.error().message);
      return false;
    }
    set_record(entry.key.substr(Record::kPrefix.size()), std::move(*record));
    return true;
  }

  void set_record(const std::string& name, std::optional<Record> record) {
    std::optional<Record> previous;
    if (const auto entry = records_.find(name); entry != records_.end()) {
      previous = std::move(entry->second);
    }
    const bool is_changed = previous != record;
    const Record* current = nullptr;
    if (record) {
      current = &records_.insert_or_assign(name, std::move(*record)).first->second;
    } else {
      records_.erase(name);
    }
    if (is_changed) {
      for (Subscription& subscription : subscriptions_) {
        subscription.handler_(previous ? &*previous : nullptr, current);
      }
    }
  }

  Clock& clock_;
  MetadataStore& store_;
  std::map<std::string, Record> records_;
  Revision revision_ = 0;
  bool loaded_ = false;
  Condition changed_;
  IntrusiveList<Subscription> subscriptions_;
  TaskScope tasks_;
};

}  // namespace firn
