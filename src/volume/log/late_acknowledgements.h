// Counts the operations that wait until they are stored only because they lack credit or reserved
// space.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace firn {

class LateAcknowledgements {
 public:
  void record_operation(uint64_t sequence, TimePoint now) {
    ++count_;
    last_sequence_ = sequence;
    recent_end_time_ = now + kRecentDuration;
  }

  uint64_t get_count() const { return count_; }
  bool is_waiting(uint64_t durable_sequence) const { return durable_sequence < last_sequence_; }
  // Whether one is waiting, or has begun to within kRecentDuration.
  bool is_recent(uint64_t durable_sequence, TimePoint now) const {
    return is_waiting(durable_sequence) || now < recent_end_time_;
  }

 private:
  static constexpr Duration kRecentDuration = 5s;

  uint64_t count_ = 0;
  uint64_t last_sequence_ = 0;
  TimePoint recent_end_time_ = TimePoint::min();
};

}  // namespace firn
