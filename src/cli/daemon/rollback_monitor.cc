#include "cli/daemon/rollback_monitor.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "cli/daemon/saved_revision.h"
#include "metadata/project_records.h"
#include "rpc/transient_error.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kStartTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kIdleCheckInterval = 5s;
// Limit the requested checks, because every attach in the cluster may request one.
constexpr Duration kMeanCheckIntervalMin = 1s;
constexpr int kCheckBurstCount = 32;
constexpr int kStoreIdRandomBitCount = 20;

}  // namespace

RollbackMonitor::RollbackMonitor(Runtime& runtime, MetadataStore& metadata, std::string path_prefix)
    : runtime_(runtime),
      metadata_(metadata),
      path_prefix_(std::move(path_prefix)),
      saved_disks_(runtime, metadata, path_prefix_ + "disks") {
  saved_keys_.emplace_back(metadata, kProjectTombstonePrefix, path_prefix_ + "deleted-projects");
  saved_keys_.emplace_back(metadata, ProjectRecord::kPrefix, path_prefix_ + "projects");
  saved_keys_.emplace_back(metadata, DefaultsRecord::kPrefix, path_prefix_ + "defaults");
}

Task<> RollbackMonitor::start_monitoring() {
  const std::string probed_key(DefaultsRecord::kPrefix);
  const auto probed = co_await run_with_timeout(runtime_, kStartTimeout, metadata_.get(probed_key));
  if (probed) {
    co_await check_revision();
  }
  tasks_.spawn(run_revision_checks());
  for (SavedKeys& keys : saved_keys_) {
    if (probed) {
      co_await keys.compare_with_store();
    }
    tasks_.spawn(follow_keys(keys));
  }
  if (probed) {
    co_await saved_disks_.compare_with_store();
  }
  tasks_.spawn(follow_keys(saved_disks_));
}

void RollbackMonitor::request_revision_check() {
  is_check_requested_ = true;
  check_requested_.notify_all();
}

Task<Result<void>> RollbackMonitor::check_revision() {
  const auto unix_ms = static_cast<uint64_t>(absl::ToUnixMillis(absl::Now()));
  const uint64_t unused_store_id = (unix_ms << kStoreIdRandomBitCount) |
                                   (runtime_.generate_random() >> (64 - kStoreIdRandomBitCount));
  return check_and_save_revision(metadata_, path_prefix_ + "revision-", unused_store_id);
}

Task<> RollbackMonitor::run_revision_checks() {
  constexpr Duration kBurstDuration = kCheckBurstCount * kMeanCheckIntervalMin;
  TimePoint permitted_time = runtime_.get_time() - kBurstDuration;
  for (bool has_failed = false;;) {
    if (!is_check_requested_) {
      co_await runtime_.wait_for(check_requested_, kIdleCheckInterval);
    }
    is_check_requested_ = false;
    const Result<void> checked = co_await check_revision();
    if (!std::exchange(has_failed, !checked) && !checked) {
      spdlog::warn("cannot check etcd for a rollback: {}", checked.error().message);
    }
    is_check_requested_ |= has_error_code(checked, ErrorCode::Unavailable);
    const TimePoint now = runtime_.get_time();
    permitted_time = std::max(permitted_time, now - kBurstDuration) + kMeanCheckIntervalMin;
    co_await runtime_.sleep_for(std::max<Duration>(permitted_time - now, 0s));
  }
}

template <typename Saved>
Task<> RollbackMonitor::follow_keys(Saved& keys) {
  while (true) {
    const Result<void> followed = co_await keys.follow_changes();
    if (!followed) {
      // A replacement of etcd ends the watch.
      request_revision_check();
      co_await runtime_.sleep_for(is_transient(followed.error()) ? kRetryDelay
                                                                 : kMeanCheckIntervalMin);
    }
  }
}

}  // namespace firn
