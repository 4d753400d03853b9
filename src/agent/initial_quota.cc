#include "agent/initial_quota.h"

#include <algorithm>

#include "agent/owner_client.h"
#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"
#include "metadata/reservation_records.h"

namespace firn {
namespace {

constexpr Duration kControllerTimeout = 3s;
constexpr Duration kAgentTimeout = 1s;

struct ProjectVolume {
  const VolumeRecord* record = nullptr;
  std::optional<LimitChargeRequest::Reply> reply;  // Set if its agent has answered.

  // The record has the charge at the last clean detach, so the agent's answer takes precedence.
  uint64_t get_charged_bytes() const {
    return reply ? reply->charged_bytes
                 : compute_charged_bytes(record->live_bytes, record->snapshot_bytes);
  }
};

// Without `share_bytes`, only asks for the charge. With it, lowers the limit to that much growth.
Task<Result<void>> send_limit_request(VolumeEnvironment environment, RpcClient& rpc,
                                      ProjectVolume& volume, std::optional<uint64_t> share_bytes) {
  if (!volume.record->is_attached()) {
    co_return Result<void>();
  }
  LimitChargeRequest request{volume.record->name, volume.record->attachment->id};
  if (share_bytes) {
    request.charged_bytes_max = volume.get_charged_bytes() + *share_bytes;
    // A volume without a limit may have left the project, and no controller would lift one.
    if (!volume.reply || volume.reply->charged_bytes_max == kUnlimitedCharge ||
        volume.reply->charged_bytes_max <= request.charged_bytes_max) {
      co_return Result<void>();
    }
    request.replaced_bytes_max = volume.reply->charged_bytes_max;
  }
  OwnerClient owner(environment.metadata, rpc, *volume.record);
  const auto reply =
      co_await run_with_timeout(environment.runtime, kAgentTimeout, owner.call(request));
  if (reply) {
    volume.reply = reply->fields;
  }
  co_return Result<void>();
}

// Divides what is left of the quota equally among the attached volumes, lowers the limits of the
// others accordingly, and returns the limit of `volume`.
Task<uint64_t> estimate_charge_limit(VolumeEnvironment environment, RpcClient& rpc,
                                     ProjectRecord project, Volume& volume) {
  const std::string prefix = get_reservation_prefix(project.id);
  const auto reservations = co_await list_reservations(environment.metadata, prefix);
  const auto listing = co_await list_readable_records<VolumeRecord>(environment.metadata);
  if (!listing) {
    co_return project.quota_bytes;
  }
  uint64_t attached_count = 1;
  std::vector<ProjectVolume> others;
  std::map<VolumeId, uint64_t> snapshot_bytes;
  for (const VolumeRecord& record : listing->records) {
    if (record.id == volume.get_id() && may_be_flattening(record)) {
      snapshot_bytes[record.id] = volume.limit_charge(std::nullopt).snapshot_bytes;
    }
    if (record.project == project.name && record.id != volume.get_id()) {
      others.push_back({&record});
      attached_count += record.is_attached() ? 1 : 0;
    }
  }
  std::optional<uint64_t> share_bytes;
  const std::function<Task<Result<void>>(size_t)> send = [&](size_t index) {
    return send_limit_request(environment, rpc, others[index], share_bytes);
  };
  const uint64_t own_bytes = volume.limit_charge(std::nullopt).charged_bytes;
  const auto compute_share_bytes = [&] {
    uint64_t charged_bytes = own_bytes;
    for (const ProjectVolume& other : others) {
      charged_bytes += other.get_charged_bytes();
      if (may_be_flattening(*other.record)) {
        snapshot_bytes[other.record->id] =
            other.reply ? other.reply->snapshot_bytes : other.record->snapshot_bytes;
      }
    }
    if (reservations) {
      charged_bytes += sum_unused_reservations(*reservations, project.id, snapshot_bytes,
                                               environment.runtime.get_unix_time());
    }
    return (project.quota_bytes - std::min(project.quota_bytes, charged_bytes)) / attached_count;
  };
  co_await run_in_parallel(others.size(), others.size(), send);
  share_bytes = compute_share_bytes();
  co_await run_in_parallel(others.size(), others.size(), send);
  co_return own_bytes + compute_share_bytes();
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
