// Frees the space in retained extents, which the cleaner leaves alone, and flattens clones.
#pragma once

#include <string>

#include "volume/checkpoint/checkpointer.h"
#include "volume/snapshot/snapshot_moves.h"
#include "volume/snapshot/sweep_planner.h"

namespace firn {

class SnapshotSweeper {
 public:
  // Whoever changes `store.catalog` holds `catalog_mutex` until the change is committed.
  SnapshotSweeper(VolumeStore& store, LogView log, Checkpointer& checkpointer,
                  Semaphore& catalog_mutex);

  // Starts the background task, unless it runs.
  void start();
  // Call it with the mutex held, before committing a change that leaves data without a reference.
  void request_sweep();
  // Call it with the mutex held, after committing a snapshot.
  void report_new_snapshot();

  bool has_work() const;
  // Empty unless the latest sweep failed.
  const std::string& get_error() const { return error_; }

 private:
  // The garbage of retained extents above their allowance.
  uint64_t get_excess_bytes() const;
  Task<> run_sweeps();
  Task<Result<void>> sweep();
  Task<Result<bool>> should_patch_directories(const MoveList& list);
  Task<SnapshotCatalog> get_committed_catalog();
  // Releases the extents that no snapshot refers to, and returns the references. If a page is
  // unreadable, releases only extents that are newer than it, and fails.
  Task<Result<std::vector<ExtentReferences>>> run_reference_scan();
  // Selects the victims whose moves fit the share of `account`, and charges those to it.
  Task<Result<SweepPass>> plan_pass(std::span<const ExtentReferences> references,
                                    uint64_t freed_bytes_min, MemoryBudget::Account& account);
  Task<Result<void>> empty_victims(SweepPass pass);
  Task<Result<void>> apply_moves(const MoveTable& moves, bool patches_directories);

  VolumeStore& store_;
  LogView log_;
  Checkpointer& checkpointer_;
  Semaphore& catalog_mutex_;
  WorkQueue work_;
  SweepState& state_ = store_.sweep_state;
  std::string error_;
  Condition work_added_;
  TaskScope task_;
};

}  // namespace firn
