// Measures how fast the log is stored, and derives the write rate that keeps its backlog short.
// journal/admission-pacing.md compares the control laws.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace firn {

// Measures over the lifetime of the oldest entry in flight. `start` is the reading at which that
// entry was sent.
class DrainMeter {
 public:
  struct Reading {
    uint64_t stored_bytes = 0;
    Duration drain_time{};  // Omits most of a stall that interrupts a log without a backlog.
  };

  // The log had no entry in flight until `now`.
  void start_draining(TimePoint now);
  // Entries may be stored in any order.
  void record_stored_entry(const Reading& start, uint64_t payload_bytes, TimePoint now);
  const Reading& get_reading() const { return reading_; }

  // In bytes per second, or infinite.
  double get_write_rate_limit(const Reading& start, uint64_t backlog_bytes, TimePoint now) const;

 private:
  std::optional<double> measure_rate(const Reading& start) const;
  std::optional<double> measure_first_rate(const Reading& start, TimePoint now) const;

  Reading reading_;
  TimePoint event_time_;
  // The latest measurement. Without it, an overloaded log that has emptied would fill at once.
  std::optional<double> recent_rate_;
  TimePoint recent_rate_time_;
};

}  // namespace firn
