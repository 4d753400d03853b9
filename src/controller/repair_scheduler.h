// Brings every column of every ready volume back to three active members: plans membership
// changes, installs them on the members, and schedules the copies.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_context.h"
#include "controller/copy_space.h"
#include "controller/disk_monitor.h"
#include "controller/survivor_prover.h"

namespace firn {

class RepairScheduler {
 public:
  RepairScheduler(ClusterContext& context, const DiskMonitor& monitor, GarbageMonitor& garbage);

  // Sends the column's state to `disk_id` again, and so learns whether it has the column.
  void verify_replica(ColumnId column_id, DiskId disk_id);
  // Takes the latest listing of the disk. A member that is still catching up after
  // `retry_delay_max` joins its column again, and is replaced if it has no space for the copy.
  void record_catch_ups(DiskId disk_id, const std::vector<ColumnSummary>& columns);
  bool has_catch_ups(DiskId disk_id) const { return catch_ups_.contains(disk_id); }
  bool is_catching_up(ColumnId column_id, DiskId disk_id) const;
  // Returns the disks that have been removed from a column since the last call.
  std::vector<DiskId> take_removed_members() { return std::exchange(removed_members_, {}); }
  void request_scan();

  // Names the member that the column's move is to remove. Without it, a move removes a draining
  // member, or else the fullest.
  void set_move_source(ColumnId column_id, DiskId disk_id) { move_sources_[column_id] = disk_id; }
  void clear_move_source(ColumnId column_id) { move_sources_.erase(column_id); }
  // The number of columns whose joining member could be copied to in the latest scan.
  size_t get_joining_count() const { return joining_count_; }
  bool is_same_domain(DiskId first_id, DiskId second_id) const;

 private:
  // Consecutive requests to a joining member that have failed for lack of an answer.
  struct FailureSeries {
    uint32_t count = 0;
    TimePoint first_time;
    TimePoint last_time;
  };

  // What this leader has learned about one member. Losing it only repeats requests.
  struct Replica {
    MemberState state = MemberState::Active;
    uint64_t incarnation = 0;
    uint32_t installed_version = 0;
    uint32_t copied_version = 0;
    uint32_t survivor_copy_version = 0;  // Of a protective copy, which permits no promotion.
    bool lacks_column = false;
    bool is_copying = false;
    bool is_replacement = false;  // This leader has added it, and it has not been active.
    TimePoint no_space_time;      // Until then the member is replaced instead of retried.
    bool has_column = false;      // It has accepted a state, so it may hold a partial copy.
    FailureSeries failures;
    TimePoint retry_time;
    Duration retry_delay{};
    // A member that writers keep marking absent, although it answers probes, waits ever longer.
    TimePoint rejoin_time;
    Duration rejoin_delay{};
    TaskScope request;  // At most one.
  };

  struct Column {
    bool is_promotion_prepared(uint32_t version) const {
      return skipped_version == version && skip_count >= kWitnessSkipCount;
    }

    std::map<DiskId, Replica> replicas;
    // Disks that have left the write set while joining. Cleared when no member is joining.
    std::set<DiskId> abandoned_target_ids;
    SurvivorProof survivor_proof;
    // This leader has reached `skipped_version` by `skip_count` consecutive skips of the margin.
    uint32_t skipped_version = 0;
    uint32_t skip_count = 0;
    TimePoint expiry_time;  // Extended while work remains.
    uint64_t scan_number = 0;
  };

  struct CatchUp {
    uint32_t version = 0;
    TimePoint start_time;
    bool is_stalled = false;
  };

  struct CopyCandidate {
    const VolumeRecord* volume = nullptr;
    uint32_t column_index = 0;
    DiskId disk_id = 0;
    std::vector<DiskId> source_ids;
    std::optional<ProvenReplica> survivor;
    bool permits_promotion = true;
  };

  struct Scan {
    std::vector<CopyCandidate> candidates;
    std::map<DiskId, uint32_t> target_counts;
    std::map<DiskId, uint32_t> source_counts;
    uint32_t copy_count = 0;
    size_t joining_count = 0;
    bool is_full =
        false;  // Otherwise it covers only the columns in `columns_`, and no new problem.
    // Targets of columns with one copy that are about to be ready. They keep their turn.
    size_t preparing_single_copy_count = 0;
  };

  Task<> run_scans();
  Task<> forward_column_sizes();
  std::vector<const VolumeRecord*> select_volumes(bool is_full);
  void scan_volume(const VolumeRecord& volume, Scan& scan);
  void track_members(const ColumnMembership& membership, Column& column);
  void install_state(const VolumeRecord& volume, uint32_t column_index, Column& column);
  void prove_survivor(const VolumeRecord& volume, uint32_t column_index, Column& column);
  void collect_copy(const VolumeRecord& volume, uint32_t column_index, Column& column, Scan& scan);
  void start_copies(Scan& scan);

  CopySpace& get_copy_space() const;
  bool has_space_for_copy(ColumnId column_id, const ColumnMembership& membership,
                          DiskId disk_id) const;
  MemberObservation observe_member(ColumnId column_id, const ColumnMembership& membership,
                                   DiskId disk_id) const;
  ColumnMembership plan_column(const VolumeRecord& volume, uint32_t column_index,
                               std::optional<Topology>& topology) const;
  Task<> update_columns(std::string name, VolumeId volume_id);
  void handle_committed_update(const VolumeRecord& previous, const VolumeRecord& volume);

  bool can_send(DiskId disk_id, const Replica& replica) const;
  // Sends `creation` to a joining member, and only its target to any other.
  Task<> send_state(Replica& replica, CreateColumnRequest creation);
  Task<> send_copy(Replica& replica, ReplicaTarget target, std::optional<ProvenReplica> survivor,
                   bool permits_promotion);
  void handle_failure(Replica& replica, const ReplicaTarget& target, const Error& error,
                      TimePoint request_time);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  GarbageMonitor& garbage_;
  bool scan_requested_ = false;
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
        }
        if (current != nullptr) {
          volume_names_.emplace(current->id, current->name);
        }
      }};
  // Built on first use and kept for one reconcile interval, because that reads all volume records.
  // Scans have their own, because their plans are not committed and must add no load.
  std::optional<Topology> scan_topology_;
  std::optional<Topology> update_topology_;
  mutable std::optional<Topology> domain_topology_;  // Without loads.
  mutable std::optional<CopySpace> copy_space_;
  TimePoint topology_expiry_time_;
  std::map<ColumnId, DiskId> move_sources_;
  std::map<DiskId, std::map<ColumnId, CatchUp>> catch_ups_;
  size_t joining_count_ = 0;
  std::vector<DiskId> removed_members_;
  SurvivorProver survivors_{context_, monitor_, [this] { request_scan(); }};
  std::map<ColumnId, Column> columns_;  // Only columns that need, or recently needed, work.
  Semaphore update_permits_;
  std::map<VolumeId, TaskScope> updates_;
  TaskScope tasks_;
};

}  // namespace firn
