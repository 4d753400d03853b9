#include "agent/initial_quota.h"

#include <algorithm>

#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

constexpr Duration kControllerTimeout = 3s;

// Divides what the records leave of the quota equally among the attached volumes.
Task<uint64_t> estimate_charge_limit(VolumeEnvironment environment, ProjectRecord project,
                                     Volume& volume) {
  const auto listing = co_await list_readable_records<VolumeRecord>(environment.metadata);
  if (!listing) {
    co_return project.quota_bytes;
  }
  const uint64_t own_bytes = volume.limit_charge(std::nullopt).charged_bytes;
  uint64_t charged_bytes = own_bytes;
  uint64_t attached_count = 1;
  for (const VolumeRecord& record : listing->records) {
    if (record.project == project.name && record.id != volume.get_id()) {
      charged_bytes += compute_charged_bytes(record.live_bytes, record.snapshot_bytes);
      attached_count += record.is_attached() ? 1 : 0;
    }
  }
  co_return own_bytes +
      ((project.quota_bytes - std::min(project.quota_bytes, charged_bytes)) / attached_count);
}

}  // namespace

Task<> end_initial_charge_limit(VolumeEnvironment environment, std::string project_name,
                                Volume& volume) {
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
      charged_bytes_max = co_await estimate_charge_limit(environment, **project, volume);
    }
  }
  if (has_initial_limit()) {
    volume.limit_charge(charged_bytes_max);
  }
}

}  // namespace firn
