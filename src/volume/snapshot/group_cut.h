// One volume's part of a snapshot of several volumes: fixes the position of the snapshot in the
// log, and withholds the replies to later flushes until the other volumes have fixed theirs.
#pragma once

#include "volume/log/log_view.h"

namespace firn {

// The steps are wait_for_start(), hold_flushes() and release_flushes(). A step that is late or out
// of order fails, so a successful release proves that no flush was answered since the hold.
class GroupCut {
 public:
  GroupCut(Clock& clock, LogView log) : clock_(clock), log_(log) {}

  // For Checkpointer::Options. Returns true when the flushes were released and the durable
  // position is exactly that of the hold, or false after a timeout or abort().
  Task<bool> wait_for_start();
  bool is_prepared() const { return state_ == State::Prepared; }
  Result<void> hold_flushes(Duration timeout);
  Result<void> release_flushes();
  // Has no effect once the checkpoint has started.
  void abort() { set_state(State::Ended, 0ns); }

 private:
  enum class State : uint8_t { Initial, Prepared, Held, Released, Ended };

  void set_state(State state, Duration timeout);

  Clock& clock_;
  LogView log_;
  State state_ = State::Initial;
  TimePoint deadline_;
  Condition state_changed_;
};

}  // namespace firn
