// A linearizable key-value service with etcd's revisions, watches and ambiguous failures.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "simulation/sim/scheduler.h"

namespace firn::sim {

class Host;
class Process;

// The actual outcome of a compare-and-swap that returns ErrorCode::Timeout.
enum class UnknownOutcome : uint8_t { Applied, NotApplied, AppliedLate };

struct MetadataConditions {
  DelayRange latency{200us, 2ms};  // Each way.
  Duration request_timeout = 2s;
  Duration watch_timeout = 10s;  // After it, wait_for_changes returns no entries.
  // The service executes one request per this time, in order, also if its client has given up.
  Duration service_time{};
  double unknown_outcome_probability = 0;
  DelayRange late_apply_delay{10ms, 5s};  // Counted from the error.
};

class MetadataService {
 public:
  // Partitions and delays of `host` apply to the service.
  explicit MetadataService(Host& host) : host_(host) {}

  std::unique_ptr<MetadataStore> create_client(Process& process);
  Host& get_host() const { return host_; }
  MetadataConditions& get_conditions() { return conditions_; }
  // During an outage every request fails after `request_timeout`.
  void set_available(bool is_available) { is_available_ = is_available; }
  // Applies to one later compare-and-swap; repeated calls form a queue.
  void inject_unknown_outcome(UnknownOutcome outcome) { injected_outcomes_.push_back(outcome); }
  // Discards the history before the current revision.
  void compact();
  // Loses all keys and the history.
  void erase_values();
  // Returns to `snapshot`, an earlier listing of all keys, and to its revision.
  void restore_values(const KeyValueList& snapshot);
  bool was_replaced() const { return erase_count_ > 0; }
  // `handler`, unless it is empty, runs at the instant of each change.
  void set_change_handler(std::function<void()> handler) { change_handler_ = std::move(handler); }
  // Of the requests that clients have sent for this key alone.
  size_t get_read_count(const std::string& key) { return read_counts_[key]; }
  // Of all requests except those of watches.
  size_t get_request_count() const { return request_count_; }

  // Immediate access for tests, with the contracts of MetadataStore.
  Revision get_revision() const { return revision_; }
  KeyValue get_value(const std::string& key) const;
  KeyValueList list_values(const std::string& prefix) const;
  Result<Revision> compare_and_swap(const std::string& key, Revision expected_revision,
                                    const std::optional<std::string>& value);
  Result<KeyValueList> list_changes(const std::string& prefix, Revision after_revision) const;

 private:
  class Client;
  struct Watch;

  // Applies all writes in one revision, if each key has the revision that its write states.
  Result<Revision> commit_writes(const std::vector<KeyValue>& writes);
  std::optional<UnknownOutcome> draw_unknown_outcome();

  Host& host_;
  MetadataConditions conditions_;
  bool is_available_ = true;
  std::deque<UnknownOutcome> injected_outcomes_;
  Revision revision_ = 1;
  size_t erase_count_ = 0;
  Revision compacted_revision_ = 0;
  std::map<std::string, KeyValue> values_;
  std::map<std::string, size_t> read_counts_;
  size_t request_count_ = 0;
  Duration idle_time_{};  // When the queued requests will have been executed.
  std::vector<KeyValue> history_;
  std::vector<std::weak_ptr<Watch>> watches_;
  std::function<void()> change_handler_;
};

}  // namespace firn::sim
