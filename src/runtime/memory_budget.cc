#include "runtime/memory_budget.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

namespace firn {

MemoryBudget::Account::Account(MemoryBudget& budget) : budget_(budget) {
  const std::scoped_lock lock(budget.mutex_);
  consumer_ = budget.consumers_.emplace(budget.consumers_.end());
}

MemoryBudget::Account::~Account() {
  update(0, 0);
  const std::scoped_lock lock(budget_.mutex_);
  budget_.consumers_.erase(consumer_);
}

uint64_t MemoryBudget::Account::update(uint64_t used_bytes, uint64_t demand_bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.demand_bytes_ += demand_bytes - consumer_->demand_bytes;
  consumer_->demand_bytes = demand_bytes;
  budget_.held_bytes_ -= consumer_->held_bytes;
  const uint64_t free_bytes =
      budget_.limit_bytes_ - std::min(budget_.limit_bytes_, budget_.held_bytes_);
  // What it already uses within its share stays, so that only the consumers above theirs shrink.
  const uint64_t allowance =
      std::min({demand_bytes, budget_.compute_fair_share(), std::max(free_bytes, used_bytes)});
  consumer_->held_bytes = std::max(used_bytes, allowance);
  budget_.held_bytes_ += consumer_->held_bytes;
  return allowance;
}

MemoryBudget::Overdraft::Overdraft(std::shared_ptr<MemoryBudget> budget, OverdraftKind kind,
                                   uint64_t bytes)
    : budget_(std::move(budget)), claims_(budget_->overdraft_claims_.at(std::to_underlying(kind))) {
  const std::scoped_lock lock(budget_->mutex_);
  claim_ = claims_.insert(claims_.end(), {std::min(bytes, kOverdraftBytes)});
}

MemoryBudget::Overdraft::~Overdraft() {
  const std::scoped_lock lock(budget_->mutex_);
  claims_.erase(claim_);
}

bool MemoryBudget::Overdraft::try_cover(uint64_t bytes, TimePoint now) {
  const std::scoped_lock lock(budget_->mutex_);
  const bool grows = std::min(bytes, kOverdraftBytes) > claim_->bytes;
  if (!grows && claim_->grant_time != TimePoint::max()) {
    return true;
  }
  bytes = std::clamp(bytes, claim_->bytes, kOverdraftBytes);
  if (!has_room(bytes, /*is_last=*/grows, now)) {
    return false;
  }
  *claim_ = {bytes, now};
  return true;
}

bool MemoryBudget::Overdraft::try_continue(uint64_t received_bytes, bool is_complete,
                                           TimePoint now) {
  const std::scoped_lock lock(budget_->mutex_);
  claim_->received_bytes = received_bytes;
  if (claim_->state == ClaimState::Suspended) {
    claim_->state = ClaimState::Resuming;
    claims_.splice(claims_.end(), claims_, claim_);
  }
  if (claim_->state == ClaimState::Resuming) {
    if (!has_room(claim_->bytes, /*is_last=*/false, now)) {
      return false;
    }
    claim_->state = ClaimState::Normal;
    claim_->grant_time = now;
  }
  claim_->progress_time = is_complete ? TimePoint::max() : now;
  return true;
}

bool MemoryBudget::Overdraft::has_room(uint64_t bytes, bool is_last, TimePoint now) {
  constexpr Duration kStallTime = 100ms;
  constexpr uint64_t kSizeClassFactor = 4;
  const bool has_stall =
      std::any_of(claims_.begin(), is_last ? claims_.end() : claim_,
                  [&](const Claim& other) { return other.grant_time <= now - kStallTime; });
  uint64_t total_bytes = bytes;
  uint64_t suspended_bytes = 0;
  bool is_earlier = true;
  for (Claim& other : claims_) {
    if (&other == &*claim_) {
      is_earlier = is_last;
      continue;
    }
    if (other.progress_time <= now - kStallTime) {
      other.progress_time = TimePoint::max();
      other.state = ClaimState::Suspended;
    }
    if (other.grant_time <= now - kClaimLifetime ||
        (has_stall && other.bytes > kSizeClassFactor * bytes)) {
      continue;
    }
    if (is_earlier && other.state != ClaimState::Suspended) {
      total_bytes += other.bytes;
    } else if (other.state != ClaimState::Normal) {
      suspended_bytes += other.received_bytes;
    }
  }
  return total_bytes + std::max(suspended_bytes, kSuspendedBytesMax) <=
         kOverdraftBytes + kSuspendedBytesMax;
}

bool MemoryBudget::Overdraft::is_contended() const {
  const std::scoped_lock lock(budget_->mutex_);
  return std::transform_reduce(claims_.begin(), claims_.end(), uint64_t{0}, std::plus{},
                               std::mem_fn(&Claim::bytes)) > kOverdraftBytes;
}

std::shared_ptr<MemoryBudget> MemoryBudget::create_unlimited() {
  return std::make_shared<MemoryBudget>(std::numeric_limits<int64_t>::max());
}

uint64_t MemoryBudget::compute_fair_share() const {
  if (demand_bytes_ <= limit_bytes_) {
    return limit_bytes_;
  }
  std::vector<uint64_t> demands(consumers_.size());
  std::ranges::transform(consumers_, demands.begin(), &Consumer::demand_bytes);
  std::ranges::sort(demands, std::greater{});
  uint64_t remaining_bytes = limit_bytes_;
  // The demands exceed the limit, so at least the largest remains.
  while (demands.back() <= remaining_bytes / demands.size()) {
    remaining_bytes -= demands.back();
    demands.pop_back();
  }
  return remaining_bytes / demands.size();
}

}  // namespace firn
