// Separates members that share a failure domain, drains disks and levels their fill.
// A move starts by adding the target as a fourth, joining
// member; the RepairScheduler then copies to it and exchanges it for the source in one change. A
// column never has fewer than three copies because of a move, and a new leader finishes the moves
// of its predecessor.
#pragma once

#include <list>
#include <map>
#include <string>

#include "controller/move_plan.h"
#include "controller/repair_scheduler.h"
#include "rpc/admin_messages.h"

namespace firn {

class MoveScheduler {
 public:
  MoveScheduler(ClusterContext& context, const DiskMonitor& monitor, GarbageMonitor& garbage,
                RepairScheduler& repair);

  ControllerProgress get_progress() const;

 private:
  struct Move : ColumnMove {
    std::string volume_name;
    uint32_t version = 0;  // The first in which the target is a member; 0 until that is committed.
    TaskScope start;
  };

  Task<> run_moves();
  Task<> run_rate_samples();
  void observe_disks();
  void remove_finished_moves();
  bool is_plan_due();
  bool has_separable_column();
  // See MovePlanInput::server_dependencies.
  std::map<VolumeId, std::set<uint32_t>> find_server_dependencies();
  bool has_running_repair() const;
  Task<> compute_plan();
  bool is_movable(const ColumnMembership& membership) const;
  void start_moves();
  Task<> start_move(Move& move);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  GarbageMonitor& garbage_;
  RepairScheduler& repair_;
  // The healthy disks. The queue is discarded when these two change.
  std::set<DiskId> target_ids_;
  std::set<DiskId> draining_ids_;
  std::set<DiskId> known_disk_ids_;  // Every disk that has been in `target_ids_`.
  std::map<std::pair<ColumnId, DiskId>, TimePoint> hold_end_times_;
  bool is_rebalancing_ = false;  // From the start deviation until a plan is empty.
  bool was_imbalanced_ = false;
  TimePoint next_check_time_;
  TimePoint next_plan_time_;
  TimePoint next_domain_check_time_;
  // The volumes whose columns may share a failure domain.
  ChangedRecords<VolumeRecord> unchecked_volumes_{context_.volumes};
  TimePoint next_dependency_check_time_;
  bool has_server_dependency_ = false;  // From a check until the next plan.
  // The volumes that may have one server in every column.
  ChangedRecords<VolumeRecord> dependent_volumes_{context_.volumes};
  bool have_disks_changed_ = false;
  RecordCache<DiskRecord>::Subscription disk_subscription_{
      context_.disks, [this](const DiskRecord*, const DiskRecord*) { have_disks_changed_ = true; }};
  Semaphore start_permits_{context_.options.metadata_concurrency};
  std::list<Move> queued_moves_;
  std::list<Move> running_moves_;
  std::set<DiskId> blocked_disk_ids_;
  uint64_t copied_bytes_per_second_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
