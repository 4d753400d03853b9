#include "agent/request_gate.h"

#include <algorithm>

namespace firn {
namespace {

// journal/neighbours.md has the measurements behind these.
constexpr Duration kTimeSlice = 20us;
constexpr Duration kRequestTime = 2us;
constexpr uint64_t kBytesPerNanosecond = 4;
// How long volumes take turns after the last request of a second one.
constexpr Duration kContentionDuration = 1s;
// A volume that has started nothing for this long begins a new turn.
constexpr Duration kIdleDuration = 500us;
// A slice per iteration would throttle a light load when a neighbour makes the iterations long. So
// a volume also earns this fraction of the elapsed time, and may accumulate kCreditMax.
constexpr int kCreditDivisor = 16;
constexpr Duration kCreditMax = 100us;

}  // namespace

void RequestGate::set_limits(const RateLimits& limits) {
  limiter_.set_limits(limits, clock_.get_time());
  limits_changed_.notify_all();
}

Duration RequestGate::get_limit_delay(Cost cost, TimePoint now) const {
  return cost && limiter_.is_limited() ? limiter_.get_delay(now) : 0ns;
}

bool RequestGate::try_charge(Cost cost) {
  const TimePoint now = clock_.get_time();
  if (const RequestGate* previous = std::exchange(thread_.last_gate, this);
      previous != nullptr && previous != this) {
    thread_.contention_end_time = now + kContentionDuration;
  }
  if (now >= thread_.contention_end_time || now - last_start_time_ > used_time_ + kIdleDuration) {
    used_time_ = std::min(used_time_, 0ns);
  }
  const Duration credit = (now - std::exchange(last_credit_time_, now)) / kCreditDivisor;
  used_time_ = std::max(used_time_ - credit, -kCreditMax);
  if (used_time_ >= kTimeSlice || get_limit_delay(cost, now) > 0ns) {
    return false;
  }
  if (cost && limiter_.is_limited()) {
    limiter_.charge_request(*cost, now);
  }
  used_time_ += kRequestTime + Duration(cost.value_or(0) / kBytesPerNanosecond);
  last_start_time_ = now;
  return true;
}

Task<> RequestGate::admit(Cost cost) {
  while (!try_charge(cost)) {
    const TimePoint now = clock_.get_time();
    if (const Duration delay = get_limit_delay(cost, now); delay > 0ns) {
      co_await clock_.wait_for(limits_changed_, delay);
      throttled_time_ += clock_.get_time() - now;
    } else {
      co_await clock_.yield();
    }
    used_time_ -= std::clamp(used_time_, 0ns, kTimeSlice);
  }
}

}  // namespace firn
