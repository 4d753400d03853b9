// Drains a disk that keeps failing reads. journal/bugs/N503-disk-with-read-errors.md has the
// reasons.
#pragma once

#include <set>
#include <vector>

#include "controller/disk_monitor.h"

namespace firn {

// Starts a drain only if check_automatic_drain() permits it, and at most once per disk, so the
// operator's cancellation holds until another controller leads.
class ReadErrorDrainer {
 public:
  ReadErrorDrainer(ClusterContext& context, const DiskMonitor& monitor);

 private:
  Task<> run_checks();
  // Returns the disks above the threshold, the one with the most faults first.
  std::vector<DiskId> list_candidates();
  // Drains the first of `disk_ids` that may be drained, if any.
  Task<Result<void>> drain_one_disk(std::vector<DiskId> disk_ids);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  std::set<DiskId> drained_ids_;  // Were draining at some time while above the threshold.
  std::set<DiskId> refused_ids_;  // A refusal is logged once.
  TaskScope tasks_;
};

}  // namespace firn
