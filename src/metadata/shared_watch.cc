#include "metadata/shared_watch.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kListingTimeout = 5s;
// A thread that falls further behind lists the prefix again.
constexpr size_t kChangeCountMax = 4096;

}  // namespace

Task<> SharedWatch::follow_store(Clock& clock, MetadataStore& store) {
  for (std::optional<Revision> revision;;) {
    Task<Result<KeyValueList>> request =
        revision ? store.wait_for_changes(prefix_, *revision) : store.list(prefix_);
    Result<KeyValueList> changes = co_await request;
    if (!changes) {
      revision.reset();
      co_await clock.sleep_for(kRetryInterval);
      continue;
    }
    const bool is_listing = !revision;
    revision = changes->revision;
    publish_changes(std::move(*changes), is_listing);
  }
}

void SharedWatch::publish_initial_listing(KeyValueList listing) {
  // Only this thread changes the count.
  if (listing_count_ == 0) {
    publish_changes(std::move(listing), true);
  }
}

void SharedWatch::publish_changes(KeyValueList changes, bool is_listing) {
  const std::scoped_lock lock(mutex_);
  revision_ = changes.revision;
  if (is_listing) {
    ++listing_count_;
    entries_.clear();
    changes_.clear();
    first_revision_ = revision_;
  }
  for (KeyValue& entry : changes.entries) {
    if (entry.value) {
      entries_[entry.key] = entry;
    } else {
      entries_.erase(entry.key);
    }
    if (!is_listing) {
      changes_.push_back(std::move(entry));
    }
  }
  for (; changes_.size() > kChangeCountMax; changes_.pop_front()) {
    first_revision_ = changes_.front().revision;
  }
  for (const auto& [store, notify] : notifiers_) {
    notify();
  }
}

std::optional<KeyValueList> SharedWatch::copy_listing(uint64_t& listing_count) {
  const std::scoped_lock lock(mutex_);
  if (listing_count_ == 0) {
    return std::nullopt;
  }
  listing_count = listing_count_;
  KeyValueList listing{.revision = revision_};
  for (const auto& [key, entry] : entries_) {
    listing.entries.push_back(entry);
  }
  return listing;
}

std::optional<Result<KeyValueList>> SharedWatch::copy_changes(uint64_t listing_count,
                                                              Revision after_revision) {
  const std::scoped_lock lock(mutex_);
  if (listing_count != listing_count_ || after_revision < first_revision_) {
    return make_error(ErrorCode::Compacted, "the watch of {} lacks the changes after revision {}",
                      prefix_, after_revision);
  }
  if (after_revision >= revision_) {
    return std::nullopt;
  }
  const auto first = std::ranges::upper_bound(changes_, after_revision, {}, &KeyValue::revision);
  return KeyValueList{std::vector<KeyValue>(first, changes_.end()), revision_};
}

SharedWatch::Store::Store(SharedWatch& watch, Clock& clock, MetadataStore& base,
                          const PostFunction& post)
    : watch_(watch), clock_(clock), base_(base) {
  const std::scoped_lock lock(watch_.mutex_);
  watch_.notifiers_[this] = [post, changed = std::weak_ptr(changed_)] {
    post([changed] {
      if (const std::shared_ptr<Condition> condition = changed.lock()) {
        condition->notify_all();
      }
    });
  };
}

SharedWatch::Store::~Store() {
  const std::scoped_lock lock(watch_.mutex_);
  watch_.notifiers_.erase(this);
}

Task<Result<KeyValueList>> SharedWatch::Store::list(std::string prefix) {
  if (prefix != watch_.prefix_) {
    co_return co_await base_.list(std::move(prefix));
  }
  for (const TimePoint deadline = clock_.get_time() + kListingTimeout;
       clock_.get_time() < deadline;) {
    if (std::optional<KeyValueList> listing = watch_.copy_listing(listing_count_)) {
      co_return std::move(*listing);
    }
    co_await clock_.wait_until(*changed_, deadline);
  }
  co_return make_error(ErrorCode::Unavailable, "etcd has not listed {} yet", prefix);
}

Task<Result<KeyValueList>> SharedWatch::Store::wait_for_changes(std::string prefix,
                                                                Revision after_revision) {
  if (prefix != watch_.prefix_) {
    co_return co_await base_.wait_for_changes(std::move(prefix), after_revision);
  }
  for (const uint64_t listing_count = listing_count_;;) {
    if (auto changes = watch_.copy_changes(listing_count, after_revision)) {
      co_return std::move(*changes);
    }
    co_await changed_->wait();
  }
}

}  // namespace firn
