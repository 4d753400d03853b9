#include "agent/initial_quota.h"

#include <algorithm>

#include "agent/owner_client.h"
#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

constexpr Duration kControllerTimeout = 3s;
constexpr Duration kAgentTimeout = 1s;

// The record has the charge at the last clean detach, so the agent's answer takes precedence.
Task<uint64_t> query_charged_bytes(VolumeEnvironment environment, RpcClient& rpc,
                                   VolumeRecord record) {
  if (record.is_attached()) {
    OwnerClient owner(environment.metadata, rpc, record);
    const LimitChargeRequest request{record.name, record.attachment->id};
    const auto reply =
        co_await run_with_timeout(environment.runtime, kAgentTimeout, owner.call(request));
    if (reply) {
      co_return reply->fields.charged_bytes;
    }
  }
  co_return compute_charged_bytes(record.live_bytes, record.snapshot_bytes);
}

// Divides what is left of the quota equally among the attached volumes.
Task<uint64_t> estimate_charge_limit(VolumeEnvironment environment, RpcClient& rpc,
                                     ProjectRecord project, Volume& volume) {
  const auto listing = co_await list_readable_records<VolumeRecord>(environment.metadata);
  if (!listing) {
    co_return project.quota_bytes;
  }
  const uint64_t own_bytes = volume.limit_charge(std::nullopt).charged_bytes;
  uint64_t charged_bytes = own_bytes;
  uint64_t attached_count = 1;
  std::vector<const VolumeRecord*> other_records;
  for (const VolumeRecord& record : listing->records) {
    if (record.project == project.name && record.id != volume.get_id()) {
      other_records.push_back(&record);
      attached_count += record.is_attached() ? 1 : 0;
    }
  }
  const std::function<Task<Result<void>>(size_t)> add_charge =
      [&](size_t index) -> Task<Result<void>> {
    const uint64_t other_bytes =
        co_await query_charged_bytes(environment, rpc, *other_records[index]);
    charged_bytes += other_bytes;
    co_return Result<void>();
  };
  co_await run_in_parallel(other_records.size(), other_records.size(), add_charge);
  co_return own_bytes +
      ((project.quota_bytes - std::min(project.quota_bytes, charged_bytes)) / attached_count);
}

}  // namespace

Task<> end_initial_charge_limit(VolumeEnvironment environment, RpcClient& rpc,
                                std::string project_name, Volume& volume) {
  const TimePoint deadline = environment.runtime.get_time() + kControllerTimeout;
  const auto project =
      co_await run_with_timeout(environment.runtime, kControllerTimeout,
                                find_record<ProjectRecord>(environment.metadata, project_name));
  const auto has_initial_limit = [&] {
    return volume.limit_charge(std::nullopt).charged_bytes_max == kInitialChargeLimit;
  };
  // A guest does not depend on the metadata store.
  uint64_t charged_bytes_max = kUnlimitedCharge;
  if (project && *project && (*project)->quota_bytes != 0) {
    co_await environment.runtime.sleep_until(deadline);
    if (has_initial_limit()) {
      charged_bytes_max = co_await estimate_charge_limit(environment, rpc, **project, volume);
    }
  }
  if (has_initial_limit()) {
    volume.limit_charge(charged_bytes_max);
  }
}

}  // namespace firn
