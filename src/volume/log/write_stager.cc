#include "volume/log/write_stager.h"

#include <algorithm>

namespace firn {
namespace {

// An occasional burst of a light volume does not pay for waking another thread.
constexpr uint64_t kSustainedBacklogBytes = 4 * kMiB;
constexpr Duration kBacklogIntervalMax = 100ms;
// The thread of a fill that takes longer has probably been preempted.
constexpr Duration kFillTimeout = 50us;

}  // namespace

WriteStager::WriteStager(Clock& clock, WriteBuffer& buffer, std::shared_ptr<FillPool> pool)
    : clock_(clock), buffer_(buffer), pool_(std::move(pool)) {}

void WriteStager::stage_write(StagedWrite& staged, uint64_t offset, const WritePayload& payload,
                              uint32_t piece_bytes_max, ConnectionId connection_id) {
  if (!pool_ || payload.size() == 0 || payload.size() > piece_bytes_max) {
    return;
  }
  const bool has_backlog =
      has_operations() || detect_sustained_backlog(payload.size(), connection_id);
  if (pool_->accepts_write(payload.size(), has_backlog)) {
    buffer_.stage_write(staged, offset, payload, *pool_);
  }
}

bool WriteStager::detect_sustained_backlog(size_t payload_bytes, ConnectionId connection_id) {
  if (connection_id == kSoleConnectionId || !connection_id->has_backlog()) {
    return false;
  }
  const TimePoint now = clock_.get_time();
  if (now - std::exchange(backlog_time_, now) > kBacklogIntervalMax) {
    backlog_bytes_ = 0;
  }
  backlog_bytes_ += payload_bytes;
  return backlog_bytes_ > kSustainedBacklogBytes;
}

Task<> WriteStager::wait_for_fills(StagedWrite& staged) {
  WaitingOperation operation(staged);
  waiting_.push_back(operation);
  if (release_task_.empty()) {
    release_task_.spawn(run_releases());
  }
  co_await operation.released.wait();
}

Task<> WriteStager::wait_for_overdue_fill(const StagedWrite& staged) {
  while (staged.is_filling()) {
    co_await clock_.sleep_for(kFillTimeout);
  }
}

void WriteStager::release_first_operation() {
  WaitingOperation& operation = waiting_.front();
  operation.unlink();
  released_.push_back(operation);
  operation.released.notify_all();
}

bool WriteStager::release_filled_operations() {
  bool has_released = false;
  for (; !waiting_.empty() && !waiting_.front().staged.is_filling(); has_released = true) {
    release_first_operation();
  }
  return has_released;
}

// Polls, because a fill takes less time than a wake-up. If the pool has finished nothing meanwhile,
// this thread runs a fill itself. It copies an overdue write again when it appends that.
Task<> WriteStager::run_releases() {
  const auto try_fill = [](WaitingOperation& operation) { return operation.staged.try_fill(); };
  std::optional<TimePoint> deadline;
  while (!waiting_.empty()) {
    co_await clock_.sleep_for(pool_->get_poll_interval());
    if (waiting_.empty() || release_filled_operations() ||
        (std::ranges::any_of(waiting_, try_fill) && release_filled_operations())) {
      deadline.reset();
    } else if (!deadline) {
      deadline = clock_.get_time() + kFillTimeout;
    } else if (clock_.get_time() >= *deadline) {
      release_first_operation();
      deadline.reset();
    }
  }
}

}  // namespace firn
