// Drains the disks that keep going missing, each time for less than their grace period.
// journal/double-faults.md has the reasons.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "controller/disk_monitor.h"

namespace firn {

// A disk is unreliable if it has been missing for over half of the last three grace periods. One
// outage counts as at most one grace period. A new leader starts without a history.
class UnreliableDiskDrainer {
 public:
  UnreliableDiskDrainer(ClusterContext& context, const DiskMonitor& monitor);

 private:
  struct Outage {
    TimePoint start_time;
    TimePoint end_time;
  };

  Task<> run_samples();
  Task<> run_checks();
  Duration get_missing_duration(DiskId disk_id) const;
  // Returns the unreliable disks that respond now, so that their data can be measured, by server.
  std::map<std::string, std::set<DiskId>> list_candidates() const;
  // Drains the disks of the first server that check_unreliable_drain() permits, if any.
  Task<Result<bool>> drain_one_server(std::map<std::string, std::set<DiskId>> candidates);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  const Duration window_;
  std::map<DiskId, std::deque<Outage>> outages_;  // Within the window, oldest first.
  TaskScope tasks_;
};

}  // namespace firn
