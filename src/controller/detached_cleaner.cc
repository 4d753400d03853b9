#include "controller/detached_cleaner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/backoff.h"
#include "base/threshold.h"
#include "metadata/recorded_garbage.h"

namespace firn {
namespace {

constexpr Threshold kCleaningCountMax(4);
// The least rise of the fill between two measurements of a volume.
constexpr double kFillStep = 0.025;
// Probes do not state the reserve of a disk, which is at most this fraction of it.
constexpr double kReserveFractionMax = 0.25;
// From this fill on, a disk may be full, so less than get_freed_bytes_min() is freed too.
constexpr double kScarceFill = 1 - kReserveFractionMax;
constexpr double kSnapshotDueFill = 0.5;
constexpr double kUnreachableFill = std::numeric_limits<double>::infinity();
constexpr Duration kRetryDelayMax = 10min;
// The guests of a host that has rebooted get this many idle delays to attach their volumes first.
constexpr int kReplayIdleDelayCount = 3;

// The SpaceReclaimer cleans a volume that has a reclaim request.
bool is_cleanable(const VolumeRecord& record) {
  return record.lifecycle == VolumeLifecycle::Ready && !record.is_attached() &&
         !record.ended_attachments.empty() && !record.is_importing() && !record.is_retired() &&
         !record.is_outdated && record.reclaim_request_count == 0;
}

// No checkpoint shows the last trims and overwrites of such an attachment. The UsageRecorder
// requests a reclaim after any other unclean end, and for the volume of a project.
bool has_lost_attachment(const VolumeRecord& record) {
  return record.attachment && record.attachment->lost && record.project.empty();
}

bool has_stored_garbage(const VolumeRecord& record) {
  return record.stored_bytes >= record.live_bytes + get_freed_bytes_min(record);
}

double compute_garbage_share(uint64_t garbage_bytes, uint64_t live_bytes) {
  return static_cast<double>(garbage_bytes) /
         static_cast<double>(std::max<uint64_t>(live_bytes, 1));
}

// Returns a fill below which the record alone shows that the garbage is within the allowance.
double estimate_due_fill(const VolumeRecord& record, const VolumeOptions& options) {
  // The figures are those of the last clean detach, and the live bytes include inherited ones.
  if (record.lease_wait_pending || record.origin) {
    return 0;
  }
  if (!has_stored_garbage(record)) {
    // Snapshots can retain many nearly empty extents, whose slots `stored_bytes` does not show.
    if (record.snapshot_bytes != 0) {
      return kSnapshotDueFill;
    }
    return record.garbage_bytes >= get_detached_garbage_bytes_min(record) ? kScarceFill
                                                                          : kUnreachableFill;
  }
  const double share =
      compute_garbage_share(record.stored_bytes - record.live_bytes, record.live_bytes);
  return share > options.idle_space_ratio - 1 ? 0 : 1 - kReserveFractionMax - share;
}

}  // namespace

DetachedCleaner::DetachedCleaner(ClusterContext& context, const DiskMonitor& monitor,
                                 const RepairScheduler& repair, SnapshotDispatcher& dispatcher)
    : context_(context),
      monitor_(monitor),
      repair_(repair),
      dispatcher_(dispatcher),
      permits_(kCleaningCountMax.get()) {
  tasks_.spawn(run_reconciliation());
}

Task<> DetachedCleaner::run_reconciliation() {
  while (true) {
    std::vector<VolumeId> volume_ids;
    for (const auto& [name, record] : context_.volumes.get_records()) {
      if (is_cleanable(record)) {
        volume_ids.push_back(record.id);
        reconcile_volume(record);
      }
    }
    std::ranges::sort(volume_ids);
    std::erase_if(volumes_, [&](const auto& entry) {
      return entry.second.task.empty() && !std::ranges::binary_search(volume_ids, entry.first);
    });
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

void DetachedCleaner::reconcile_volume(const VolumeRecord& record) {
  const TimePoint now = context_.runtime.get_time();
  VolumeState& state = volumes_[record.id];
  if (!state.task.empty()) {
    return;
  }
  if (state.last_attachment_id != record.get_last_attachment_id()) {
    state.last_attachment_id = record.get_last_attachment_id();
    state.due_fill = estimate_due_fill(record, context_.options.volume);
    state.has_unmeasured_log = has_lost_attachment(record);
    // A guest that restarts attaches the volume again at once.
    state.due_time = now + (context_.options.volume.idle_delay *
                            (state.has_unmeasured_log ? kReplayIdleDelayCount : 1));
    state.retry_delay = {};
    state.irreducible_excess_bytes = 0;
    state.recorded_garbage_bytes = record.garbage_bytes;
  }
  // Each change of its snapshots leaves a nearly empty extent.
  state.recorded_garbage_bytes = std::min(state.recorded_garbage_bytes, record.garbage_bytes);
  if (record.garbage_bytes >= state.recorded_garbage_bytes + get_freed_bytes_min(record) / 2) {
    state.recorded_garbage_bytes = record.garbage_bytes;
    state.due_fill = 0;
    state.due_time = std::max(state.due_time, now + context_.options.volume.idle_delay);
  }
  if (now >= state.due_time && state.due_fill <= 1 && get_fill(record) >= state.due_fill) {
    state.task.spawn(run_cleaning(record, state));
  }
}

double DetachedCleaner::get_fill(const VolumeRecord& record) const {
  double fill_sum = 0;
  for (uint32_t index = 0; index < record.columns.size(); ++index) {
    double column_fill = 0;
    for (const ColumnMember& member : record.columns[index].members) {
      // A member that lacks the victims stores their live data in its reserve and frees nothing.
      // It gains only if the cleaning makes its copy much smaller.
      if (!has_stored_garbage(record) &&
          (member.state == MemberState::Joining ||
           repair_.is_catching_up({record.id, index}, member.disk_id))) {
        continue;
      }
      const DiskStatus* status = monitor_.find_status(member.disk_id);
      if (status != nullptr &&
          (status->space_state == SpaceState::Full || status->has_unmet_demand)) {
        column_fill = 1;
      } else if (status != nullptr && status->capacity_bytes > 0) {
        column_fill = std::max(column_fill, static_cast<double>(status->used_bytes) /
                                                static_cast<double>(status->capacity_bytes));
      }
    }
    fill_sum += column_fill;
  }
  return fill_sum / static_cast<double>(record.columns.size());
}

Task<> DetachedCleaner::run_cleaning(VolumeRecord record, VolumeState& state) {
  Semaphore::Permit replay_permit;
  if (state.has_unmeasured_log) {
    replay_permit = co_await replay_permits_.acquire();
  }
  const Semaphore::Permit permit = co_await permits_.acquire();
  const Result<void> cleaned = co_await clean_volume(record, state);
  if (cleaned) {
    state.retry_delay = {};
    co_return;
  }
  // These two mean that the volume has another user, or that it must not get a new writer.
  if (!has_error_code(cleaned, ErrorCode::Conflict) &&
      !has_error_code(cleaned, ErrorCode::Fenced)) {
    spdlog::warn("volume {}: cannot clean it while it is detached: {}", record.name,
                 cleaned.error().message);
  }
  state.retry_delay =
      increase_backoff(state.retry_delay, context_.options.retry_delay_max, kRetryDelayMax);
  state.due_time = context_.runtime.get_time() + state.retry_delay;
}

Task<Result<void>> DetachedCleaner::clean_volume(VolumeRecord record, VolumeState& state) {
  const uint64_t scarce_bytes_min = get_detached_garbage_bytes_min(record);
  const uint64_t freed_bytes_min =
      get_fill(record) >= kScarceFill ? scarce_bytes_min : get_freed_bytes_min(record);
  Result<GarbageReport> report = co_await measure_volume(record);
  FIRN_CO_RETURN_IF_ERROR(report);
  if (state.has_unmeasured_log ||
      report->excess_bytes >= state.irreducible_excess_bytes + freed_bytes_min) {
    spdlog::info("volume {}: cleaning while detached: live_bytes={} garbage_bytes={}", record.name,
                 report->live_bytes, report->garbage_bytes);
    const Result<void> freed = co_await dispatcher_.free_space(record);
    FIRN_CO_RETURN_IF_ERROR(freed);
    state.has_unmeasured_log = false;
    report = co_await measure_volume(record);
    FIRN_CO_RETURN_IF_ERROR(report);
    state.irreducible_excess_bytes = report->excess_bytes;
    // The fill must be that after the cleaning.
    co_await context_.runtime.sleep_for(2 * context_.options.probe_interval);
  }
  // The allowance falls below the garbage when the free fraction falls below its share.
  const double share = compute_garbage_share(report->garbage_bytes, report->live_bytes);
  const double fill = get_fill(record);
  const double fill_min = report->garbage_bytes < get_freed_bytes_min(record) ? kScarceFill : 0;
  // The disks may have become full only after `freed_bytes_min` was chosen.
  state.due_fill =
      report->garbage_bytes < scarce_bytes_min || (fill >= 1 && freed_bytes_min == scarce_bytes_min)
          ? kUnreachableFill
          : std::clamp(fill + std::max(report->free_fraction - share, kFillStep), fill_min, 1.0);
  co_return Result<void>();
}

// Replaces `record` with the current one, to which the report belongs.
Task<Result<GarbageReport>> DetachedCleaner::measure_volume(VolumeRecord& record) {
  const Result<VolumeRecord> current = co_await get_volume(context_.metadata, record.name);
  if (has_error_code(current, ErrorCode::NotFound) ||
      (current && (current->id != record.id || !is_cleanable(*current)))) {
    co_return make_error(ErrorCode::Conflict, "volume '{}' is in use or deleted", record.name);
  }
  FIRN_CO_RETURN_IF_ERROR(current);
  record = *current;
  const VolumeEnvironment environment = co_await dispatcher_.get_volume_environment();
  co_return co_await measure_garbage(environment, record);
}

}  // namespace firn
