#include "controller/read_error_drainer.h"

#include <algorithm>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 5s;

}  // namespace

ReadErrorDrainer::ReadErrorDrainer(ClusterContext& context, const DiskMonitor& monitor)
    : context_(context), monitor_(monitor) {
  tasks_.spawn(run_checks());
}

Task<> ReadErrorDrainer::run_checks() {
  while (true) {
    co_await context_.runtime.sleep_for(kCheckInterval);
    if (std::vector<DiskId> disk_ids = list_candidates(); !disk_ids.empty()) {
      const Result<void> result = co_await drain_one_disk(std::move(disk_ids));
      if (!result) {
        spdlog::warn("cannot drain a disk with read errors: {}", result.error().message);
      }
      // The check probes the whole cluster.
      co_await context_.runtime.sleep_for(context_.options.retry_delay_max);
    }
  }
}

std::vector<DiskId> ReadErrorDrainer::list_candidates() {
  std::vector<DiskId> disk_ids;
  for (const auto& [key, record] : context_.disks.get_records()) {
    const DiskStatus* status = monitor_.find_status(record.id);
    if (status == nullptr || !status->failure.empty() ||
        status->recent_read_fault_count < kDrainedReadFaultCountMin) {
      continue;
    }
    if (record.draining) {
      drained_ids_.insert(record.id);
    } else if (!drained_ids_.contains(record.id) && !record.is_exempt) {
      disk_ids.push_back(record.id);
    }
  }
  std::ranges::stable_sort(disk_ids, std::greater{}, [this](DiskId disk_id) {
    return monitor_.find_status(disk_id)->recent_read_fault_count;
  });
  return disk_ids;
}

Task<Result<void>> ReadErrorDrainer::drain_one_disk(std::vector<DiskId> disk_ids) {
  const auto cluster =
      co_await get_cluster_health(context_.runtime, context_.metadata, context_.rpc);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  for (const DiskId disk_id : disk_ids) {
    if (const Result<void> permitted = check_automatic_drain(*cluster, disk_id); !permitted) {
      if (refused_ids_.insert(disk_id).second) {
        spdlog::warn("disk {} keeps failing reads, but is not drained while {}",
                     context_.describe_disk(disk_id), permitted.error().message);
      }
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(co_await set_disk_draining(context_.metadata, disk_id, true));
    drained_ids_.insert(disk_id);
    spdlog::warn("disk {} keeps failing reads and is drained; replace it",
                 context_.describe_disk(disk_id));
    break;
  }
  co_return {};
}

}  // namespace firn
