#include "controller/growth_limiter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace firn {
namespace {

// Of the usable bytes. `writable_bytes` reaches 0 before that, at kLiveFillMax.
constexpr double kGrowthFillMax = kLiveFillMax + 0.02;
// Waiting writers resume at full speed, and would overshoot whenever cleaning removed some padding.
constexpr double kResumeFillMax = kLiveFillMax + 0.005;
// Near the limit, a change of the used bytes by this fraction calls for a new sample.
constexpr uint64_t kSampleStepDivisor = 200;
constexpr size_t kDiskConcurrency = 64;

bool exceeds_limit(uint64_t live_bytes, uint64_t usable_bytes, bool is_stopped) {
  return static_cast<double>(live_bytes) >
         (is_stopped ? kResumeFillMax : kGrowthFillMax) * static_cast<double>(usable_bytes);
}

}  // namespace

GrowthLimiter::GrowthLimiter(ClusterContext& context, const DiskMonitor& monitor,
                             GarbageMonitor& garbage)
    : context_(context), monitor_(monitor), garbage_(garbage) {
  tasks_.spawn(run_checks());
}

GrowthLimiter::Totals GrowthLimiter::sum_disk_spaces() const {
  Totals totals;
  for (const auto& [key, disk] : context_.disks.get_records()) {
    if (const DiskStatus* status = monitor_.find_status(disk.id);
        status == nullptr || !status->failure.empty()) {
      continue;
    }
    // A disk on a full file system has less usable space than data, which says nothing of others.
    const DiskSpace space = monitor_.get_space(disk.id);
    const uint64_t live_bytes_max = std::min(space.live_bytes, space.usable_bytes);
    totals.usable_bytes += space.usable_bytes;
    totals.used_bytes += space.used_bytes;
    totals.live_bytes_min +=
        std::min(live_bytes_max, garbage_.get_accounts().get_stated_live_bytes(disk.id));
    totals.live_bytes_max += live_bytes_max;
    totals.disk_ids.push_back(disk.id);
  }
  return totals;
}

Task<> GrowthLimiter::run_checks() {
  bool is_stopped = false;
  uint64_t sampled_used_bytes = 0;
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
    Totals totals = sum_disk_spaces();
    const uint64_t change_bytes = std::max(totals.used_bytes, sampled_used_bytes) -
                                  std::min(totals.used_bytes, sampled_used_bytes);
    if (exceeds_limit(totals.live_bytes_max, totals.usable_bytes, is_stopped) &&
        change_bytes > totals.usable_bytes / kSampleStepDivisor) {
      sampled_used_bytes = totals.used_bytes;
      co_await garbage_.refresh_accounts(garbage_.has_column_sizes());
      totals = sum_disk_spaces();
    }
    const bool was_stopped = std::exchange(
        is_stopped, exceeds_limit(totals.live_bytes_min, totals.usable_bytes, is_stopped));
    if (is_stopped != was_stopped) {
      spdlog::info("new data {}: live_bytes={} usable_bytes={}", is_stopped ? "stops" : "continues",
                   totals.live_bytes_min, totals.usable_bytes);
    }
    if (is_stopped || was_stopped) {
      co_await notify_disks(std::move(totals.disk_ids), is_stopped);
    }
  }
}

// A server of release 0.2.0 rejects the request, and accepts new data until it is full.
Task<> GrowthLimiter::notify_disks(std::vector<DiskId> disk_ids, bool is_stopped) {
  const std::function<Task<Result<void>>(size_t)> notify = [&](size_t index) -> Task<Result<void>> {
    const StopGrowthRequest request{disk_ids[index], is_stopped};
    co_await context_.call_disk(request.disk_id, request, 2 * context_.options.probe_interval);
    co_return Result<void>();
  };
  co_await run_in_parallel(disk_ids.size(), kDiskConcurrency, notify);
}

}  // namespace firn
