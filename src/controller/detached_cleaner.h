// Applies the space policy to detached volumes: after the detach, and again as their disks fill.
//
// It measures a volume's garbage without fencing, and claims a generation only to free some, or to
// replay the log of a lost attachment. It stores nothing, and yields to every other user of the
// volume (journal/retained-garbage.md).
#pragma once

#include <map>

#include "controller/disk_monitor.h"
#include "controller/repair_scheduler.h"
#include "controller/snapshot_dispatcher.h"

namespace firn {

class DetachedCleaner {
 public:
  DetachedCleaner(ClusterContext& context, const DiskMonitor& monitor,
                  const RepairScheduler& repair, SnapshotDispatcher& dispatcher);

 private:
  // What is known of a volume while it stays detached.
  struct VolumeState {
    AttachmentId last_attachment_id = 0;
    // The volume is measured when its disks have reached this fill, but not before `due_time`.
    double due_fill = 0;
    TimePoint due_time;
    Duration retry_delay{};
    uint64_t irreducible_excess_bytes = 0;  // What the latest cleaning left.
    uint64_t recorded_garbage_bytes = 0;    // The least in the record since then.
    bool has_unmeasured_log = false;
    TaskScope task;
  };

  Task<> run_reconciliation();
  void reconcile_volume(const VolumeRecord& record);
  // The mean used fraction of the fullest member of each column. A full disk counts as 1.
  double get_fill(const VolumeRecord& record) const;
  Task<> run_cleaning(VolumeRecord record, VolumeState& state);
  Task<Result<void>> clean_volume(VolumeRecord record, VolumeState& state);
  Task<Result<GarbageReport>> measure_volume(VolumeRecord& record);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  const RepairScheduler& repair_;
  SnapshotDispatcher& dispatcher_;
  Semaphore permits_;
  // The volumes of a failed host are recovered one at a time, because its guests restart meanwhile.
  Semaphore replay_permits_{1};
  std::map<VolumeId, VolumeState> volumes_;
  TaskScope tasks_;
};

}  // namespace firn
