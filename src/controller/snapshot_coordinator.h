// Routes snapshot changes to a volume's writer, and keeps a parent's data for as long as a clone
// needs it. The controller itself is the writer of a detached volume: it claims a generation
// without an attachment, so any attach preempts it and a crash leaves nothing to clean up.
#pragma once

#include <map>
#include <memory>

#include "controller/cluster_context.h"
#include "rpc/snapshot_messages.h"
#include "volume/detached_volume.h"

namespace firn {

class SnapshotCoordinator {
 public:
  explicit SnapshotCoordinator(ClusterContext& context);

  // On success the change is saved. After ErrorCode::Unavailable or ErrorCode::Timeout its outcome
  // is unknown.
  Task<Result<SnapshotState>> change_snapshots(ChangeSnapshotsRequest request);

  // Makes the parent of `clone` keep the snapshot's data, and returns the clone's first root. Fails
  // with ErrorCode::NotFound or ErrorCode::InvalidArgument if that can never succeed.
  Task<Result<Buffer>> add_clone(VolumeRecord clone);
  // For a record that is Deleting. If a clone needs the volume, moves the record to its retired
  // name and returns true. The columns must then be kept.
  Task<Result<bool>> retire_if_needed(VolumeRecord volume);
  // Has the parent of `clone`, if any, release the clones that no longer need it.
  Task<Result<void>> request_parent_reclaim(VolumeRecord clone);

 private:
  struct VolumeWork {
    Semaphore mutex{1};  // Held while the writer is replaced.
    std::shared_ptr<DetachedVolume> writer;
    TimePoint last_use_time;
    size_t user_count = 0;
    uint64_t failed_request_count = 0;  // The reclaim request that found the volume damaged.
    TaskScope reclaim_task;
  };

  Task<Result<void>> request_reclaim(std::string name, VolumeId volume_id);
  Task<Result<SnapshotState>> apply_change(std::string name, VolumeId volume_id,
                                           SnapshotChange change);
  Task<Result<SnapshotState>> apply_on_agent(VolumeRecord record, SnapshotChange change);
  Task<Result<SnapshotState>> apply_locally(VolumeRecord record, SnapshotChange change);
  Task<Result<void>> open_writer(VolumeWork& work, VolumeRecord record, SnapshotChange change);
  Task<Result<void>> record_state(VolumeRecord record, SnapshotState state);

  Task<> run_reconciliation();
  Task<> run_reclaim(std::string name, VolumeId volume_id, VolumeWork& work);
  // Returns true if nothing remains to be done.
  Task<Result<bool>> advance_reclaim(VolumeRecord record);
  Task<Result<bool>> has_clone_ended(VolumeId clone_id);
  bool has_cached_clone(VolumeId parent_id) const;

  ClusterContext& context_;
  // Sweeps move data, which must not delay the probes that share `context_.rpc`.
  RpcClient data_rpc_;
  std::optional<DiskClient> disks_;  // Created with the first writer.
  Semaphore reclaim_permits_;
  std::map<VolumeId, VolumeWork> work_;
  TaskScope tasks_;
};

}  // namespace firn
