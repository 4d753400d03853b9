// How much garbage a volume may keep. Spare space belongs to the cluster: each disk states its free
// fraction in every reply, and a volume may keep garbage in proportion to it. The factor grows with
// the rate at which the volume is overwritten. So disks never fill with garbage, busy volumes get
// most of the spare space, and no allocator is needed (journal/space-policy.md).
#pragma once

#include "volume/log/log_view.h"
#include "volume/store/store_access.h"

namespace firn {

// Neither includes dead extents.
uint64_t get_movable_garbage_bytes(SpaceView store);
uint64_t get_retained_garbage_bytes(SpaceView store);

// Unlike SpaceOffer::mean_free_fraction, covers the columns that a queue has made unresponsive.
double get_mean_free_fraction(const ColumnSet& columns);

// The time from the start of a copy until the disks have freed its victim. Writes are paced to use
// the headroom no faster than this.
Duration estimate_reclaim_time(LogView log, TimePoint now);

// The policy as it applies to one volume at the time of construction.
class SpacePolicy {
 public:
  SpacePolicy(SpaceView store, LogView log);

  bool is_idle() const { return is_idle_; }
  // The garbage per live byte and per free fraction, before the adjustments for a small volume.
  double get_turnover_weight() const { return turnover_weight_; }
  // The garbage per live byte that the column contributes to the allowance.
  double get_garbage_ratio(uint32_t column_index) const;
  // The same, if the volume's writes needed no headroom. Inversely proportional to the price.
  double get_nominal_ratio(uint32_t column_index) const;
  // The movable garbage above the column's own limit, whatever the other columns leave unused.
  uint64_t get_column_excess(uint32_t column_index) const;
  uint64_t sum_column_excess() const;
  // The data in the volume's own extents that its map or a snapshot refers to.
  uint64_t get_live_bytes() const { return live_bytes_; }
  // Over all columns, for retained and movable extents together.
  uint64_t get_garbage_allowance() const;
  // The parts of it for the cleaner and for the sweeper. Each has a share in proportion to its live
  // bytes, and may use what the other leaves.
  uint64_t get_movable_allowance() const;
  uint64_t get_retained_allowance() const;

 private:
  uint64_t compute_share(uint64_t allowance_bytes, uint64_t live_bytes) const;

  SpaceView store_;
  uint64_t live_bytes_;
  bool is_idle_;
  double weight_ = 1;  // Garbage per live byte and per free fraction.
  double turnover_weight_ = 1;
  double ratio_min_ = 0;
  double ratio_max_;
  double spare_share_ = 1;  // Of the free space, after the writes of the reclaim time.
};

}  // namespace firn
