#include "volume/log/log_view.h"

#include "volume/log/entry_deadline.h"

namespace firn {
namespace {

// The polls of all volumes share the wake-ups at which their entries are sent.
constexpr Duration kBusyPollInterval = 4ms;
constexpr Duration kBusyDuration = 100ms;
// Other volumes can use up less than this between two checks, which no notification reports.
constexpr uint64_t kAmpleHeadroomBytes = 1 * kGiB;
// In bytes per second. Below it, entries are stored less often than a poll would occur.
constexpr double kPolledWriteRateMin = 200e6;

}  // namespace

Task<> LogView::wait_for_writes(VolumeEnvironment environment, const ColumnSet& columns,
                                Condition& progressed, bool has_pending_work) const {
  Clock& clock = environment.runtime;
  const VolumeOptions& options = environment.options;
  const TimePoint now = clock.get_time();
  if (log_ == nullptr ||
      (now - log_->get_last_append_time() < kBusyDuration &&
       (has_pending_work || log_->get_current_write_rate(now) >= kPolledWriteRateMin ||
        columns.get_space_offer().get_headroom_bytes() < kAmpleHeadroomBytes))) {
    const Duration offset = get_tick_offset(environment);
    co_await clock.wait_until(progressed, get_next_tick(now + offset, kBusyPollInterval) - offset);
  } else {
    co_await clock.wait_until(log_->get_durable_condition(), options.idle_delay < 1s
                                                                 ? now + options.idle_delay
                                                                 : align_idle_time(now + 1s));
  }
}

}  // namespace firn
