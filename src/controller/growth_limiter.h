// Stops new data before it takes the space that overwrites need for their garbage. Only the
// controller knows how much of the used space is live (journal/growth-limit.md).
#pragma once

#include "controller/disk_monitor.h"

namespace firn {

class GrowthLimiter {
 public:
  GrowthLimiter(ClusterContext& context, const DiskMonitor& monitor, GarbageMonitor& garbage);

 private:
  // Sums over the working disks.
  struct Totals {
    uint64_t usable_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t live_bytes_min = 0;  // As of the latest sample.
    uint64_t live_bytes_max = 0;  // With the unknown bytes, and those used since that sample.
    std::vector<DiskId> disk_ids;
  };

  Totals sum_disk_spaces() const;
  Task<> run_checks();
  Task<> notify_disks(std::vector<DiskId> disk_ids, bool is_stopped);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  GarbageMonitor& garbage_;
  TaskScope tasks_;
};

}  // namespace firn
