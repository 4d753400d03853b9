#include "volume/cleaning/victim_selection.h"

#include <cmath>
#include <numeric>

namespace firn {
namespace {

// An extent is worth emptying if its garbage is half of what the policy allows, within these
// bounds. Below the lower one, block trailers and padding would be most of the garbage.
constexpr double kVictimGarbageShareMin = 0.025;
// No write of an idle volume depends on its cleaning, which competes with that of busy ones. This
// applies until its disks are full.
constexpr double kIdleVictimGarbageShareMin = 0.05;
constexpr double kVictimGarbageShareMax = 0.1;
constexpr Duration kCandidateCost = 40ns;
constexpr Duration kVictimCost = 300ns;

}  // namespace

// Age predicts future writes. Without them, the emptiest extents are the cheapest.
VictimQueue::VictimQueue(SpaceView store, const SpacePolicy& policy,
                         CopiedBytesFunction get_copied_bytes, WorkQueue& work)
    : store_(store),
      get_copied_bytes_(std::move(get_copied_bytes)),
      work_(work),
      garbage_share_min_(policy.is_idle() && !store.columns.is_full() ? kIdleVictimGarbageShareMin
                                                                      : kVictimGarbageShareMin),
      weighs_age_(!policy.is_idle() &&
                  store.environment.options.cleaning_policy == CleaningPolicy::CostBenefit) {
  for (uint32_t index = 0; index < store.columns.size(); ++index) {
    garbage_ratios_.push_back(std::max(policy.get_garbage_ratio(index), kVictimGarbageShareMin));
    cost_factors_.push_back(std::max(policy.get_nominal_ratio(index), kVictimGarbageShareMin));
  }
  // New data avoids a column that is fuller than the others, so its garbage grows by itself. A
  // stronger preference would only copy its nearly full extents again and again.
  const double mean_ratio =
      std::accumulate(cost_factors_.begin(), cost_factors_.end(), 0.0) / store.columns.size();
  for (double& factor : cost_factors_) {
    factor += mean_ratio / 2;
  }
}

std::optional<VictimQueue::Victim> VictimQueue::evaluate_extent(uint32_t index) const {
  const Extent& extent = store_.extents.get(index);
  if (!extent.exists || store_.extents.is_inherited(extent)) {
    return std::nullopt;
  }
  const std::optional<uint32_t> copied_bytes = get_copied_bytes_(index);
  const uint64_t occupied_bytes = store_.extents.get_occupied_bytes(extent);
  const double share_min = std::clamp(garbage_ratios_[extent.column_index] / 2, garbage_share_min_,
                                      kVictimGarbageShareMax);
  if (!copied_bytes || *copied_bytes >= (1 - share_min) * static_cast<double>(occupied_bytes)) {
    return std::nullopt;
  }
  return Victim{index, *copied_bytes, occupied_bytes - *copied_bytes};
}

// An old extent is discounted, because its garbage grows slowly. With the age itself in place of
// its square root, cold extents would be cleaned too early (journal/cleaning.md).
float VictimQueue::compute_cost(const Victim& victim) const {
  const Extent& extent = store_.extents.get(victim.index);
  const double cost = static_cast<double>(victim.copied_bytes) /
                      static_cast<double>(victim.freed_bytes) * cost_factors_[extent.column_index];
  if (!weighs_age_) {
    return static_cast<float>(cost);
  }
  // In extents created since. The order of earlier generations is not recorded.
  const ExtentId horizon = store_.writer.get_allocator().get_next_extent_id();
  const uint64_t age = extent.id.generation == horizon.generation
                           ? horizon.counter - extent.id.counter
                           : horizon.counter + store_.extents.get_extent_count();
  return static_cast<float>(cost / std::sqrt(age));
}

Task<> VictimQueue::rank_extents() {
  const uint32_t count = store_.extents.get_extents().size();
  candidates_.reserve(count);
  for (uint32_t index = 0; index < count; ++index) {
    if (const std::optional<Victim> victim = evaluate_extent(index)) {
      candidates_.emplace_back(compute_cost(*victim), index);
      std::ranges::push_heap(candidates_, std::greater{});
    }
    if (work_.add_cost(kCandidateCost)) {
      co_await work_.wait_for_slice();
    }
  }
}

Task<std::optional<VictimQueue::Victim>> VictimQueue::take_victim() {
  while (!candidates_.empty()) {
    if (work_.add_cost(kVictimCost)) {
      co_await work_.wait_for_slice();
    }
    std::ranges::pop_heap(candidates_, std::greater{});
    const uint32_t index = candidates_.back().second;
    candidates_.pop_back();
    // The extent may have changed during a suspension.
    if (const std::optional<Victim> victim = evaluate_extent(index)) {
      co_return victim;
    }
  }
  co_return std::nullopt;
}

}  // namespace firn
