#include "volume/columns/space_reserver.h"

#include "base/backoff.h"

namespace firn {
namespace {

constexpr Duration kRetryDelayMin = 2ms;
constexpr Duration kRetryDelayMax = 500ms;
constexpr Duration kRequestTimeout = 2s;
// Half of the time for which a disk keeps an unused reservation.
constexpr Duration kOverwriteReservationAgeMax = 1s;

}  // namespace

void SpaceReserver::request_reservation(SpaceUse use, uint64_t size_bytes) {
  State& state = get_state(use);
  if (!std::exchange(state.is_requesting, true)) {
    tasks_.spawn(reserve_space(use, std::max(size_bytes, state.declared_bytes), 0));
  }
}

bool SpaceReserver::reserve_write(uint64_t size_bytes, uint64_t growth_bytes) {
  State& state = get_state(SpaceUse::Data);
  if (state.reserved_bytes >= size_bytes && state.growth_bytes >= growth_bytes &&
      runtime_.get_time() < state.reservation_time + kOverwriteReservationAgeMax) {
    return true;
  }
  if (!std::exchange(state.is_requesting, true)) {
    tasks_.spawn(reserve_space(SpaceUse::Data, size_bytes, growth_bytes));
  }
  return false;
}

void SpaceReserver::end_job(SpaceUse use, uint64_t size_bytes) {
  State& state = get_state(use);
  state.declared_bytes -= size_bytes;
  if (state.declared_bytes == 0 && state.column_index && !state.is_requesting) {
    state.is_requesting = true;
    tasks_.spawn(release_space(use));
  }
}

// Tries each column once. The random delay keeps two volumes from refusing each other in turn.
Task<> SpaceReserver::reserve_space(SpaceUse use, uint64_t size_bytes, uint64_t growth_bytes) {
  State& state = get_state(use);
  const uint32_t first_index = state.column_index.value_or(next_column_index_++);
  bool is_reserved = false;
  for (uint32_t step = 0; step < columns_.size() && !is_reserved; ++step) {
    const uint32_t index = (first_index + step) % columns_.size();
    const std::optional<uint32_t> unit_bytes = columns_.get_reservation_unit_bytes(index);
    if (!unit_bytes || columns_.get_grade(index, runtime_.get_time()) == ColumnGrade::Unusable) {
      continue;
    }
    const uint64_t rounded_bytes = divide_rounding_up(size_bytes, *unit_bytes) * *unit_bytes;
    const SpaceRequest request{
        use, static_cast<uint32_t>(std::min<uint64_t>(rounded_bytes, SpaceGrant::kBytesMax)),
        static_cast<uint32_t>(growth_bytes)};
    is_reserved = co_await send_request(index, request);
    state.column_index = is_reserved ? std::optional(index) : std::nullopt;
    if (!is_reserved) {
      const SpaceRequest release{use, 0};
      co_await send_request(index, release);
    }
  }
  state.reserved_bytes = is_reserved ? size_bytes : 0;
  state.growth_bytes = growth_bytes;
  state.reservation_time = runtime_.get_time();
  state.retry_delay = is_reserved
                          ? kRetryDelayMin
                          : increase_backoff(state.retry_delay, kRetryDelayMin, kRetryDelayMax);
  const auto jitter = Duration(runtime_.generate_random() % state.retry_delay.count());
  co_await runtime_.sleep_for((state.retry_delay + jitter) / 2);
  state.is_requesting = false;
}

Task<> SpaceReserver::release_space(SpaceUse use) {
  State& state = get_state(use);
  const uint32_t column_index = *std::exchange(state.column_index, std::nullopt);
  const SpaceRequest release{use, 0};
  co_await send_request(column_index, release);
  state.is_requesting = false;
}

Task<bool> SpaceReserver::send_request(uint32_t column_index, SpaceRequest space_request) {
  const HeartbeatRequest request{.space_request = space_request};
  const auto check_reply = [](const ReplicaReply& reply) -> Result<void> {
    if (reply.status.has_refused_reservation) {
      return make_error(ErrorCode::NoSpace, "a member has refused the reservation");
    }
    return {};
  };
  Task<Result<void>> call = columns_.call_write_set(column_index, request, {}, check_reply);
  const Result<void> result = co_await run_with_timeout(runtime_, kRequestTimeout, std::move(call));
  co_return result.has_value();
}

}  // namespace firn
