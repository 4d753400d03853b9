// Changes the snapshot catalog of a volume, one committed checkpoint per change.
#pragma once

#include <memory>

#include "rpc/snapshot_messages.h"
#include "volume/snapshot/group_cut.h"
#include "volume/snapshot/snapshot_sweeper.h"

namespace firn {

SnapshotInfo describe_snapshot(const SnapshotCatalog& catalog, const SnapshotEntry& snapshot);

class SnapshotManager {
 public:
  // Requires a committed checkpoint of this generation.
  SnapshotManager(VolumeStore& store, LogView log, Checkpointer& checkpointer);

  // A new snapshot holds every operation that is durable at the call. Returns when the change is
  // committed or the writer has failed. Cancelling the call does not cancel the change.
  Task<Result<SnapshotState>> apply_change(SnapshotChange change);
  SnapshotSweeper& get_sweeper() { return sweeper_; }

 private:
  struct Call {
    SnapshotChange change;
    std::optional<Result<SnapshotState>> reply;
    std::optional<GroupCut> cut;  // For SnapshotAction::PrepareGroup.
  };

  // Returns once a write set has accepted a request that was sent after `start_time`. A change that
  // commits nothing is otherwise answered from a catalog that a successor may have changed.
  Task<Result<void>> confirm_generation(TimePoint start_time);
  // HoldFlushes and ReleaseFlushes continue the call of their PrepareGroup.
  Result<std::shared_ptr<Call>> start_call(SnapshotChange change);
  Task<> run_call(std::shared_ptr<Call> call);
  Task<Result<void>> run_action(Call& call, SnapshotState& state);
  Task<Result<void>> create_snapshot(Call& call, SnapshotState& state);
  Task<Result<void>> add_clone(const SnapshotChange& change, SnapshotState& state);
  Task<Result<CloneBase>> write_clone_base(SnapshotEntry snapshot);
  // Returns whether the catalog has changed.
  bool release_clones(std::span<const VolumeId> clone_ids);
  Task<> commit_catalog();

  VolumeStore& store_;
  LogView log_;
  SnapshotCatalog& catalog_;
  Checkpointer& checkpointer_;
  WorkQueue work_;
  Semaphore catalog_mutex_{1};
  size_t call_count_ = 0;
  std::vector<std::shared_ptr<Call>> group_calls_;  // Those with a `cut` and no `reply`.
  // Of the snapshot that was cloned last, so that a burst of clones reads its directory once.
  std::pair<SnapshotId, uint64_t> cloned_live_bytes_;
  SnapshotSweeper sweeper_;
  TaskScope calls_;
};

}  // namespace firn
