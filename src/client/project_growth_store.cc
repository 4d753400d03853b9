#include "client/project_growth_store.h"

#include <spdlog/spdlog.h>

#include "client/history_confirmation.h"
#include "metadata/record_store.h"

namespace firn {

Task<Result<KeyValue>> ProjectGrowthStore::get(std::string key) {
  const Result<KeyValue> entry = co_await base_.get(key);
  if (!entry || !key.starts_with(ProjectRecord::kPrefix)) {
    co_return entry;
  }
  const auto project = decode_optional_record<ProjectRecord>(*entry);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project || (*project)->quota_bytes == 0) {
    co_return entry;
  }
  auto disks = co_await list_readable_records<DiskRecord>(base_);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const HistoryQuorum quorum = make_majority_quorum(std::move(disks->records));
  const HistoryQuery query = make_history_query(rpc_);
  const auto confirmed = co_await confirm_history(clock_, base_, query, quorum);
  if (!confirmed) {
    // The cause names servers, which a tenant must not learn.
    spdlog::warn("refusing the growth of project {}: {}", (*project)->name,
                 confirmed.error().message);
    co_return make_error(
        ErrorCode::Unavailable,
        "the charge of project '{}' is unknown, because too few storage servers have "
        "confirmed that etcd is current; try again",
        (*project)->name);
  }
  co_return entry;
}

}  // namespace firn
