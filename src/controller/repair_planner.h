// Derives the next membership of a column from the state of its disks and of their repairs.
#pragma once

#include <map>
#include <optional>

#include "controller/cluster_context.h"
#include "controller/copy_space.h"
#include "controller/disk_monitor.h"
#include "controller/tracked_column.h"

namespace firn {

struct ColumnPlan {
  ColumnMembership membership;
  bool lacks_space = false;  // The write set stays incomplete, because a disk has no space for it.
};

class RepairPlanner {
 public:
  // All arguments must outlive this object.
  RepairPlanner(const ClusterContext& context, const DiskMonitor& monitor, GarbageMonitor& garbage,
                const SurvivorProver& survivors, const std::map<ColumnId, TrackedColumn>& columns)
      : context_(context),
        monitor_(monitor),
        garbage_(garbage),
        survivors_(survivors),
        columns_(columns) {}

  // Takes the latest listing of the disk. Returns the columns that have been catching up for
  // `retry_delay_max`.
  std::vector<ColumnId> record_catch_ups(DiskId disk_id, const std::vector<ColumnSummary>& columns);
  bool has_catch_ups(DiskId disk_id) const { return catch_ups_.contains(disk_id); }
  bool is_catching_up(ColumnId column_id, DiskId disk_id) const;
  // Names the member that the column's move is to remove. Without it, a move removes a draining
  // member, or else the fullest.
  void set_move_source(ColumnId column_id, DiskId disk_id) { move_sources_[column_id] = disk_id; }
  void clear_move_source(ColumnId column_id) { move_sources_.erase(column_id); }
  bool is_same_domain(DiskId first_id, DiskId second_id) const;
  CopySpace& get_copy_space() const;
  MemberObservation observe_member(ColumnId column_id, const ColumnMembership& membership,
                                   DiskId disk_id) const;
  ColumnPlan plan_column(const VolumeRecord& volume, uint32_t column_index,
                         std::optional<Topology>& topology) const;
  // Reserves the space of the joining members of a plan that the cache of records lacks.
  void record_joining_members(ColumnId column_id, const ColumnMembership& membership);
  void reset_copy_space() { copy_space_.reset(); }
  void reset_caches();

 private:
  struct CatchUp {
    uint32_t version = 0;
    TimePoint start_time;
    bool is_stalled = false;
  };

  bool has_space_for_copy(ColumnId column_id, const ColumnMembership& membership,
                          DiskId disk_id) const;

  const ClusterContext& context_;
  const DiskMonitor& monitor_;
  GarbageMonitor& garbage_;
  const SurvivorProver& survivors_;
  const std::map<ColumnId, TrackedColumn>& columns_;
  mutable std::optional<Topology> domain_topology_;  // Without loads.
  mutable std::optional<CopySpace> copy_space_;
  std::map<ColumnId, DiskId> move_sources_;
  std::map<DiskId, std::map<ColumnId, CatchUp>> catch_ups_;
};

}  // namespace firn
