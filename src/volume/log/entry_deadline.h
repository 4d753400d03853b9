// How long a log entry collects operations. An entry costs three messages and three syncs whatever
// its size, so it stays open for as long as no request waits for it; see journal/density.md.
#pragma once

#include "volume/columns/column_set.h"
#include "volume/common/idle_time.h"

namespace firn {

// Added to the clock for the ticks of a thread. It is random, because the threads of a host would
// otherwise compete for processors at every tick.
inline Duration get_tick_offset(const VolumeEnvironment& environment) {
  return Duration(environment.disks.get_credit_holder_id() % Duration(1s).count());
}

// Returns when to send an entry that was opened at `open_time`: at most 17/16 of `entry_delay`
// later. `write_rate` is in bytes per second. `is_awaited` means that requests have lately waited
// for the volume's entries, and so would wait for whatever is unsent.
//
// Deadlines are multiples of a period, so that the volumes of a thread share sends and wake-ups.
// Only light volumes share one period per delay, because all others together would be a burst.
inline TimePoint compute_entry_deadline(TimePoint open_time, Duration entry_delay,
                                        double write_rate, bool is_awaited) {
  constexpr double kLightWriteRateMax = 4e6;
  const Duration delay_min = entry_delay / 16;
  if (delay_min == 0ns || (is_awaited && write_rate >= kLightWriteRateMax)) {
    return open_time + delay_min;
  }
  const Duration delay = is_awaited ? entry_delay / 4 : entry_delay;
  const bool is_light = !is_awaited && write_rate < kLightWriteRateMax;
  return align_idle_time(open_time + delay_min + delay, is_light ? delay : entry_delay / 4);
}

}  // namespace firn
