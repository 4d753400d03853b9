#include "volume/admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace firn {
namespace {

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

Task<Result<Admission::Decision>> Admission::admit(OperationPiece& operation,
                                                   WritePayload& payload) {
  Runtime& runtime = store_.environment.runtime;
  WaitingOperation waiter(operation, payload, arrival_count_++);
  waiters_.push_back(waiter);
  const absl::Cleanup remove_waiter = [this, &waiter] {
    waiter.unlink();
    if (!waiter.is_admitted) {
      lookahead_.record_cancellation(waiter.index);
    }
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
    if (!waiter.reason) {
      convert_zero_write(operation, payload);
    }
    const TimePoint now = runtime.get_time();
    std::optional<Obstacle> obstacle = find_obstacle(waiter, now);
    const CreditOutcome credit =
        obstacle ? CreditOutcome::Denied : credit_.acquire(operation.get_payload_bytes(), now);
    if (credit == CreditOutcome::Pending) {
      obstacle = {get_root_cause(BackpressureReason::UndurableLimit, now),
                  credit_.get_retry_delay(now), !log_.has_entry_in_flight()};
    }
    if (!obstacle) {
      pacer_.add_write(operation.get_payload_bytes());
      work_.add_cost(estimate_cost(operation));
      waiter.is_admitted = true;
      admitted_index_ = waiter.index;
      co_return Decision{now, credit == CreditOutcome::Granted, space_.has_reserved_space(waiter),
                         exceeds_byte_limit(operation)};
    }
    waiter.wait_start_time = std::min(waiter.wait_start_time, now);
    waiter.reason = obstacle->reason;
    if (obstacle->reason == BackpressureReason::ClusterFull) {
      space_.request_space(operation, now);
      excluder_.exclude_member(now - waiter.wait_start_time);
    }
    if (obstacle->needs_send) {
      log_.request_send();
    }
    co_await runtime.wait_for(log_.get_durable_condition(), obstacle->retry_delay);
    // Only resident pages show what the write replaces.
    if (operation.kind == OperationKind::Write &&
        (obstacle->reason == BackpressureReason::ClusterFull || store_.columns.is_full()) &&
        !store_.map.access_range(operation.sector, operation.sector_count)) {
      pages = co_await growth_.load_pages(operation.sector, operation.sector_count);
    } else if (operation.kind == OperationKind::Write &&
               obstacle->reason == BackpressureReason::ClusterFull &&
               growth_.measure_growth(waiter) > 0) {
      growth_.load_references(operation.sector, operation.sector_count);
      co_await lookahead_.prepay_operations();
    }
  }
}

void Admission::cancel_admission() {
  credit_.release_unused();
  lookahead_.record_cancellation(admitted_index_);
}

void Admission::convert_zero_write(OperationPiece& operation, const WritePayload& payload) {
  constexpr uint64_t kExaminedBytesPerNanosecond = 10;
  if (operation.kind == OperationKind::Write &&
      payload.has_only_zero_blocks(operation.sector * kSectorBytes)) {
    operation.kind = OperationKind::Zero;
    work_.add_cost(Duration(payload.size() / kExaminedBytesPerNanosecond));
  }
}

bool Admission::try_admit_flush(TimePoint now) {
  OperationPiece flush{.kind = OperationKind::Flush};
  WritePayload payload;
  WaitingOperation waiter(flush, payload, arrival_count_);
  return !find_obstacle(waiter, now);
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

std::optional<Admission::Obstacle> Admission::find_obstacle(WaitingOperation& waiter,
                                                            TimePoint now) {
  const OperationPiece& operation = waiter.piece;
  if (const std::optional<BackpressureReason> reason = check_limits(waiter, now)) {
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

std::optional<BackpressureReason> Admission::check_limits(WaitingOperation& waiter, TimePoint now) {
  const OperationPiece& operation = waiter.piece;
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
       log_.get_undurable_range_bytes() + payload_bytes > options.undurable_bytes_max ||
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
  const std::optional<BackpressureReason> reason = space_.check_space(waiter);
  return reason ? std::optional(get_root_cause(*reason, now)) : std::nullopt;
}

// Half of the limit remains for writes, so that they do not wait behind a series of trims.
bool Admission::exceeds_byte_limit(const OperationPiece& operation) const {
  return operation.kind == OperationKind::Zero &&
         log_.get_undurable_range_bytes() + (operation.sector_count * kSectorBytes) >
             store_.environment.options.undurable_bytes_max / 2;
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
                  std::min(delay, kPollInterval),
                  space_limit <= drain_limit && delay >= kPollInterval};
}

BackpressureReason Admission::get_root_cause(BackpressureReason limit, TimePoint now) const {
  return store_.columns.is_log_blocked(now) ? BackpressureReason::ClusterFull : limit;
}

}  // namespace firn
