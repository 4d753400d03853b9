#include "storage/history_monitor.h"

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "metadata/history_token.h"
#include "metadata/key_creation.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

constexpr Duration kIdleCheckInterval = 5s;
constexpr Duration kContactGapMin = 2 * kIdleCheckInterval;
// Within this time, every other server that reaches the store has compared it.
constexpr Duration kRecentGapAgeMax = 3 * kIdleCheckInterval;
constexpr Duration kIdleRenewalInterval = 1min;
// Limit the requested checks, because every attach in the cluster may request one.
constexpr Duration kMeanCheckIntervalMin = 1s;
constexpr int kCheckBurstCount = 32;
// Both are followed by the id of the store.
constexpr const char* kRevisionFilePrefix = "revision-";
constexpr const char* kTokenFilePrefix = "history-";

}  // namespace

HistoryMonitor::HistoryMonitor(Runtime& runtime, MetadataStore& metadata, StateFiles& files,
                               const std::string& server_name)
    : runtime_(runtime),
      metadata_(metadata),
      files_(files),
      token_key_(std::string(kHistoryTokenPrefix) + server_name) {}

Task<Result<void>> HistoryMonitor::check_history() {
  const Result<CheckResult> result = co_await join_next_check(true);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return result->saved;
}

Task<> HistoryMonitor::run_checks() {
  constexpr Duration kBurstDuration = kCheckBurstCount * kMeanCheckIntervalMin;
  TimePoint permitted_time = runtime_.get_time() - kBurstDuration;
  for (bool has_failed = false;;) {
    if (!is_check_requested_) {
      co_await runtime_.wait_for(check_requested_, kIdleCheckInterval);
    }
    is_check_requested_ = false;
    const Result<void> checked = co_await check_history();
    if (!std::exchange(has_failed, !checked) && !checked) {
      spdlog::warn("cannot check etcd for a rollback: {}", checked.error().message);
    }
    is_check_requested_ |= has_error_code(checked, ErrorCode::Unavailable);
    const TimePoint now = runtime_.get_time();
    permitted_time = std::max(permitted_time, now - kBurstDuration) + kMeanCheckIntervalMin;
    co_await runtime_.sleep_for(std::max<Duration>(permitted_time - now, 0s));
  }
}

Duration HistoryMonitor::get_outage_duration(TimePoint now) const {
  return now - std::min(outage_start_time_.load(), now);
}

void HistoryMonitor::request_check() {
  is_check_requested_ = true;
  check_requested_.notify_all();
}

void HistoryMonitor::request_token_renewal() {
  renewal_time_ = TimePoint::min();
  request_check();
}

Task<Result<ConfirmHistoryRequest::Reply>> HistoryMonitor::confirm_history(
    ConfirmHistoryRequest request) {
  if (is_history_listed(request)) {
    co_return ConfirmHistoryRequest::Reply{true, has_recent_gap()};
  }
  const Result<CheckResult> result = co_await join_next_check(false);
  if (!result) {
    co_return make_error(ErrorCode::Unavailable, "{}", result.error().message);
  }
  const StoreVersion& version = result->version;
  if (version.store_id != request.store_id || version.revision < request.revision) {
    co_return make_error(ErrorCode::Unavailable,
                         "the server reads store_id={} revision={} from etcd, and the request has "
                         "store_id={} revision={}",
                         format_id(version.store_id), version.revision, format_id(request.store_id),
                         request.revision);
  }
  co_return ConfirmHistoryRequest::Reply{result->saved.has_value(), has_recent_gap()};
}

// `last_result_` is an error during a check.
bool HistoryMonitor::is_history_listed(const ConfirmHistoryRequest& request) const {
  return request.listed_token && last_result_ && last_result_->saved && last_contact_time_ &&
         runtime_.get_time() - *last_contact_time_ < kContactGapMin &&
         last_result_->version.store_id == request.store_id &&
         last_result_->version.revision <= request.revision &&
         files_.read_file(kTokenFilePrefix + format_id(request.store_id)) == *request.listed_token;
}

bool HistoryMonitor::has_recent_gap() const {
  return runtime_.get_time() - contact_start_time_ < kRecentGapAgeMax;
}

// Confirmations that wait for the same check share the next one.
Task<Result<HistoryMonitor::CheckResult>> HistoryMonitor::join_next_check(bool may_renew_token) {
  const uint64_t earlier_count = check_count_;
  const Semaphore::Permit permit = co_await check_mutex_.acquire();
  if (check_count_ == earlier_count || may_renew_token) {
    ++check_count_;
    last_result_ = make_error(ErrorCode::Unavailable, "the check of etcd was cancelled");
    const TimePoint start_time = runtime_.get_time();
    Result<CheckResult> result = co_await compare_and_save(may_renew_token);
    outage_start_time_ =
        result ? TimePoint::max() : std::min(outage_start_time_.load(), start_time);
    const TimePoint now = runtime_.get_time();
    if (!last_contact_time_ || now - *last_contact_time_ >= kContactGapMin) {
      contact_start_time_ = now;
    }
    last_contact_time_ = result ? std::optional(now) : std::nullopt;
    last_result_ = std::move(result);
  }
  co_return last_result_;
}

Task<Result<HistoryMonitor::CheckResult>> HistoryMonitor::compare_and_save(bool may_renew_token) {
  const std::optional<std::string> new_id = generate_store_id(runtime_);
  while (true) {
    // The read is linearizable, so a lagging member of etcd cannot return a lower revision.
    const Result<KeyValueList> listing = co_await metadata_.list(kStoreIdKey);
    FIRN_CO_RETURN_IF_ERROR(listing);
    const KeyValue entry = listing->entries.empty() ? KeyValue() : listing->entries.front();
    if (const Result<uint64_t> store_id = parse_id(entry.value.value_or(""))) {
      const StoreVersion version{*store_id, listing->revision};
      const auto result = co_await compare_version(version, may_renew_token);
      FIRN_CO_RETURN_IF_ERROR(result);
      if (*result) {
        co_return **result;
      }
      // An empty store may have replaced this one between the reads. The operator rebuilds that.
      const Result<KeyValue> current = co_await metadata_.get(kStoreIdKey);
      FIRN_CO_RETURN_IF_ERROR(current);
      if (current->value != entry.value) {
        continue;
      }
      FIRN_CO_RETURN_IF_ERROR(co_await mark_store_restored(metadata_));
    } else if (files_.has_file_with_prefix(kRevisionFilePrefix)) {
      const Result<bool> is_complete = co_await is_store_complete(metadata_);
      FIRN_CO_RETURN_IF_ERROR(is_complete);
      if (*is_complete) {
        spdlog::warn("etcd was rolled back to a state of an earlier release");
        FIRN_CO_RETURN_IF_ERROR(co_await mark_store_restored(metadata_));
      } else {
        FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, kReplacesStoreKey, "1"));
      }
    }
    // Under a new id, a server that starts after the rebuild does not report the same rollback. The
    // files of the previous id remain, and expose the next use of the same copy.
    const Result<Revision> written =
        co_await metadata_.compare_and_swap(kStoreIdKey, entry.revision, new_id);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(written);
    }
  }
}

Task<Result<std::optional<HistoryMonitor::CheckResult>>> HistoryMonitor::compare_version(
    StoreVersion version, bool may_renew_token) {
  const std::string revision_file = kRevisionFilePrefix + format_id(version.store_id);
  const Revision saved_revision = parse_counter(files_.read_file(revision_file));
  if (version.revision < saved_revision) {
    spdlog::warn("etcd was rolled back from revision {} to revision {}", saved_revision,
                 version.revision);
    co_return std::nullopt;
  }
  const Result<KeyValue> token = co_await metadata_.get(token_key_);
  FIRN_CO_RETURN_IF_ERROR(token);
  const std::string token_file = kTokenFilePrefix + format_id(version.store_id);
  const std::string saved_token = files_.read_file(token_file);
  if (lacks_token(token->value.value_or(""), saved_token)) {
    spdlog::warn("etcd was rolled back: {} is '{}', and this server has written '{}'", token_key_,
                 token->value.value_or(""), saved_token);
    co_return std::nullopt;
  }
  CheckResult result{version};
  if (may_renew_token && (runtime_.get_time() >= renewal_time_ ||
                          token->value.value_or("") != saved_token || saved_token.empty())) {
    result.saved = co_await renew_token(*token, token_file);
  }
  if (version.revision > saved_revision) {
    const Result<void> written = files_.write_file(revision_file, std::to_string(version.revision));
    result.saved = written ? result.saved : written;
  }
  co_return result;
}

Task<Result<void>> HistoryMonitor::renew_token(KeyValue entry, std::string file_name) {
  const std::optional<std::string> token = generate_next_token(runtime_, entry.value.value_or(""));
  // Before the write, so that a request during it causes another renewal.
  renewal_time_ = runtime_.get_time() + kIdleRenewalInterval;
  const auto written = co_await metadata_.compare_and_swap(token_key_, entry.revision, token);
  if (!written) {
    renewal_time_ = TimePoint::min();
    co_return forward_error(written);
  }
  co_return files_.write_file(file_name, *token);
}

}  // namespace firn
