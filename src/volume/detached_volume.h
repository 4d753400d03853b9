// The writer of a volume without an attachment. It changes snapshots and frees space, but serves no
// I/O, and so needs neither a write buffer nor a lease wait.
#pragma once

#include <numeric>
#include <optional>

#include "volume/columns/column_monitor.h"
#include "volume/snapshot/mirror_space.h"
#include "volume/snapshot/snapshot_manager.h"

namespace firn {

struct GarbageReport {
  uint64_t live_bytes = 0;  // Includes the data of snapshots.
  uint64_t garbage_bytes = 0;
  uint64_t excess_bytes = 0;  // The part above the allowance, as far as cleaning can free it.
  double free_fraction = 1;   // The mean of the columns.
};

// Reads the latest checkpoint of a detached volume, and fences nobody. Fails with
// ErrorCode::Conflict if its root is not of the record's generation: a salvage, which writes no
// root, may then be running.
Task<Result<GarbageReport>> measure_garbage(VolumeEnvironment environment, VolumeRecord record);

// Destroying a DetachedVolume is equivalent to a crash.
class DetachedVolume {
 public:
  // `record` carries the generation that this writer owns.
  DetachedVolume(VolumeEnvironment environment, const VolumeRecord& record);

  // Lets a rollback that frees nothing take a slot of the reserve of full disks for its checkpoint.
  void allow_rollback_in_reserve() { may_roll_back_in_reserve_ = true; }
  // Commits a root of this generation. If `first_change` is a rollback, that root has the
  // snapshot's map. The root of a retired volume has only what its clones need.
  Task<Result<void>> recover(SnapshotChange first_change);
  // Fences the columns and fails if recover() would refuse `rollback`, but commits nothing. No
  // other call may follow.
  Task<Result<void>> check_rollback(SnapshotChange rollback);
  // See SnapshotManager. A rollback must have been passed to recover(). SnapshotAction::GetState
  // also starts to free space.
  Task<Result<SnapshotState>> apply_change(SnapshotChange change);

  Generation get_generation() const { return store_.columns.get_generation(); }
  const Result<void>& check_health() const { return store_.columns.check_health(); }
  void fail(Error error) { store_.columns.fail(std::move(error)); }
  uint64_t get_size() const { return store_.size_bytes; }
  uint64_t get_live_bytes() const { return store_.map.get_live_bytes(); }
  uint64_t get_stored_bytes() const { return store_.extents.get_stored_bytes(); }
  uint64_t get_mirror_snapshot_bytes() const { return firn::get_mirror_snapshot_bytes(store_); }
  uint64_t get_snapshot_bytes() const { return store_.extents.get_retained_space().charged_bytes; }
  std::optional<uint64_t> get_used_bytes() const { return SpaceView(store_).get_used_bytes(); }
  uint64_t get_garbage_bytes() const {
    const std::vector<uint64_t> sizes = SpaceView(store_).list_column_garbage();
    return std::reduce(sizes.begin(), sizes.end());
  }

 private:
  Task<Result<void>> run_recovery(SnapshotChange first_change);
  // Loads the latest checkpoint with the map of `snapshot`, or with none, and ignores the log.
  Task<Result<void>> replace_map(std::optional<SnapshotChange> snapshot);
  bool is_checkpoint_due();
  Task<> free_space();

  VolumeStore store_;
  bool may_roll_back_in_reserve_ = false;
  bool is_space_freed_ = false;
  std::optional<ColumnMonitor> monitor_;
  std::optional<LogView> log_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<SnapshotManager> snapshots_;
  TaskScope freeing_;
};

}  // namespace firn
