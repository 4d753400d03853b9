#include "volume/log/payload_fill.h"

namespace firn {

bool PayloadFill::try_start() {
  State expected = State::Queued;
  return state_.load(std::memory_order_relaxed) == expected &&
         state_.compare_exchange_strong(expected, State::Running, std::memory_order_acquire);
}

void PayloadFill::run() {
  if (source_.find_next_run(volume_offset_).zero_bytes == 0) {
    checksum_ = source_.copy_with_checksum(destination_);
  }
  state_.store(State::Finished, std::memory_order_release);
}

bool PayloadFill::try_run() {
  const bool has_started = try_start();
  if (has_started) {
    run();
  }
  return has_started;
}

void PayloadFill::try_cancel() {
  if (try_start()) {
    state_.store(State::Finished, std::memory_order_release);
  }
}

}  // namespace firn
