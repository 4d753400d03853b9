#include "volume/cleaning/slow_writer_limits.h"

#include <algorithm>

#include "volume/cleaning/compactor.h"

namespace firn {
namespace {

// The victims of a batch occupy about this fraction of the volume's space at most.
constexpr uint64_t kSlowBatchSizeDivisor = 16;
// Victims in progress and dead extents may hold one batch, or the writes of this time.
constexpr Duration kPendingWriteTime = 1s;
// Each checkpoint may leave a dead extent of map pages.
constexpr uint64_t kPendingUnitCountMin = 2;
// The checkpoint may depend on a log entry that waits for the space of further victims.
constexpr Duration kDeletionTimeout = 5s;
// On full disks, the limits end after this time without a write.
constexpr Duration kStalledWriteTime = 1s;
// With an excess above this multiple of the allowance, a write or a copy is about to wait.
constexpr int64_t kShortageExcessFactor = 3;
// The excess is then freed in this multiple of the time that reclaiming one victim takes, which
// grows with the number of volumes that clean.
constexpr int kShortageReclaimTimeFactor = 32;
// A column is fuller than the others if the mean free fraction is above this multiple of its own.
constexpr double kFullerColumnFactor = 1.5;

}  // namespace

void SlowWriterLimits::update_state(uint64_t victim_bytes, uint64_t batch_bytes) {
  const ExtentTable& extents = store_.extents;
  const TimePoint now = store_.environment.runtime.get_time();
  const double write_rate = log_.get_current_write_rate(now);
  // Such a volume has no writes that would pace its cleaner, and the next one may wait for it.
  const bool is_stalled =
      store_.columns.is_full() && (store_.columns.is_log_blocked(now) ||
                                   log_.get_last_append_time() <= now - kStalledWriteTime);
  is_active_ =
      !is_stalled && !log_.is_idle() &&
      write_rate < kFastWriterSlotRateMin * static_cast<double>(extents.get_slot_bytes()) &&
      get_mean_free_fraction(store_.columns) < kScarceFreeFraction;
  is_awaiting_deletion_ = false;
  if (!is_active_ || !batch_start_time_) {
    batch_start_time_.reset();
    return;
  }
  const Duration elapsed = now - *batch_start_time_;
  const uint64_t pending_bytes_max =
      std::max({std::min(batch_bytes, get_batch_bytes_max()),
                kPendingUnitCountMin * extents.get_unit_bytes(),
                static_cast<uint64_t>(write_rate * to_seconds(kPendingWriteTime))});
  is_awaiting_deletion_ =
      victim_bytes + extents.get_dead_bytes() > pending_bytes_max && elapsed < kDeletionTimeout;
  const Duration victim_time = elapsed / victim_count_;
  if (is_awaiting_deletion_) {
    victim_reclaim_time_ = std::max(victim_reclaim_time_, victim_time);
  } else {
    victim_reclaim_time_ = victim_time;
    batch_start_time_.reset();
  }
}

void SlowWriterLimits::record_batch_start(size_t victim_count) {
  batch_start_time_ = store_.environment.runtime.get_time();
  victim_count_ = static_cast<int64_t>(victim_count);
}

uint64_t SlowWriterLimits::get_batch_bytes_max() const {
  const uint64_t bytes_max = std::max(store_.extents.get_cleanable_bytes() / kSlowBatchSizeDivisor,
                                      store_.extents.get_unit_bytes());
  return is_active_ ? bytes_max : UINT64_MAX;
}

// Volume ids are random.
uint64_t SlowWriterLimits::get_start_offset_bytes(uint64_t batch_bytes) const {
  const auto phase = static_cast<uint16_t>(store_.columns.get_column_id(0).volume_id);
  return (std::min(batch_bytes, get_movable_garbage_bytes(store_)) * phase) >> 16;
}

// The weight amplifies each change of the free space, including that which copies in progress
// cause.
Duration SlowWriterLimits::get_excess_time(int64_t excess_bytes, int64_t allowance_bytes) const {
  if (store_.columns.is_full()) {
    return kExcessTime;
  }
  if (excess_bytes > kShortageExcessFactor * allowance_bytes ||
      get_mean_free_fraction(store_.columns) == 0) {
    return std::max(kExcessTime, kShortageReclaimTimeFactor * victim_reclaim_time_);
  }
  return std::chrono::duration_cast<Duration>(SpacePolicy(store_, log_).get_turnover_weight() *
                                              kExcessTime);
}

bool SlowWriterLimits::allows_unpaced_victims(uint32_t column_index) const {
  return !is_active_ || kFullerColumnFactor * store_.columns.get_free_fraction(column_index) <
                            get_mean_free_fraction(store_.columns);
}

}  // namespace firn
