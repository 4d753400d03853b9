// The progress of a volume's log as background work sees it. A detached volume has no log.
#pragma once

#include "volume/log/log_writer.h"

namespace firn {

class LogView {
 public:
  explicit LogView(LogWriter& log) : log_(&log) {}
  // A log that ends at `watermark` for good.
  explicit LogView(Watermark watermark, uint64_t write_unix_us = 0)
      : end_{.watermark = watermark, .write_unix_us = write_unix_us} {}

  const LogPosition& get_durable_position() const {
    return log_ != nullptr ? log_->get_durable_position() : end_;
  }
  const LogPosition& get_appended_position() const {
    return log_ != nullptr ? log_->get_appended_position() : end_;
  }
  TimePoint get_last_append_time() const {
    return log_ != nullptr ? log_->get_last_append_time() : TimePoint::min();
  }
  Duration get_durability_lag(TimePoint now) const {
    return log_ != nullptr ? log_->get_durability_lag(now) : 0ns;
  }
  LogWriter* get_writer() const { return log_; }
  bool accepts_writes() const { return log_ != nullptr; }
  bool is_busy() const { return log_ != nullptr && log_->is_busy(); }
  bool is_idle() const { return log_ == nullptr || log_->is_idle(); }
  double get_mean_write_rate(TimePoint now) const {
    return log_ != nullptr ? log_->get_mean_write_rate(now) : 0;
  }
  double get_current_write_rate(TimePoint now) const {
    return log_ != nullptr ? log_->get_current_write_rate(now) : 0;
  }
  // Returns when background work should check its conditions again. After recent writes, that is
  // soon or when `progressed` is notified, unless the writes are few, `columns` have ample space
  // and no work is pending. Otherwise it is when the next write is stored, or within a second.
  Task<> wait_for_writes(VolumeEnvironment environment, const ColumnSet& columns,
                         Condition& progressed, bool has_pending_work) const;

 private:
  LogWriter* log_ = nullptr;
  LogPosition end_;
};

}  // namespace firn
