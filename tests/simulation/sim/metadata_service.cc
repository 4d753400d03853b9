#include "simulation/sim/metadata_service.h"

#include <algorithm>

#include "simulation/sim/world.h"

namespace firn::sim {

struct MetadataService::Watch : Signal {
  Process* process = nullptr;
  std::string prefix;
};

class MetadataService::Client : public MetadataStore {
 public:
  Client(MetadataService& service, Process& process)
      : service_(service), process_(process), world_(process.get_host().get_world()) {}

  Task<Result<KeyValue>> get(std::string key) override {
    ++service_.read_counts_[key];
    return send_request<KeyValue>([this, key = std::move(key)] { return service_.get_value(key); });
  }

  Task<Result<KeyValueList>> list(std::string prefix) override {
    return send_request<KeyValueList>([this, prefix = std::move(prefix)] {
      return open_watch(prefix, service_.list_values(prefix));
    });
  }

  Task<Result<Revision>> compare_and_swap(std::string key, Revision expected_revision,
                                          std::optional<std::string> value) override {
    return send_write(
        [=, this] { return service_.compare_and_swap(key, expected_revision, value); });
  }

  Task<Result<Revision>> commit_writes(std::vector<KeyValue> writes) override {
    return send_write([=, this] { return service_.commit_writes(writes); });
  }

  Task<Result<KeyValueList>> wait_for_changes(std::string prefix,
                                              Revision after_revision) override {
    const uint64_t erase_count = service_.erase_count_;
    const Result<KeyValueList> changes = service_.list_changes(prefix, after_revision);
    if (changes && changes->entries.empty()) {
      const auto watch = std::make_shared<Watch>();
      watch->process = &process_;
      watch->prefix = prefix;
      service_.watches_.push_back(watch);
      co_await process_.wait_for(watch->condition, service_.conditions_.watch_timeout);
    }
    Task<Result<KeyValueList>> request = send_request<KeyValueList>(
        [=, this]() -> Result<KeyValueList> {
          Result<KeyValueList> continued = continue_watch(prefix, after_revision);
          // Each open stream breaks, also if the process has another one at the same revision.
          if (erase_count != service_.erase_count_) {
            return make_error(ErrorCode::Unavailable, "the watch ended");
          }
          return continued;
        },
        /*is_watch=*/true);
    co_return co_await request;
  }

 private:
  template <typename T>
  struct Request : Signal {
    std::optional<Result<T>> response;
  };

  Task<Result<Revision>> send_write(const std::function<Result<Revision>()>& apply) {
    return send_request<Revision>([this, apply]() -> Result<Revision> {
      const std::optional<UnknownOutcome> outcome = service_.draw_unknown_outcome();
      if (!outcome) {
        return apply();
      }
      if (*outcome == UnknownOutcome::Applied) {
        std::ignore = apply();
      } else if (*outcome == UnknownOutcome::AppliedLate) {
        world_.schedule(world_.draw_delay(service_.conditions_.late_apply_delay),
                        [this, apply, erase_count = service_.erase_count_] {
                          // A pending write is lost with the store that accepted it.
                          if (erase_count == service_.erase_count_) {
                            std::ignore = apply();
                          }
                        });
      }
      return make_error(ErrorCode::Timeout, "metadata write has an unknown outcome");
    });
  }

  KeyValueList open_watch(const std::string& prefix, KeyValueList list) {
    erase_counts_[{prefix, list.revision}] = service_.erase_count_;
    return list;
  }

  // Replacing the store ends each watch once. Another try cannot tell the two stores apart.
  Result<KeyValueList> continue_watch(const std::string& prefix, Revision after_revision) {
    const auto watch = erase_counts_.find({prefix, after_revision});
    if (watch != erase_counts_.end() &&
        std::exchange(watch->second, service_.erase_count_) != service_.erase_count_) {
      return make_error(ErrorCode::Unavailable, "the watch ended");
    }
    Result<KeyValueList> changes = service_.list_changes(prefix, after_revision);
    FIRN_RETURN_IF_ERROR(changes);
    return open_watch(prefix, std::move(*changes));
  }

  Duration draw_latency() {
    return world_.draw_delay(service_.conditions_.latency) +
           world_.get_network().draw_latency(process_.get_host(), service_.host_);
  }

  // Returns the time until the service has executed a new request.
  Duration enqueue_request() {
    const Duration now = world_.get_elapsed_time();
    ++service_.request_count_;
    service_.idle_time_ = std::max(service_.idle_time_, now) + service_.conditions_.service_time;
    return service_.idle_time_ - now;
  }

  bool is_connected(const Host& source, const Host& destination) {
    return service_.is_available_ && world_.get_network().is_reachable(source, destination);
  }

  // A request that was sent takes effect even if its caller is cancelled or killed.
  template <typename T>
  Task<Result<T>> send_request(std::function<Result<T>()> execute, bool is_watch = false) {
    process_.get_host().power_on();
    const auto request = std::make_shared<Request<T>>();
    const Duration queue_delay = is_watch ? Duration() : enqueue_request();
    world_.schedule(draw_latency() + queue_delay, [this, request, execute = std::move(execute)] {
      if (!is_connected(process_.get_host(), service_.host_)) {
        return;
      }
      world_.schedule(draw_latency(), [this, request, response = execute()]() mutable {
        if (is_connected(service_.host_, process_.get_host())) {
          request->response = std::move(response);
          process_.notify(request);
        }
      });
    });
    co_await process_.wait_for(request->condition, service_.conditions_.request_timeout);
    if (!request->response) {
      co_return make_error(ErrorCode::Unavailable, "the metadata store is unreachable");
    }
    co_return std::move(*request->response);
  }

  MetadataService& service_;
  Process& process_;
  World& world_;
  // By the prefix and revision of each returned list.
  std::map<std::pair<std::string, Revision>, size_t> erase_counts_;
};

std::unique_ptr<MetadataStore> MetadataService::create_client(Process& process) {
  return std::make_unique<Client>(*this, process);
}

void MetadataService::compact() {
  compacted_revision_ = revision_;
  history_.clear();
}

void MetadataService::erase_values() {
  restore_values({.revision = revision_ + 1});
}

void MetadataService::restore_values(const KeyValueList& snapshot) {
  values_.clear();
  for (const KeyValue& entry : snapshot.entries) {
    values_[entry.key] = entry;
  }
  ++erase_count_;
  revision_ = snapshot.revision;
  compact();
  // The restart of etcd breaks every stream.
  for (const std::weak_ptr<Watch>& entry : watches_) {
    if (const auto watch = entry.lock()) {
      watch->process->notify(watch);
    }
  }
}

KeyValue MetadataService::get_value(const std::string& key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? KeyValue{.key = key} : entry->second;
}

KeyValueList MetadataService::list_values(const std::string& prefix) const {
  KeyValueList list{.revision = revision_};
  for (auto entry = values_.lower_bound(prefix);
       entry != values_.end() && entry->first.starts_with(prefix); ++entry) {
    list.entries.push_back(entry->second);
  }
  return list;
}

Result<Revision> MetadataService::compare_and_swap(const std::string& key,
                                                   Revision expected_revision,
                                                   const std::optional<std::string>& value) {
  if (!value && expected_revision == 0 && !values_.contains(key)) {
    return revision_;
  }
  return commit_writes({{key, value, expected_revision}});
}

Result<Revision> MetadataService::commit_writes(const std::vector<KeyValue>& writes) {
  for (const auto& [key, value, expected_revision] : writes) {
    if (const Revision actual_revision = get_value(key).revision;
        actual_revision != expected_revision) {
      return make_error(ErrorCode::Conflict, "key={} has revision={}, expected_revision={}", key,
                        actual_revision, expected_revision);
    }
  }
  ++revision_;
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  for (const KeyValue& write : writes) {
    history_.push_back({write.key, write.value, revision_});
    if (write.value) {
      values_[write.key] = history_.back();
    } else {
      values_.erase(write.key);
    }
    for (const std::weak_ptr<Watch>& entry : watches_) {
      if (const auto watch = entry.lock(); write.key.starts_with(watch->prefix)) {
        watch->process->notify(watch);
      }
    }
  }
  if (change_handler_) {
    change_handler_();
  }
  return revision_;
}

Result<KeyValueList> MetadataService::list_changes(const std::string& prefix,
                                                   Revision after_revision) const {
  if (after_revision < compacted_revision_ || after_revision > revision_) {
    return make_error(ErrorCode::Compacted, "after_revision={} is outside [{}, {}]", after_revision,
                      compacted_revision_, revision_);
  }
  KeyValueList list{.revision = revision_};
  for (auto change = std::ranges::upper_bound(history_, after_revision, {}, &KeyValue::revision);
       change != history_.end(); ++change) {
    if (change->key.starts_with(prefix)) {
      list.entries.push_back(*change);
    }
  }
  return list;
}

std::optional<UnknownOutcome> MetadataService::draw_unknown_outcome() {
  if (!injected_outcomes_.empty()) {
    const UnknownOutcome outcome = injected_outcomes_.front();
    injected_outcomes_.pop_front();
    return outcome;
  }
  World& world = host_.get_world();
  if (world.draw_boolean(conditions_.unknown_outcome_probability)) {
    return static_cast<UnknownOutcome>(world.draw_integer(0, 2));
  }
  return std::nullopt;
}

}  // namespace firn::sim
