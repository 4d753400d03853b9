// Brings every column of every ready volume back to three active members: plans membership
// changes, installs them on the members, and schedules the copies.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_context.h"
#include "controller/disk_monitor.h"
#include "controller/repair_planner.h"
#include "rpc/admin_messages.h"

namespace firn {

class RepairScheduler {
 public:
  RepairScheduler(ClusterContext& context, const DiskMonitor& monitor, GarbageMonitor& garbage);

  // Sends the column's state to `disk_id` again, and so learns whether it has the column.
  void verify_replica(ColumnId column_id, DiskId disk_id);
  // Takes the latest listing of the disk. A member that is still catching up after
  // `retry_delay_max` joins its column again, and is replaced if it has no space for the copy.
  void record_catch_ups(DiskId disk_id, const std::vector<ColumnSummary>& columns);
  // Returns the disks that have been removed from a column since the last call.
  std::vector<DiskId> take_removed_members() { return std::exchange(removed_members_, {}); }

  // Adds the columns that wait for space, and some of those whose retries have reached
  // `retry_delay_max`.
  void report_blocked_repairs(ControllerProgress& progress) const;

  // See RepairPlanner for these five.
  bool has_catch_ups(DiskId disk_id) const { return planner_.has_catch_ups(disk_id); }
  bool is_catching_up(ColumnId column_id, DiskId disk_id) const {
    return planner_.is_catching_up(column_id, disk_id);
  }
  void set_move_source(ColumnId column_id, DiskId disk_id) {
    planner_.set_move_source(column_id, disk_id);
  }
  void clear_move_source(ColumnId column_id) { planner_.clear_move_source(column_id); }
  bool is_same_domain(DiskId first_id, DiskId second_id) const {
    return planner_.is_same_domain(first_id, second_id);
  }

  // The number of columns whose joining member could be copied to in the latest scan.
  size_t get_joining_count() const { return joining_count_; }

 private:
  struct CopyCandidate {
    ReplicaTarget target;
    std::vector<DiskId> source_ids;
    std::optional<ProvenReplica> survivor;
    bool permits_promotion = true;
  };

  // The copies of one volume as of its latest scan, which each event of its columns repeats.
  struct VolumeCopies {
    std::vector<CopyCandidate> candidates;
    std::vector<CopyCandidate> running_copies;
    size_t joining_count = 0;
    // Targets of columns with one copy that are about to be ready. They keep their turn.
    size_t preparing_single_copy_count = 0;
  };

  void request_scan();
  void request_volume_scan(VolumeId volume_id);
  Task<> run_scans();
  Task<> forward_column_sizes();
  void start_pass(bool is_full);
  // Returns the work, in tracked columns.
  size_t rescan_volume(VolumeId volume_id, bool is_full);
  void scan_volume(const VolumeRecord& volume, bool is_full);
  void track_members(const ColumnMembership& membership, TrackedColumn& column);
  void install_state(const VolumeRecord& volume, uint32_t column_index, TrackedColumn& column);
  void prove_survivor(const VolumeRecord& volume, uint32_t column_index, TrackedColumn& column);
  void collect_copy(const VolumeRecord& volume, uint32_t column_index, TrackedColumn& column,
                    VolumeCopies& copies);
  void start_copies();

  Task<> update_columns(std::string name, VolumeId volume_id);
  void handle_committed_update(const VolumeRecord& previous, const VolumeRecord& volume);

  bool can_send(DiskId disk_id, const TrackedReplica& replica) const;
  // Sends `creation` to a joining member, and only its target to any other.
  Task<> send_state(TrackedReplica& replica, CreateColumnRequest creation);
  Task<> send_copy(TrackedReplica& replica, ReplicaTarget target,
                   std::optional<ProvenReplica> survivor, bool permits_promotion);
  void handle_failure(TrackedReplica& replica, const ReplicaTarget& target, const Error& error,
                      TimePoint request_time);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  GarbageMonitor& garbage_;
  bool scan_requested_ = false;          // For all tracked columns.
  std::set<VolumeId> named_volume_ids_;  // An event concerns their tracked columns.
  // The volumes that the current pass has yet to scan. A full pass also finds new problems.
  std::set<VolumeId> pass_volume_ids_;
  bool is_full_pass_ = false;
  TimePoint full_pass_time_;  // When the next one is due.
  std::map<VolumeId, VolumeCopies> copies_;
  Condition scan_condition_;
  uint64_t scan_number_ = 0;
  ChangedRecords<VolumeRecord> changed_volumes_{context_.volumes};
  // As of the latest full scan.
  std::set<DiskId> replaceable_ids_;
  std::set<DiskId> down_ids_;
  std::set<std::pair<VolumeId, std::string>> volume_names_;
  RecordCache<VolumeRecord>::Subscription name_subscription_{
      context_.volumes, [this](const VolumeRecord* previous, const VolumeRecord* current) {
        if (previous != nullptr) {
          volume_names_.erase({previous->id, previous->name});
          if (copies_.contains(previous->id)) {
            request_volume_scan(previous->id);
          }
        }
        if (current != nullptr) {
          volume_names_.emplace(current->id, current->name);
        }
      }};
  // Built on first use and kept for some reconcile intervals, because that reads all volume
  // records. Scans have their own, because their plans are not committed and must add no load.
  std::optional<Topology> scan_topology_;
  std::optional<Topology> update_topology_;
  TimePoint topology_expiry_time_;
  size_t joining_count_ = 0;
  std::vector<DiskId> removed_members_;
  SurvivorProver survivors_{context_, monitor_, [this] { request_scan(); }};
  std::map<ColumnId, TrackedColumn> columns_;  // Only columns that need, or recently needed, work.
  RepairPlanner planner_{context_, monitor_, garbage_, survivors_, columns_};
  Semaphore update_permits_;
  std::map<VolumeId, TaskScope> updates_;
  TaskScope tasks_;
};

}  // namespace firn
