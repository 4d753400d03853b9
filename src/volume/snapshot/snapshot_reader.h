// Reads the snapshots of a volume from any host, without its writer and without fencing it.
//
// The writer may move or delete extents at any time. Their content never changes and is verified,
// so a stale view can only fail or wait. The reader then loads the latest root and tries again.
#pragma once

#include <functional>
#include <memory>

#include "rpc/snapshot_messages.h"
#include "volume/log/volume_reader.h"
#include "volume/snapshot/snapshot_history.h"
#include "volume/snapshot/snapshot_moves.h"

namespace firn {

// Joins `range` with the last one if it continues that.
void append_changed_range(std::vector<ChangedRange>& ranges, ChangedRange range);

// The extent table and the catalog of one root.
struct SnapshotView {
  SnapshotView(VolumeEnvironment environment, const VolumeRecord& record);

  Result<const SnapshotEntry*> find_snapshot(SnapshotId id) const;

  VolumeStore store;  // Its map is that of the selected snapshot.
  WorkQueue work;
  VolumeReader reader{store};
  MoveTable moves;
  bool is_selected = false;
  std::optional<MapHistory> comparison;  // The selected base and snapshot.
};

// The snapshots whose maps a reader keeps loaded. An id of 0 selects none.
struct SnapshotSelection {
  SnapshotId snapshot_id = 0;
  SnapshotId base_id = 0;
};

class SnapshotReader {
 public:
  // Must have no effect that a repetition or cancellation would make wrong.
  using Operation = std::function<Task<Result<void>>(SnapshotView&)>;

  enum class RootPolicy : uint8_t {
    Highest,
    Replicated,  // See find_replicated_root().
  };

  SnapshotReader(VolumeEnvironment environment, VolumeRecord record,
                 RootPolicy root_policy = RootPolicy::Highest)
      : environment_(environment), record_(std::move(record)), root_policy_(root_policy) {}

  // Loads a root that is at least as new as every root committed before the call. Fails with
  // ErrorCode::Unavailable after the recovery timeout. The other operations require its success.
  Task<Result<void>> open();
  std::vector<SnapshotInfo> list_snapshots() const;
  std::vector<VolumeId> list_clone_ids() const { return view_->store.catalog.list_clone_ids(); }
  Result<SnapshotInfo> find_snapshot(const std::string& name) const;
  // Call it at most once, and while no other operation runs.
  Task<Result<void>> select_snapshots(SnapshotSelection selection);

  // Runs `operation` until it succeeds, or fails on the latest view. Waits while disks are
  // unreachable.
  Task<Result<void>> run_operation(Operation operation);

  Task<Result<ListSnapshotsRequest::Reply>> measure_usage();
  // Compares the selected snapshots. The range lies within the first of them.
  Task<Result<std::vector<ChangedRange>>> list_changed_ranges(uint64_t offset, uint64_t size);

 private:
  Task<Result<std::shared_ptr<SnapshotView>>> load_view();
  Task<Result<void>> load_root(SnapshotView& view, const Root& root);
  Task<Result<void>> load_selection(SnapshotView& view);
  void start_refresh();
  Task<> refresh_view();

  VolumeEnvironment environment_;
  VolumeRecord record_;
  RootPolicy root_policy_;
  SnapshotSelection selection_;
  std::shared_ptr<SnapshotView> view_;
  uint64_t started_refresh_count_ = 0;
  uint64_t finished_refresh_count_ = 0;
  Result<void> refresh_result_;
  Condition refresh_finished_;
  TaskScope refresh_;
};

}  // namespace firn
