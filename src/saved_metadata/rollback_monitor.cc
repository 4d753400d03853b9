#include "saved_metadata/rollback_monitor.h"

#include <algorithm>

#include "controller/volume_events.h"
#include "metadata/project_records.h"
#include "rpc/transient_error.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kStartTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kPermanentErrorRetryDelay = 1s;

}  // namespace

RollbackMonitor::RollbackMonitor(Runtime& runtime, MetadataStore& metadata,
                                 const std::string& server_name, const std::string& path_prefix)
    : runtime_(runtime),
      metadata_(metadata),
      files_(path_prefix),
      history_(runtime, metadata, files_, server_name),
      saved_disks_(runtime, metadata, path_prefix + "disks") {
  using enum SavedKeys::KeyKind;
  saved_keys_.emplace_back(metadata, kProjectTombstonePrefix, path_prefix + "deleted-projects",
                           Immutable);
  saved_keys_.emplace_back(metadata, kVolumeEventPrefix, path_prefix + "events", Immutable);
  saved_keys_.emplace_back(metadata, ProjectRecord::kPrefix, path_prefix + "projects", Mutable);
  saved_keys_.emplace_back(metadata, DefaultsRecord::kPrefix, path_prefix + "defaults", Mutable);
}

Task<> RollbackMonitor::start_monitoring() {
  const std::string probed_key(DefaultsRecord::kPrefix);
  const auto probed = co_await run_with_timeout(runtime_, kStartTimeout, metadata_.get(probed_key));
  if (probed) {
    co_await history_.check_history();
  }
  tasks_.spawn(history_.run_checks());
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

void RollbackMonitor::start_confirmation(ConfirmHistoryRequest request, ReplyHandler send_reply) {
  tasks_.spawn(answer_request(std::move(request), std::move(send_reply)));
}

Task<> RollbackMonitor::answer_request(ConfirmHistoryRequest request, ReplyHandler send_reply) {
  Result<ConfirmHistoryRequest::Reply> reply = co_await confirm_history(std::move(request));
  send_reply(std::move(reply));
}

Task<Result<ConfirmHistoryRequest::Reply>> RollbackMonitor::confirm_history(
    ConfirmHistoryRequest request) {
  Result<ConfirmHistoryRequest::Reply> reply = co_await history_.confirm_history(request);
  if (!reply || request.key_prefix.empty()) {
    co_return reply;
  }
  const auto keys = std::ranges::find(saved_keys_, request.key_prefix, &SavedKeys::get_prefix);
  if (request.key_prefix == DefaultsRecord::kPrefix) {
    FIRN_CO_RETURN_IF_ERROR(co_await keys->report_to_store());
    co_return reply;
  }
  if (keys == saved_keys_.end() || keys->get_kind() != SavedKeys::KeyKind::Immutable) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "the server saves no immutable keys with key_prefix='{}'",
                         request.key_prefix);
  }
  if (request.key_checksum && keys->has_saved_keys(*request.key_checksum)) {
    co_return reply;
  }
  FIRN_CO_RETURN_IF_ERROR(co_await keys->compare_with_store());
  reply->is_saved &= keys->is_saved();
  co_return reply;
}

template <typename Saved>
Task<> RollbackMonitor::follow_keys(Saved& keys) {
  while (true) {
    const Result<void> followed = co_await keys.follow_changes();
    if (!followed) {
      // A replacement of etcd ends the watch.
      history_.request_check();
      co_await runtime_.sleep_for(is_transient(followed.error()) ? kRetryDelay
                                                                 : kPermanentErrorRetryDelay);
    }
  }
}

}  // namespace firn
