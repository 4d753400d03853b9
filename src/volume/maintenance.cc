#include "volume/maintenance.h"

#include <algorithm>

namespace firn {
namespace {

// A busy volume spends at most this fraction of its writes on checkpoints.
constexpr uint64_t kCheckpointCostDivisor = 20;
// And at most this fraction of its thread's time, which each checkpoint needs per extent.
constexpr int kCheckpointTimeDivisor = 50;
// Unless the space that a checkpoint would free reaches this fraction of the headroom.
constexpr uint64_t kDeadHeadroomDivisor = 4;
// An idle volume spends this fraction, including the disks' journals (journal/checkpoint-cost.md).
constexpr uint64_t kIdleCheckpointCostDivisor = 6;
// A shorter tail is checkpointed, and thus becomes subject to scrubs, after this many idle delays
// without a write, or when the previous checkpoint is this old.
constexpr int kShortTailIdleDelayCount = 24;
constexpr Duration kCheckpointIntervalMax = 24h;
constexpr double kDemandRateDivisor = 2;
constexpr Duration kShortRetryInterval = 5ms;
constexpr Duration kRetryInterval = 100ms;
constexpr uint64_t kDeadAllowanceDivisor = 16;
constexpr uint64_t kSurplusAllowanceDivisor = 2;

// The headroom is shared, so the dead extents of many small volumes could each stay below their
// part of it and together fill the disks.
bool has_excess_dead_bytes(SpaceView store, LogView log) {
  return get_mean_free_fraction(store.columns) < kScarceFreeFraction &&
         store.extents.get_dead_bytes() >
             SpacePolicy(store, log).get_garbage_allowance() / kDeadAllowanceDivisor;
}

// Whether the cleaner can free space beyond what the volume's own overwrites need.
bool has_surplus_garbage(SpaceView store, LogView log) {
  const uint64_t allowance_bytes = SpacePolicy(store, log).get_movable_allowance();
  return get_movable_garbage_bytes(store) >
         allowance_bytes + (allowance_bytes / kSurplusAllowanceDivisor);
}

}  // namespace

Maintenance::Maintenance(CopyAccess store, const uint64_t& volume_bytes, LogWriter& log,
                         Checkpointer& checkpointer)
    : store_(store),
      volume_bytes_(volume_bytes),
      options_(store.environment.options),
      log_(log),
      checkpointer_(checkpointer),
      cleaner_(store, LogView(log)) {
  tasks_.spawn(run_checkpoints());
  tasks_.spawn(forward_cleaner_progress());
}

int64_t Maintenance::get_bound_headroom() const {
  const ExtentTable& extents = store_.extents;
  // The bound follows the volume's size and not its live bytes, so that a discard stalls no write.
  const auto target_bytes =
      static_cast<uint64_t>(options_.busy_space_ratio * static_cast<double>(volume_bytes_));
  const uint64_t margin_bytes = (target_bytes / 8) + (2 * options_.space_slack_bytes) +
                                options_.checkpoint_bytes_min +
                                (store_.columns.size() * extents.get_slot_bytes());
  const uint64_t used_bytes = extents.get_cleanable_bytes() + extents.get_dead_bytes();
  // Deleting snapshots stalls no write either.
  if (used_bytes <= target_bytes + (margin_bytes / 2)) {
    absorbed_release_bytes_ = extents.get_released_bytes();
  }
  return static_cast<int64_t>(target_bytes + margin_bytes + extents.get_released_bytes() -
                              absorbed_release_bytes_) -
         static_cast<int64_t>(used_bytes);
}

uint64_t Maintenance::get_headroom() const {
  const ExtentTable& extents = store_.extents;
  if (extents.get_extent_count() >= kExtentCountMax / 8 * 7) {
    return 0;
  }
  // Admission decides whether a write fits into the last slot.
  const uint64_t disk_bytes =
      std::max(store_.columns.get_space_offer().get_headroom_bytes(), extents.get_slot_bytes());
  const int64_t bound_bytes = get_bound_headroom();
  // The bound holds back only writes for which waiting frees space. Each checkpoint may leave a new
  // dead extent, so dead bytes alone do not promise that.
  const auto dead_bytes = static_cast<int64_t>(extents.get_dead_bytes());
  const bool is_freeing_space =
      cleaner_.is_running() ||
      (dead_bytes > 0 && (cleaner_.has_victims() || dead_bytes + bound_bytes >= 0));
  return is_freeing_space ? std::clamp<int64_t>(bound_bytes, 0, static_cast<int64_t>(disk_bytes))
                          : disk_bytes;
}

double Maintenance::get_write_rate_limit(TimePoint now) const {
  const double reclaim_seconds = to_seconds(estimate_reclaim_time(LogView(log_), now));
  // Dead extents are freed within that time. They alone admit nothing: the checkpoint may stall.
  const uint64_t headroom_bytes = get_headroom();
  const uint64_t dead_bytes = std::min(store_.extents.get_dead_bytes(), headroom_bytes);
  const double limit = static_cast<double>(headroom_bytes + dead_bytes) / reclaim_seconds;
  // The disks are full, or a write or a copy waits for their free space. That grows only if this
  // volume leaves a part of what its cleaner frees.
  if (store_.columns.get_space_offer().mean_free_fraction == 0 && cleaner_.is_running() &&
      has_surplus_garbage(store_, LogView(log_))) {
    const double rate_min = static_cast<double>(store_.extents.get_slot_bytes()) / reclaim_seconds;
    return std::min(limit, std::max(cleaner_.get_freeing_rate(now), rate_min) / kDemandRateDivisor);
  }
  return limit;
}

bool Maintenance::has_tail_reached(uint64_t divisor) const {
  const LogPosition& start = checkpointer_.get_committed_position();
  const LogPosition& end = log_.get_appended_position();
  return (end.byte_count - start.byte_count) * divisor >= options_.tail_bytes_max ||
         (end.entry_index - start.entry_index) * divisor >= options_.tail_entries_max ||
         store_.map.get_change_bytes() * divisor >= options_.map_change_bytes_max;
}

bool Maintenance::is_checkpoint_due() const {
  const uint64_t tail_bytes =
      log_.get_durable_position().byte_count - checkpointer_.get_committed_position().byte_count;
  const uint64_t dead_bytes = store_.extents.get_dead_bytes();
  // A rewrite of map pages empties an extent.
  const uint64_t freed_bytes =
      dead_bytes + (store_.map.has_rewrite_requests() ? store_.extents.get_slot_bytes() : 0);
  // A write that adds data cannot use the reserve.
  const uint64_t free_bytes = std::min(get_headroom(), store_.columns.get_space_offer().free_bytes);
  if (((tail_bytes > 0 || store_.map.get_change_bytes() > 0) && has_tail_reached(2)) ||
      (store_.map.has_rewrite_requests() && log_.is_idle()) ||
      (dead_bytes > 0 && cleaner_.is_awaiting_deletion()) ||
      freed_bytes > free_bytes / kDeadHeadroomDivisor) {
    return true;
  }
  const TimePoint now = store_.environment.runtime.get_time();
  const uint64_t cost = checkpointer_.estimate_checkpoint_bytes();
  if (!log_.is_idle()) {
    const uint64_t size_bytes_min = kCheckpointCostDivisor * cost;
    return now >= postponement_end_time_ &&
           (std::max(tail_bytes, dead_bytes) >=
                std::max(options_.checkpoint_bytes_min, size_bytes_min) ||
            (dead_bytes >= size_bytes_min && has_excess_dead_bytes(store_, LogView(log_))));
  }
  const bool is_tail_old =
      now - log_.get_last_append_time() >= kShortTailIdleDelayCount * options_.idle_delay ||
      now - checkpoint_time_ >= kCheckpointIntervalMax;
  return dead_bytes >= cost || (tail_bytes > 0 && is_tail_old) ||
         tail_bytes >= kIdleCheckpointCostDivisor * (cost + checkpointer_.estimate_journal_bytes());
}

Task<> Maintenance::run_checkpoints() {
  Runtime& runtime = store_.environment.runtime;
  while (true) {
    if (!is_checkpoint_due()) {
      co_await LogView(log_).wait_for_writes(store_.environment, store_.columns,
                                             cleaner_.get_progress_condition(),
                                             cleaner_.is_running());
      continue;
    }
    const uint64_t previous_position = checkpointer_.get_committed_position().byte_count;
    const uint64_t previous_dead_bytes = store_.extents.get_dead_bytes();
    const TimePoint start_time = runtime.get_time();
    const Duration previous_cost = checkpointer_.get_total_cost();
    co_await checkpointer_.write_checkpoint();
    checkpoint_time_ = start_time;
    postpone_checkpoints(
        start_time + (kCheckpointTimeDivisor * (checkpointer_.get_total_cost() - previous_cost)));
    progressed_.notify_all();
    // Dead extents that are still in the tail become deletable only when the log advances.
    if (checkpointer_.get_committed_position().byte_count == previous_position &&
        store_.extents.get_dead_bytes() >= previous_dead_bytes) {
      // The cleaner may only have emptied more than was deleted, while writes wait for that space.
      const uint64_t dead_bytes = store_.extents.get_dead_bytes();
      const TimePoint retry_time = runtime.get_time() + kRetryInterval;
      do {
        co_await runtime.sleep_for(kShortRetryInterval);
      } while (runtime.get_time() < retry_time && !cleaner_.is_running() && get_headroom() > 0 &&
               store_.extents.get_dead_bytes() <= dead_bytes);
    }
  }
}

// Checkpoints of a volume with few writes wait on the log's condition.
Task<> Maintenance::forward_cleaner_progress() {
  while (true) {
    co_await cleaner_.get_progress_condition().wait();
    if ((store_.extents.get_dead_bytes() > 0 || store_.map.has_rewrite_requests()) &&
        cleaner_.has_victims()) {
      log_.get_durable_condition().notify_all();
    }
  }
}

}  // namespace firn
