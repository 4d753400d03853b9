#include "client/throughput_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace firn {
namespace {

constexpr Duration kDecayTime = 1s;
// Caches and queues absorb a few bytes faster than a disk stores many, so the estimate exceeds
// that of an idle meter by at most this multiple of the recently stored bytes.
constexpr double kExtrapolationFactorMax = 8;
// A faster append may have been limited by its sender, and shows only a lower bound of the rate.
constexpr Duration kSaturatedLatencyMin = 100ms;
constexpr Duration kTimelyLatencyMax = 1s;
// Slower appends within this time of a timely one have only waited in a queue.
constexpr Duration kTimelyAppendLifetime = 1s;

}  // namespace

double ThroughputMeter::Totals::get_storable_bytes() const {
  return stored_bytes * to_seconds(kCreditHorizon) / std::max(busy_seconds, to_seconds(1us));
}

void ThroughputMeter::begin_append(TimePoint now) {
  if (outstanding_count_ == 0) {
    update_totals(now);
  }
  ++outstanding_count_;
}

void ThroughputMeter::cancel_append(TimePoint now) {
  update_totals(now);
  --outstanding_count_;
}

void ThroughputMeter::complete_append(uint64_t bytes, Duration latency, TimePoint now) {
  update_totals(now);
  --outstanding_count_;
  totals_.stored_bytes += static_cast<double>(bytes);
  period_totals_.stored_bytes += static_cast<double>(bytes);
  ++totals_.append_count;
  ++period_totals_.append_count;
  mean_append_bytes_ = totals_.stored_bytes / totals_.append_count;
  shown_bytes_ = latency >= kSaturatedLatencyMin
                     ? totals_.get_storable_bytes()
                     : std::max(shown_bytes_, totals_.get_storable_bytes());
  if (latency <= kTimelyLatencyMax) {
    timely_append_time_ = now;
  }
  has_excessive_latency_ = now > timely_append_time_ + kTimelyAppendLifetime;
}

uint64_t ThroughputMeter::estimate_storable_bytes(uint64_t assumed_bytes_min,
                                                  uint64_t assumed_bytes, TimePoint now) const {
  if (has_excessive_latency_) {
    return 0;
  }
  const Totals totals = get_totals(now);
  const double idle_bytes = std::clamp(shown_bytes_, static_cast<double>(assumed_bytes_min),
                                       static_cast<double>(assumed_bytes));
  return static_cast<uint64_t>(
      std::clamp(totals.get_storable_bytes(), idle_bytes,
                 idle_bytes + (kExtrapolationFactorMax * totals.stored_bytes)));
}

void ThroughputMeter::set_shown_bytes(double bytes) {
  shown_bytes_ = bytes;
  has_excessive_latency_ &= outstanding_count_ > 0;
}

ThroughputMeter::Totals ThroughputMeter::end_period(TimePoint now) {
  update_totals(now);
  if (2 * period_totals_.stored_bytes < totals_.stored_bytes) {
    totals_ = period_totals_;
  }
  return std::exchange(period_totals_, {});
}

ThroughputMeter::Totals ThroughputMeter::get_totals(TimePoint now) const {
  const double elapsed_seconds = std::max(to_seconds(now - update_time_), 0.0);
  const double weight = std::exp(-elapsed_seconds / to_seconds(kDecayTime));
  return {totals_.stored_bytes * weight,
          (totals_.busy_seconds * weight) + (outstanding_count_ > 0 ? elapsed_seconds : 0),
          totals_.append_count * weight};
}

void ThroughputMeter::update_totals(TimePoint now) {
  totals_ = get_totals(now);
  period_totals_.busy_seconds += outstanding_count_ > 0 ? to_seconds(now - update_time_) : 0;
  update_time_ = now;
}

MeteredAppend::MeteredAppend(const Clock& clock, ThroughputMeter& meter)
    : clock_(clock), start_time_(clock.get_time()) {
  add_meter(meter);
}

MeteredAppend::~MeteredAppend() {
  for (ThroughputMeter* meter : meters_) {
    meter->cancel_append(clock_.get_time());
  }
}

void MeteredAppend::add_meter(ThroughputMeter& meter) {
  meter.begin_append(start_time_);
  meters_.push_back(&meter);
}

void MeteredAppend::complete(uint64_t bytes) {
  const TimePoint now = clock_.get_time();
  for (ThroughputMeter* meter : meters_) {
    meter->complete_append(bytes, now - start_time_, now);
  }
  meters_.clear();
}

}  // namespace firn
