#include "metadata/history_tracking_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/history_token.h"
#include "metadata/restore_detection.h"
#include "metadata/snapshot_group_record.h"

namespace firn {
namespace {

// The changes within this time share one renewal.
constexpr Duration kCheckIntervalMin = 1s;

bool is_tracked_key(std::string_view key) {
  return key.starts_with(VolumeRecord::kPrefix) || key.starts_with(SnapshotGroupRecord::kPrefix);
}

}  // namespace

HistoryTrackingStore::HistoryTrackingStore(Runtime& runtime, MetadataStore& base,
                                           const std::string& client_name)
    : runtime_(runtime), base_(base), token_key_(std::string(kClientTokenPrefix) + client_name) {
  tasks_.spawn(run_checks());
}

Task<Result<KeyValue>> HistoryTrackingStore::get(std::string key) {
  if (key == kLogOffsetKey && !tokens_.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_token());
  }
  co_return co_await base_.get(std::move(key));
}

Task<Result<Revision>> HistoryTrackingStore::compare_and_swap(std::string key,
                                                              Revision expected_revision,
                                                              std::optional<std::string> value) {
  const bool is_tracked = is_tracked_key(key);
  const Result<Revision> revision =
      co_await base_.compare_and_swap(std::move(key), expected_revision, std::move(value));
  request_renewal_if(is_tracked && !has_error_code(revision, ErrorCode::Conflict));
  co_return revision;
}

Task<Result<Revision>> HistoryTrackingStore::commit_writes(std::vector<KeyValue> writes) {
  const bool is_tracked = std::ranges::any_of(writes, is_tracked_key, &KeyValue::key);
  const Result<Revision> revision = co_await base_.commit_writes(std::move(writes));
  request_renewal_if(is_tracked && !has_error_code(revision, ErrorCode::Conflict));
  co_return revision;
}

Task<Result<KeyValueList>> HistoryTrackingStore::wait_for_changes(std::string prefix,
                                                                  Revision after_revision) {
  Result<KeyValueList> changes = co_await base_.wait_for_changes(std::move(prefix), after_revision);
  if (changes) {
    request_renewal_if(std::ranges::any_of(changes->entries, is_tracked_key, &KeyValue::key));
  } else if (!tokens_.empty()) {  // A replacement of the store ends every watch.
    is_check_requested_ = true;
    requested_.notify_all();
  }
  co_return changes;
}

void HistoryTrackingStore::request_renewal_if(bool is_needed) {
  if (is_needed) {
    is_renewal_requested_ = true;
    requested_.notify_all();
  }
}

Task<> HistoryTrackingStore::run_checks() {
  while (true) {
    while (!is_check_requested_ && !is_renewal_requested_) {
      co_await requested_.wait();
    }
    // The requests end first, so that another one during this round causes the next.
    is_check_requested_ = false;
    if (std::exchange(is_renewal_requested_, false)) {
      const Result<void> renewed = co_await renew_token();
      is_renewal_requested_ |= !renewed;
    } else {
      const Result<KeyValue> checked = co_await check_token();
      is_check_requested_ |= !checked;
    }
    co_await runtime_.sleep_for(kCheckIntervalMin);
  }
}

Task<Result<KeyValue>> HistoryTrackingStore::check_token() {
  // The read need not include a token that is kept after its start.
  const std::map<std::string, std::string> earlier_tokens = tokens_;
  const Result<KeyValue> entry = co_await base_.get(token_key_);
  FIRN_CO_RETURN_IF_ERROR(entry);
  if (earlier_tokens.empty() || entry->value == latest_token_) {
    co_return entry;
  }
  const Result<KeyValue> store_id = co_await base_.get(kStoreIdKey);
  FIRN_CO_RETURN_IF_ERROR(store_id);
  const auto kept = earlier_tokens.find(store_id->value.value_or(""));
  if (kept == earlier_tokens.end() || !lacks_token(entry->value.value_or(""), kept->second)) {
    co_return entry;
  }
  spdlog::warn("etcd was rolled back: {} is '{}', and this process has written '{}'", token_key_,
               entry->value.value_or(""), kept->second);
  FIRN_CO_RETURN_IF_ERROR(co_await mark_store_restored(base_));
  // Under a new id, nobody reports the same rollback after the rebuild.
  const std::optional<std::string> new_id = generate_store_id(runtime_);
  const auto written = co_await base_.compare_and_swap(kStoreIdKey, store_id->revision, new_id);
  if (!has_error_code(written, ErrorCode::Conflict)) {
    FIRN_CO_RETURN_IF_ERROR(written);
  }
  co_return entry;
}

Task<Result<void>> HistoryTrackingStore::renew_token() {
  const Result<KeyValue> store_id = co_await base_.get(kStoreIdKey);
  FIRN_CO_RETURN_IF_ERROR(store_id);
  if (!store_id->value) {
    co_return {};  // Only a server gives an empty store its id.
  }
  const Result<KeyValue> entry = co_await check_token();
  FIRN_CO_RETURN_IF_ERROR(entry);
  const std::optional<std::string> token = generate_next_token(runtime_, entry->value.value_or(""));
  FIRN_CO_RETURN_IF_ERROR(co_await base_.compare_and_swap(token_key_, entry->revision, token));
  tokens_[*store_id->value] = latest_token_ = *token;
  co_return {};
}

}  // namespace firn
