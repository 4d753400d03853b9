// Estimates how many bytes a disk or a link can store in time, from the appends that it has stored.
// journal/credits.md derives the rules.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>

#include "base/units.h"
#include "runtime/clock.h"

namespace firn {

// The time within which all credited bytes are expected to be stored. The rest of the age limit of
// 2 s covers the latency of an append, and errors of the estimate.
inline constexpr Duration kCreditHorizon = 800ms;
// The credit of an idle disk that has shown to store this much within kCreditHorizon. It covers the
// first round trip of a burst.
inline constexpr uint64_t kAssumedDiskBytes = 2 * kMiB;

class ThroughputMeter {
 public:
  struct Totals {
    double stored_bytes = 0;
    double busy_seconds = 0;
    double append_count = 0;

    // Within kCreditHorizon.
    double get_storable_bytes() const;
  };

  // Each call is followed by one of cancel_append() and complete_append().
  void begin_append(TimePoint now);
  // For an append that has failed or was cancelled.
  void cancel_append(TimePoint now);
  void complete_append(uint64_t bytes, Duration latency, TimePoint now);

  // The bytes that can be stored within kCreditHorizon. The estimate falls while appends are
  // outstanding and none completes. Without recent appends it returns to `assumed_bytes`, or to the
  // lower amount that was shown, but not to less than `assumed_bytes_min`.
  uint64_t estimate_storable_bytes(uint64_t assumed_bytes_min, uint64_t assumed_bytes,
                                   TimePoint now) const;
  // The mean size of the appends on which that estimate rests. 0 before the first one.
  double get_mean_append_bytes() const { return mean_append_bytes_; }
  // When an append last ended, or began while none was outstanding.
  TimePoint get_update_time() const { return update_time_; }
  // Replaces what earlier appends have shown with a more recent measurement.
  void set_shown_bytes(double bytes);
  // Returns the totals since the previous call. If the load has dropped, it forgets earlier ones.
  Totals end_period(TimePoint now);

 private:
  Totals get_totals(TimePoint now) const;
  void update_totals(TimePoint now);

  Totals totals_;  // With exponentially decaying weights.
  Totals period_totals_;
  TimePoint update_time_;
  uint32_t outstanding_count_ = 0;
  double shown_bytes_ = std::numeric_limits<double>::infinity();
  TimePoint timely_append_time_ = TimePoint::min();
  double mean_append_bytes_ = 0;
  bool has_excessive_latency_ = false;
};

// One outstanding append in several meters. Destroying it before complete() cancels the append.
class MeteredAppend {
 public:
  MeteredAppend(const Clock& clock, ThroughputMeter& meter);
  MeteredAppend(const MeteredAppend&) = delete;
  MeteredAppend& operator=(const MeteredAppend&) = delete;
  ~MeteredAppend();

  // Call it before the first suspension.
  void add_meter(ThroughputMeter& meter);
  void complete(uint64_t bytes);

 private:
  const Clock& clock_;
  TimePoint start_time_;
  absl::InlinedVector<ThroughputMeter*, 5> meters_;
};

}  // namespace firn
