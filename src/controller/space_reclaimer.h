// Finishes in the background what a record's `reclaim_request_count` asks for: releases the clones
// that have ended, and waits for the sweep. Deletes a retired volume once its disks show that it
// has no clone left.
#pragma once

#include <map>

#include "controller/disk_monitor.h"
#include "controller/snapshot_dispatcher.h"

namespace firn {

class SpaceReclaimer {
 public:
  SpaceReclaimer(ClusterContext& context, const DiskMonitor& monitor,
                 SnapshotDispatcher& dispatcher);

 private:
  Task<> run_reconciliation();
  Task<> run_reclaim(std::string name, VolumeId volume_id);
  // Returns true if nothing remains to be done.
  Task<Result<bool>> advance_reclaim(VolumeRecord record);
  Task<Result<bool>> has_clone_ended(VolumeId clone_id);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  SnapshotDispatcher& dispatcher_;
  Semaphore reclaim_permits_;
  // Bounds the requests to etcd and the agents, also for attached volumes.
  Semaphore step_permits_{32};
  std::map<VolumeId, TaskScope> reclaim_tasks_;
  TaskScope tasks_;
};

}  // namespace firn
