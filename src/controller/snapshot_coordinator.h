// Accepts snapshot changes, and keeps a parent's data for as long as a clone needs it.
#pragma once

#include "controller/snapshot_dispatcher.h"
#include "controller/space_reclaimer.h"

namespace firn {

class SnapshotCoordinator {
 public:
  SnapshotCoordinator(ClusterContext& context, const DiskMonitor& monitor)
      : context_(context), dispatcher_(context), reclaimer_(context, monitor, dispatcher_) {}

  // On success the change is saved. After ErrorCode::Unavailable or ErrorCode::Timeout its outcome
  // is unknown.
  Task<Result<SnapshotState>> change_snapshots(ChangeSnapshotsRequest request);
  // Returns the volume if it permits the change. Sets the change's `snapshot_limit`.
  Task<Result<VolumeRecord>> check_request(ChangeSnapshotsRequest& request);

  // Makes the parent of `clone` keep the snapshot's data, and returns the clone's first root. Fails
  // with ErrorCode::NotFound or ErrorCode::InvalidArgument if that can never succeed.
  Task<Result<SnapshotState>> add_clone(VolumeRecord clone);
  // For a record that is Deleting. If a clone may need the volume, moves the record to its retired
  // name and returns true. The columns must then be kept.
  Task<Result<bool>> retire_if_needed(VolumeRecord volume);

  SnapshotDispatcher& get_dispatcher() { return dispatcher_; }

 private:
  ClusterContext& context_;
  SnapshotDispatcher dispatcher_;
  SpaceReclaimer reclaimer_;
};

}  // namespace firn
