#include "volume/cleaning/space_policy.h"

#include <algorithm>
#include <cmath>

namespace firn {
namespace {

// Garbage per live byte and per free fraction of the disks. An idle volume has 1.
constexpr double kBusyWeight = 32;
// With the whole weight, a volume keeps this much garbage per live byte even while new data waits.
// With less, each overwrite would copy over ten times its size.
constexpr double kBusyRatioMin = 0.06;
// A volume has the whole weight if it writes its live bytes within this time.
constexpr Duration kBusyTurnoverTime = 1000s;
// A victim is a large part of a small volume, and its neighbours may be alike. Their allowances
// must leave space for the victims of all, so the weight is at most the number of live slots, or
// this,
constexpr double kSmallVolumeWeight = 8;
// unless the allowance is below this fraction of the free space (journal/small-volume-cleaning.md).
constexpr double kSmallAllowanceDivisor = 32;
// Reclaiming takes several requests in series, which queue behind the undurable writes.
constexpr Duration kReclaimTimeMin = 100ms;
constexpr int kReclaimRequestCount = 4;
// The cleaner runs at full speed from this multiple of the headroom at which writes slow down.
constexpr double kHeadroomMargin = 1.25;
// A column may hold this multiple of the garbage that its own disks allow, which leaves the choice
// of victims to their cost.
constexpr double kColumnLimitFactor = 2;
// A column above this garbage per live byte has an extent that is worth emptying.
constexpr double kColumnRatioLimitMin = 0.055;

}  // namespace

uint64_t get_movable_garbage_bytes(SpaceView store) {
  const uint64_t cleanable_bytes = store.extents.get_cleanable_bytes();
  return cleanable_bytes - std::min(cleanable_bytes, store.get_movable_live_bytes());
}

uint64_t get_retained_garbage_bytes(SpaceView store) {
  const ExtentTable::RetainedSpace& space = store.extents.get_retained_space();
  return space.occupied_bytes - space.referenced_bytes;
}

double get_mean_free_fraction(const ColumnSet& columns) {
  double fraction_sum = 0;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    fraction_sum += columns.get_free_fraction(index);
  }
  return fraction_sum / columns.size();
}

Duration estimate_reclaim_time(LogView log, TimePoint now) {
  return kReclaimTimeMin + (kReclaimRequestCount * log.get_durability_lag(now));
}

SpacePolicy::SpacePolicy(SpaceView store, LogView log)
    : store_(store),
      live_bytes_(store.get_movable_live_bytes() +
                  store.extents.get_retained_space().referenced_bytes),
      is_idle_(log.is_idle()),
      ratio_max_(store.environment.options.idle_space_ratio - 1) {
  const VolumeOptions& options = store.environment.options;
  const TimePoint now = store.environment.runtime.get_time();
  const ColumnSet::SpaceOffer& offer = store.columns.get_space_offer();
  if (!is_idle_) {
    const auto live_bytes = static_cast<double>(std::max<uint64_t>(live_bytes_, 1));
    ratio_max_ = std::max(options.busy_space_ratio - 1,
                          static_cast<double>(options.space_slack_bytes) / live_bytes);
    // Cleaning costs about the write rate divided by the ratio. The sum over all volumes is least
    // if each ratio is proportional to the square root of the volume's turnover.
    const double turnover =
        std::min(log.get_mean_write_rate(now) * to_seconds(kBusyTurnoverTime) / live_bytes, 1.0);
    turnover_weight_ = 1 + ((kBusyWeight - 1) * std::sqrt(turnover));
    const double live_slot_count = live_bytes / static_cast<double>(store.extents.get_slot_bytes());
    // Below a slot per column, open extents and not data determine what a volume occupies.
    const double weight_max =
        turnover_weight_ * std::max(store.columns.size() / live_slot_count, 1.0);
    const double weight_min =
        std::min(turnover_weight_, std::max(live_slot_count, kSmallVolumeWeight));
    const double capacity_bytes =
        offer.mean_free_fraction > 0
            ? static_cast<double>(offer.free_bytes) / offer.mean_free_fraction
            : 0;
    weight_ =
        std::clamp(capacity_bytes / kSmallAllowanceDivisor / live_bytes, weight_min, weight_max);
    ratio_min_ = kBusyRatioMin * std::min((weight_max - 1) / (kBusyWeight - 1), 1.0);
  }
  // Dead extents count as free, or the allowance would rise and fall with every checkpoint.
  const double spare_bytes =
      static_cast<double>(offer.get_headroom_bytes() + store.extents.get_dead_bytes()) -
      (kHeadroomMargin * log.get_current_write_rate(now) *
       to_seconds(estimate_reclaim_time(log, now)));
  spare_share_ = std::clamp(spare_bytes / static_cast<double>(offer.free_bytes + 1), 0.0, 1.0);
}

double SpacePolicy::get_garbage_ratio(uint32_t column_index) const {
  return std::min(ratio_max_,
                  spare_share_ * std::max(weight_ * store_.columns.get_free_fraction(column_index),
                                          ratio_min_));
}

double SpacePolicy::get_nominal_ratio(uint32_t column_index) const {
  return std::min(ratio_max_, weight_ * store_.columns.get_free_fraction(column_index));
}

uint64_t SpacePolicy::get_column_excess(uint32_t column_index) const {
  const ExtentTable::CandidateSpace& space = store_.extents.get_candidate_space(column_index);
  const double ratio_limit =
      std::max(kColumnLimitFactor * weight_ * store_.columns.get_free_fraction(column_index),
               kColumnRatioLimitMin);
  // A copy takes a slot too.
  const double excess_bytes = static_cast<double>(space.garbage_bytes) -
                              (ratio_limit * static_cast<double>(space.live_bytes)) -
                              static_cast<double>(store_.extents.get_slot_bytes());
  return excess_bytes > 0 && !store_.map.has_uncounted_pages() ? static_cast<uint64_t>(excess_bytes)
                                                               : 0;
}

uint64_t SpacePolicy::sum_column_excess() const {
  uint64_t excess_bytes = 0;
  for (uint32_t index = 0; index < store_.columns.size(); ++index) {
    excess_bytes += get_column_excess(index);
  }
  return excess_bytes;
}

uint64_t SpacePolicy::get_garbage_allowance() const {
  double ratio_sum = 0;
  for (uint32_t index = 0; index < store_.columns.size(); ++index) {
    ratio_sum += get_garbage_ratio(index);
  }
  return static_cast<uint64_t>(ratio_sum / store_.columns.size() *
                               static_cast<double>(std::max<uint64_t>(live_bytes_, 1)));
}

uint64_t SpacePolicy::compute_share(uint64_t allowance_bytes, uint64_t live_bytes) const {
  if (live_bytes >= live_bytes_) {
    return allowance_bytes;
  }
  return static_cast<uint64_t>(static_cast<double>(allowance_bytes) *
                               static_cast<double>(live_bytes) / static_cast<double>(live_bytes_));
}

// The upper limit keeps the movable extents below the volume's space bound.
uint64_t SpacePolicy::get_movable_allowance() const {
  const uint64_t total_bytes = get_garbage_allowance();
  return std::clamp(total_bytes - std::min(total_bytes, get_retained_garbage_bytes(store_)),
                    compute_share(total_bytes, store_.get_movable_live_bytes()),
                    compute_share(total_bytes, store_.map.get_live_bytes()));
}

uint64_t SpacePolicy::get_retained_allowance() const {
  const uint64_t total_bytes = get_garbage_allowance();
  return total_bytes - std::min(get_movable_garbage_bytes(store_),
                                compute_share(total_bytes, store_.get_movable_live_bytes()));
}

}  // namespace firn
