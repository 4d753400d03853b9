#include "controller/unreliable_disk_drainer.h"

#include <algorithm>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"

namespace firn {
namespace {

constexpr int kGracePeriodsPerWindow = 3;

}  // namespace

UnreliableDiskDrainer::UnreliableDiskDrainer(ClusterContext& context, const DiskMonitor& monitor)
    : context_(context),
      monitor_(monitor),
      window_(kGracePeriodsPerWindow * context.options.lost_grace_period) {
  tasks_.spawn(run_samples());
  tasks_.spawn(run_checks());
}

Task<> UnreliableDiskDrainer::run_samples() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
    const TimePoint now = context_.runtime.get_time();
    for (const auto& [disk_id, start_time] : monitor_.list_unexplained_outages()) {
      std::deque<Outage>& outages = outages_[disk_id];
      if (outages.empty() || outages.back().start_time != start_time) {
        outages.push_back({start_time});
      }
      outages.back().end_time = std::min(now, start_time + context_.options.lost_grace_period);
    }
    for (auto& [disk_id, outages] : outages_) {
      // After a cancelled drain, the disk gets a whole new window.
      const DiskRecord* disk = context_.find_disk(disk_id);
      std::erase_if(outages, [&](const Outage& outage) {
        return disk == nullptr || disk->draining || outage.end_time <= now - window_;
      });
    }
    std::erase_if(outages_, [](const auto& entry) { return entry.second.empty(); });
  }
}

Duration UnreliableDiskDrainer::get_missing_duration(DiskId disk_id) const {
  const TimePoint window_start_time = context_.runtime.get_time() - window_;
  Duration duration{};
  if (const auto entry = outages_.find(disk_id); entry != outages_.end()) {
    for (const Outage& outage : entry->second) {
      duration += std::max(outage.end_time, window_start_time) -
                  std::max(outage.start_time, window_start_time);
    }
  }
  return duration;
}

std::map<std::string, std::set<DiskId>> UnreliableDiskDrainer::list_candidates() const {
  std::map<std::string, std::set<DiskId>> candidates;
  for (const auto& [disk_id, outages] : outages_) {
    const DiskRecord* disk = context_.find_disk(disk_id);
    if (disk != nullptr && disk->accepts_new_columns() && !disk->is_exempt &&
        monitor_.get_condition(disk_id) == DiskCondition::Healthy &&
        2 * get_missing_duration(disk_id) > window_) {
      candidates[disk->server_name].insert(disk_id);
    }
  }
  return candidates;
}

Task<> UnreliableDiskDrainer::run_checks() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
    if (auto candidates = list_candidates(); !candidates.empty()) {
      const Result<bool> has_drained = co_await drain_one_server(std::move(candidates));
      if (!has_drained) {
        spdlog::warn("cannot drain unreliable disks: {}", has_drained.error().message);
      }
      if (!has_drained.value_or(false)) {
        // The check probes the whole cluster.
        co_await context_.runtime.sleep_for(context_.options.retry_delay_max);
      }
    }
  }
}

Task<Result<bool>> UnreliableDiskDrainer::drain_one_server(
    std::map<std::string, std::set<DiskId>> candidates) {
  const auto cluster =
      co_await get_cluster_health(context_.runtime, context_.metadata, context_.rpc);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  for (const auto& [server_name, disk_ids] : candidates) {
    if (const Result<void> permitted = check_unreliable_drain(*cluster, disk_ids); !permitted) {
      spdlog::warn("{} disks of server {} keep going missing, but are not drained while {}",
                   disk_ids.size(), server_name, permitted.error().message);
      continue;
    }
    const std::string reason = fmt::format("missing for over half of {:g} s", to_seconds(window_));
    for (const DiskId disk_id : disk_ids) {
      FIRN_CO_RETURN_IF_ERROR(co_await drain_unreliable_disk(context_.metadata, disk_id, reason));
      outages_.erase(disk_id);  // A cancellation can precede the next sample.
      spdlog::warn("disk {} was {}, and is drained", context_.describe_disk(disk_id), reason);
    }
    co_return true;
  }
  co_return false;
}

}  // namespace firn
