// Measures how fast the log is stored, and derives the write rate that keeps its backlog short and
// its share of the disks fair. journal/fair-pacing.md derives the control law.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace firn {

class DrainMeter {
 public:
  // What the volume's disks and its thread state about the other writers.
  struct Sharing {
    double mean_write_rate = 0;     // See CreditGrant.
    Duration device_latency{};      // See ReplicaStatus.
    uint64_t link_share_bytes = 0;  // The thread's credit, divided by its busy volumes.
  };

  // The log had no entry in flight until `now`.
  void start_draining(TimePoint now) { event_time_ = now; }
  // Entries may be stored in any order. `latency` includes the wait for a column.
  void record_stored_entry(uint64_t payload_bytes, Duration latency, TimePoint now);

  // The recent peak latency of the entries, or 0 if it shows no queue. Writes are then not paced.
  Duration get_queue_latency(bool has_entry_in_flight, TimePoint now) const;
  // See AppendRequest::write_rate.
  double get_write_rate() const;
  // In bytes per second. `latency` is a positive result of get_queue_latency().
  double get_write_rate_limit(const Sharing& sharing, uint64_t backlog_bytes,
                              Duration latency) const;

 private:
  bool is_streaming(TimePoint now) const;

  // With exponentially decaying weights.
  double stored_bytes_ = 0;
  double busy_seconds_ = 0;
  Duration peak_latency_{};
  TimePoint stored_time_;  // Of the latest entry.
  TimePoint event_time_;   // That time, or the later start of draining.
};

}  // namespace firn
