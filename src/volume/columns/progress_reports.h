// What the disks of one volume have reported about their own progress, in replies to its probes.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "rpc/storage_messages.h"

namespace firn {

class ProgressReports {
 public:
  void record_request(DiskId disk_id, TimePoint now) {
    Report& report = reports_[disk_id];
    if (report.request_count++ == 0) {
      report.silence_start_time = now;
    }
  }

  // `progress` is empty after an error, and from a server that reports none.
  void record_reply(DiskId disk_id, std::optional<DiskProgress> progress, TimePoint now) {
    Report& report = reports_[disk_id];
    --report.request_count;
    report.silence_start_time = now;
    report.expiry_time = now + kLifetime;
    report.progress = progress.value_or(DiskProgress());
    if (report.progress.backlog_ms * 1ms >= kBacklogDurationMin) {
      report.backlog_expiry_time = now + kBacklogLifetime;
    }
  }

  // Returns zeros without a recent report, and if a probe has had no reply for `timeout`.
  DiskProgress get_progress(DiskId disk_id, Duration timeout, TimePoint now) const {
    const Report report = get_report(disk_id);
    return now < report.expiry_time && !report.is_silent(timeout, now) ? report.progress
                                                                       : DiskProgress();
  }

  // Whether the disk has neither replied recently, nor left a probe unanswered for `timeout`.
  bool is_report_pending(DiskId disk_id, Duration timeout, TimePoint now) const {
    const Report report = get_report(disk_id);
    return now >= report.expiry_time && !report.is_silent(timeout, now);
  }

  bool is_silent(DiskId disk_id, Duration timeout, TimePoint now) const {
    return get_report(disk_id).is_silent(timeout, now);
  }

  bool has_recent_backlog(DiskId disk_id, TimePoint now) const {
    return now < get_report(disk_id).backlog_expiry_time;
  }

 private:
  static constexpr Duration kLifetime = 1s;  // Twice the longest interval between probes.
  // Longer than the queue of a burst.
  static constexpr Duration kBacklogDurationMin = 100ms;
  // The queue of an overloaded disk also drains while its writers wait for another disk.
  static constexpr Duration kBacklogLifetime = 4s;

  struct Report {
    bool is_silent(Duration timeout, TimePoint now) const {
      return request_count > 0 && now - silence_start_time >= timeout;
    }

    DiskProgress progress;
    uint32_t request_count = 0;  // Of the outstanding probes.
    TimePoint silence_start_time;
    TimePoint expiry_time = TimePoint::min();
    TimePoint backlog_expiry_time = TimePoint::min();
  };

  Report get_report(DiskId disk_id) const {
    const auto entry = reports_.find(disk_id);
    return entry == reports_.end() ? Report() : entry->second;
  }

  std::map<DiskId, Report> reports_;
};

}  // namespace firn
