#include "client/credit_account.h"

#include <algorithm>

namespace firn {
namespace {

// A volume holds at most this multiple of the unused credit. So one volume can use 16/17 of it, and
// the holdings of busy volumes converge to equal amounts.
constexpr uint64_t kHeldToUnusedRatioMax = 16;

}  // namespace

void CreditAccount::set_grant(const std::optional<CreditGrant>& grant, TimePoint now) {
  grant_ = grant.value_or(CreditGrant{.bytes = UINT64_MAX});
  grant_expiry_time_ = grant ? now + CreditGrant::kLifetime : TimePoint::max();
}

uint64_t CreditAccount::get_available_bytes(uint64_t held_bytes, TimePoint now) const {
  if (now >= grant_expiry_time_) {
    return 0;
  }
  const uint64_t assumed_bytes = assumed_bytes_ / get_holder_count();
  const uint64_t limit_bytes =
      std::min(grant_.bytes, meter_.estimate_storable_bytes(assumed_bytes, now));
  const uint64_t held_bytes_max =
      kHeldToUnusedRatioMax * (limit_bytes - std::min(used_bytes_, limit_bytes));
  return (held_bytes_max - std::min(held_bytes, held_bytes_max)) / (kHeldToUnusedRatioMax + 1);
}

}  // namespace firn
