#include "agent/initial_quota.h"

#include "metadata/provisioning_records.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

constexpr Duration kControllerTimeout = 3s;

}  // namespace

Task<> end_initial_charge_limit(VolumeEnvironment environment, std::string project_name,
                                Volume& volume) {
  const TimePoint deadline = environment.runtime.get_time() + kControllerTimeout;
  const auto project =
      co_await run_with_timeout(environment.runtime, kControllerTimeout,
                                find_record<ProjectRecord>(environment.metadata, project_name));
  // A guest does not depend on the metadata store.
  const uint64_t quota_bytes = project && *project ? (*project)->quota_bytes : 0;
  if (quota_bytes != 0) {
    co_await environment.runtime.sleep_until(deadline);
  }
  if (volume.limit_charge(std::nullopt).charged_bytes_max == kInitialChargeLimit) {
    volume.limit_charge(quota_bytes != 0 ? quota_bytes : kUnlimitedCharge);
  }
}

}  // namespace firn
