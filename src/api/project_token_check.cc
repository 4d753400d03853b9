#include "api/project_token_check.h"

#include <spdlog/spdlog.h>

#include "client/history_confirmation.h"
#include "metadata/project_records.h"

namespace firn {
namespace {

// Bounds the connections of a busy API. A deletion and a replacement of etcd take longer.
constexpr Duration kMajorityLifetime = 500ms;

}  // namespace

Task<Result<void>> ProjectTokenCheck::check_token(ClusterClient& client, ApiToken token) {
  const Result<void> restored = co_await restore_tombstones(client);
  const auto project = co_await find_record<ProjectRecord>(*client.metadata, token.project);
  FIRN_CO_RETURN_IF_ERROR(project);
  const Result<bool> is_deleted = co_await is_project_deleted(*client.metadata, token.project_id);
  FIRN_CO_RETURN_IF_ERROR(is_deleted);
  if (!*is_deleted) {  // A tombstone needs no confirmation.
    FIRN_CO_RETURN_IF_ERROR(restored);
  }
  if (*is_deleted || !*project || (*project)->id != token.project_id) {
    co_return make_error(ErrorCode::PermissionDenied,
                         "project '{}' of token '{}' was deleted, or etcd has lost it",
                         token.project, token.name);
  }
  co_return {};
}

Task<Result<void>> ProjectTokenCheck::restore_tombstones(ClusterClient& client) {
  const HistoryQuery query = make_history_query(*client.rpc);
  HistoryQuorum quorum{.required_count = 1, .key_prefix = std::string(kProjectTombstonePrefix)};
  const TimePoint start_time = client.runtime->get_time();
  if (const std::scoped_lock lock(mutex_); start_time < majority_expiry_time_) {
    quorum.disks = confirming_disks_;
  }
  if (!quorum.disks.empty()) {
    const auto repeated =
        co_await confirm_history(*client.runtime, *client.metadata, query, quorum);
    if (repeated) {
      co_return {};
    }
  }
  auto disks = co_await list_readable_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  quorum = make_majority_quorum(std::move(disks->records));
  quorum.key_prefix = kProjectTombstonePrefix;
  const auto confirmed = co_await confirm_history(*client.runtime, *client.metadata, query, quorum);
  {
    const std::scoped_lock lock(mutex_);
    confirming_disks_ = confirmed.value_or(std::vector<DiskRecord>());
    majority_expiry_time_ = start_time + kMajorityLifetime;
  }
  if (!confirmed) {
    // The cause names servers, which a tenant must not learn.
    spdlog::warn("refusing the tokens of projects: {}", confirmed.error().message);
    co_return make_error(ErrorCode::Unavailable,
                         "too few storage servers have confirmed that etcd is current; try again");
  }
  co_return {};
}

}  // namespace firn
