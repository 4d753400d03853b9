// Keeps a writer's columns usable: renews the lease, probes columns that have failed, and marks
// silent members absent when no column with free space is left, and members that are far slower
// than their peers.
#pragma once

#include <optional>
#include <set>

#include "volume/columns/bottleneck_detector.h"
#include "volume/columns/column_set.h"
#include "volume/columns/progress_reports.h"

namespace firn {

class ColumnMonitor {
 public:
  ColumnMonitor(VolumeEnvironment environment, ColumnSet& columns);

  // The time since a scan first found the lease expired, or 0 if it has been renewed since. Unlike
  // the age of the expiry, this excludes a pause of the process during which the lease expired.
  Duration get_lease_outage_duration(TimePoint now) const;

 private:
  Task<> run_scans();
  // Returns the time of the next scan.
  TimePoint scan_columns(TimePoint now);
  bool is_lease_outage_detected() const;
  // Returns the time at which to call it again.
  TimePoint renew_lease(TimePoint now, const std::vector<uint32_t>& usable_columns);
  void probe_impaired_columns(const std::vector<uint32_t>& indexes, TimePoint now);
  void probe_silent_racks(const std::vector<uint32_t>& stalled_indexes,
                          const std::vector<uint32_t>& usable_indexes, TimePoint now);
  bool is_wide() const;
  void probe_column(uint32_t index);
  Task<> probe_member(uint32_t index, DiskId disk_id);
  Task<> send_heartbeat(uint32_t index);
  // Returns an empty record for an unknown disk.
  const DiskRecord& get_disk_record(DiskId disk_id) const;
  bool are_racks_domains() const;
  std::set<DiskId> find_failed_disks(TimePoint now) const;
  bool request_progress_reports(const std::vector<SilentMembers>& candidates, TimePoint now);
  void start_restore_if_due(TimePoint start_time, TimePoint now);
  Task<> restore_columns(TimePoint now);
  Task<> exclude_slow_members(std::vector<SilentMembers> slow_members);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  BottleneckDetector bottlenecks_{columns_};
  uint32_t heartbeat_column_ = 0;
  size_t probe_position_ = 0;
  TimePoint next_heartbeat_time_ = TimePoint::min();
  Duration heartbeat_retry_interval_{};
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint next_rack_probe_time_ = TimePoint::min();
  TimePoint next_restore_time_ = TimePoint::min();
  TimePoint refresh_time_ = TimePoint::min();
  std::optional<TimePoint> outage_start_time_;
  std::optional<TimePoint> unusable_start_time_;  // Since when some column has been unusable.
  std::optional<TimePoint> lease_outage_time_;    // The first scan of the latest lease outage.
  std::set<std::pair<uint32_t, DiskId>> outstanding_probes_;
  ProgressReports progress_;
  TaskScope tasks_;
};

}  // namespace firn
