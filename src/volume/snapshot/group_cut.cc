#include "volume/snapshot/group_cut.h"

namespace firn {
namespace {

// No other checkpoint starts meanwhile, and the log may need one in order to free space.
constexpr Duration kStepTimeout = 2s;

}  // namespace

Task<bool> GroupCut::wait_for_start() {
  if (state_ == State::Initial) {
    set_state(State::Prepared, kStepTimeout);
  }
  while ((state_ == State::Prepared || state_ == State::Held) && clock_.get_time() < deadline_) {
    co_await clock_.wait_until(state_changed_, deadline_);
  }
  LogWriter* const writer = log_.get_writer();
  const auto is_at_barrier = [&] { return writer == nullptr || writer->is_at_barrier(); };
  while (state_ == State::Released && !is_at_barrier() && clock_.get_time() < deadline_) {
    co_await clock_.wait_until(writer->get_durable_condition(), deadline_);
  }
  const bool may_start = state_ == State::Released && is_at_barrier();
  state_ = State::Ended;
  if (writer != nullptr) {
    writer->remove_barrier();
  }
  co_return may_start;
}

Result<void> GroupCut::hold_flushes(Duration timeout) {
  if (state_ != State::Prepared) {
    return make_error(ErrorCode::Busy, "the prepared snapshot has expired");
  }
  if (LogWriter* writer = log_.get_writer()) {
    writer->add_barrier();
  } else {
    timeout = kStepTimeout;  // No guest waits.
  }
  set_state(State::Held, std::min(timeout, kStepTimeout));
  return {};
}

Result<void> GroupCut::release_flushes() {
  if (state_ != State::Held) {
    return make_error(ErrorCode::Busy, "the other volumes did not confirm the snapshot in time");
  }
  if (LogWriter* writer = log_.get_writer()) {
    writer->release_flushes();
  }
  set_state(State::Released, kStepTimeout);
  return {};
}

void GroupCut::set_state(State state, Duration timeout) {
  state_ = state;
  deadline_ = clock_.get_time() + timeout;
  state_changed_.notify_all();
}

}  // namespace firn
