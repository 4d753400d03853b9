#include "volume/admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kOverwriteLookupTimeout = 1s;

// Of the thread's time, until the operation is in the map (journal/work-scheduler.md).
Duration estimate_cost(const OperationPiece& operation) {
  constexpr Duration kOperationCost = 2us;
  constexpr Duration kMapPageCost = 500ns;
  constexpr uint64_t kBytesPerNanosecond = 3;
  return kOperationCost + (kMapPageCost * (operation.sector_count / kPageSectors)) +
         Duration(operation.get_payload_bytes() / kBytesPerNanosecond);
}

}  // namespace

Admission::Admission(Access store, LogWriter& log, WriteBuffer& buffer, Maintenance& maintenance,
                     VolumeMemory& memory)
    : store_(store), log_(log), buffer_(buffer), maintenance_(maintenance), memory_(memory) {}

Task<Result<TimePoint>> Admission::admit(OperationPiece operation) {
  Runtime& runtime = store_.environment.runtime;
  Waiter waiter;
  waiters_.push_back(waiter);
  const absl::Cleanup remove_waiter = [this, &waiter] {
    waiter.unlink();
    if (!waiters_.empty()) {
      waiters_.front().became_first.notify_all();
    }
  };
  while (&waiters_.front() != &waiter) {
    co_await waiter.became_first.wait();
  }
  for (Result<MapPager::PagePins> pages;;) {
    if (work_.must_wait()) {
      co_await work_.wait_for_slice();
    }
    FIRN_CO_RETURN_IF_ERROR(store_.columns.check_health());
    const TimePoint now = runtime.get_time();
    const std::optional<Obstacle> obstacle = find_obstacle(operation, now);
    if (!obstacle) {
      pacer_.add_write(operation.get_payload_bytes());
      work_.add_cost(estimate_cost(operation));
      co_return now;
    }
    waiter.wait_start_time = std::min(waiter.wait_start_time, now);
    waiter.reason = obstacle->reason;
    if (obstacle->reason == BackpressureReason::ClusterFull) {
      space_requester_.request_space(log_.estimate_required_space(operation.get_payload_bytes()),
                                     now);
    }
    if (obstacle->retry_delay == kPollInterval) {
      log_.request_send();
    }
    co_await runtime.wait_for(log_.get_durable_condition(), obstacle->retry_delay);
    // Only a resident page shows that the write is an overwrite.
    if (operation.kind == OperationKind::Write && store_.columns.is_full() &&
        !store_.map.access_range(operation.sector, operation.sector_count)) {
      pages = co_await run_with_timeout(
          runtime, kOverwriteLookupTimeout,
          store_.pager.load_range(operation.sector, operation.sector_count));
    }
  }
}

bool Admission::try_admit_flush(TimePoint now) {
  return !find_obstacle({.kind = OperationKind::Flush}, now);
}

bool Admission::has_reserved_space(const OperationPiece& operation) {
  return log_.estimate_required_space(operation.get_payload_bytes()) <=
         get_reserved_bytes(operation);
}

std::optional<BackpressureReason> Admission::get_backpressure_reason(TimePoint now) const {
  if (!waiters_.empty() && waiters_.front().reason) {
    return waiters_.front().reason;
  }
  return store_.columns.is_log_blocked(now) ? std::optional(BackpressureReason::ClusterFull)
                                            : std::nullopt;
}

Duration Admission::get_wait_time(TimePoint now) const {
  return waiters_.empty() ? 0ns : now - std::min(waiters_.front().wait_start_time, now);
}

std::optional<Admission::Obstacle> Admission::find_obstacle(const OperationPiece& operation,
                                                            TimePoint now) {
  if (const std::optional<BackpressureReason> reason = check_limits(operation, now)) {
    return Obstacle{*reason};
  }
  if (operation.kind == OperationKind::Write) {
    if (const std::optional<Obstacle> obstacle = check_pace(now)) {
      return obstacle;
    }
  }
  if (!buffer_.reserve(operation.get_payload_bytes(), store_.writer.get_payload_bytes_max())) {
    return Obstacle{BackpressureReason::BufferFull};
  }
  return std::nullopt;
}

std::optional<BackpressureReason> Admission::check_limits(const OperationPiece& operation,
                                                          TimePoint now) {
  const uint64_t payload_bytes = operation.get_payload_bytes();
  const VolumeOptions& options = store_.environment.options;
  if (paused_) {
    return BackpressureReason::Migration;
  }
  if (now >= store_.columns.get_lease_expiry()) {
    return BackpressureReason::LeaseExpired;
  }
  // The age limit has a margin for the time between this check and the client's receipt.
  if (const std::optional<TimePoint> oldest_time = log_.get_oldest_undurable_time();
      oldest_time &&
      (now - *oldest_time >= options.undurable_age_max * 19 / 20 ||
       log_.get_undurable_bytes() + payload_bytes > log_.get_undurable_bytes_max(now) ||
       buffer_.get_committed_sequence() - buffer_.get_durable_sequence() >=
           options.undurable_operations_max)) {
    return get_root_cause(BackpressureReason::UndurableLimit, now);
  }
  if (operation.kind == OperationKind::Write && !memory_.admit_write(payload_bytes, now)) {
    return get_root_cause(BackpressureReason::MemoryLimit, now);
  }
  if (maintenance_.is_tail_full()) {
    return BackpressureReason::CheckpointBacklog;
  }
  return check_space(operation, now);
}

std::optional<BackpressureReason> Admission::check_space(const OperationPiece& operation,
                                                         TimePoint now) {
  const bool is_write = operation.kind == OperationKind::Write;
  const bool is_full = store_.columns.is_full();
  if (is_write && is_full && !is_overwrite(operation)) {
    return BackpressureReason::ClusterFull;
  }
  // Up to one extent keeps the log pipelined without any grant. A write beyond the reserved space
  // waits for the whole backlog, so with a larger grant it waits here, for a part of it.
  const uint64_t reserved_bytes = get_reserved_bytes(operation);
  const uint64_t shared_bytes = is_full ? 0 : store_.columns.get_space_offer().shared_bytes;
  const uint64_t required_bytes = log_.estimate_required_space(operation.get_payload_bytes());
  const uint64_t slot_bytes = store_.extents.get_slot_bytes();
  if (required_bytes <= (is_write ? std::max(reserved_bytes, std::min(shared_bytes, slot_bytes))
                                  : reserved_bytes + slot_bytes)) {
    return std::nullopt;
  }
  if (log_.get_oldest_undurable_time()) {
    return get_root_cause(BackpressureReason::ReserveLimit, now);
  }
  if (is_write && required_bytes > reserved_bytes + shared_bytes) {
    return BackpressureReason::ClusterFull;
  }
  return std::nullopt;
}

std::optional<Admission::Obstacle> Admission::check_pace(TimePoint now) {
  const double space_limit = maintenance_.get_write_rate_limit(now);
  const double drain_limit = log_.get_write_rate_limit();
  const Duration delay = pacer_.get_delay(std::min(space_limit, drain_limit), now);
  if (delay == 0ns) {
    return std::nullopt;
  }
  return Obstacle{space_limit <= drain_limit ? BackpressureReason::CleanerBacklog
                                             : get_root_cause(BackpressureReason::LogBacklog, now),
                  std::min(delay, kPollInterval)};
}

BackpressureReason Admission::get_root_cause(BackpressureReason limit, TimePoint now) const {
  return store_.columns.is_log_blocked(now) ? BackpressureReason::ClusterFull : limit;
}

// A write that adds data would keep its part of the reserve of a full disk for good.
uint64_t Admission::get_reserved_bytes(const OperationPiece& operation) {
  const ColumnSet::SpaceOffer& offer = store_.columns.get_space_offer();
  const bool may_use_full_columns =
      offer.overwrite_reserved_bytes > offer.reserved_bytes &&
      (operation.kind != OperationKind::Write || is_overwrite(operation));
  return may_use_full_columns ? offer.overwrite_reserved_bytes : offer.reserved_bytes;
}

bool Admission::is_overwrite(const OperationPiece& operation) {
  uint64_t replaced_sector_count = 0;
  if (store_.map.access_range(operation.sector, operation.sector_count)) {
    store_.map.visit_range(operation.sector, operation.sector_count, [&](const MappedRange& range) {
      const Extent& extent = store_.extents.get(range.location.extent_index);
      replaced_sector_count += store_.extents.is_movable(extent) ? range.sector_count : 0;
    });
  }
  return replaced_sector_count == operation.sector_count;
}

}  // namespace firn
