// Asks the agents at intervals how much garbage their volumes have in each column. While a column
// lacks a member, also asks the disks for the size of each column.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "controller/cluster_context.h"
#include "controller/space_usage.h"
#include "rpc/admin_messages.h"

namespace firn {

class GarbageMonitor {
 public:
  explicit GarbageMonitor(ClusterContext& context);

  // Takes a sample now. A volume whose agent does not answer keeps its previous one.
  Task<> refresh_samples();
  // Starts the next periodic sample early, and includes the column sizes in it.
  void request_column_sizes();
  // Whether the latest periodic sample has asked the disks for the column sizes.
  bool has_column_sizes() const { return has_column_sizes_; }
  // Notified when has_column_sizes() becomes true.
  Condition& get_column_sizes_condition() { return column_sizes_listed_; }
  // These return zeros before the first sample. The reference is invalid after a suspension.
  const VolumeSpace& get_volume_space(VolumeId volume_id) const;
  uint64_t get_garbage_bytes(DiskId disk_id) const;
  // On one member. The mean of the volume's columns, unless a disk has listed this one.
  uint64_t get_column_live_bytes(ColumnId column_id) const;
  // The agents that left a request of the latest sample unanswered.
  const std::set<std::string>& get_silent_agents() const { return silent_agents_; }
  // The latest answer for each attached volume of a project.
  const auto& get_usages() const { return usages_; }

 private:
  Task<> run_samples();
  Task<> refresh_column_sizes();

  ClusterContext& context_;
  std::unordered_map<VolumeId, VolumeSpace> volumes_;
  std::map<VolumeId, ControllerProgress::VolumeUsage> usages_;
  DiskGarbage disks_;
  std::map<ColumnId, uint64_t> column_live_bytes_;
  std::set<VolumeId> unanswered_ids_;  // Attached volumes that the latest sample lacks.
  bool has_column_sizes_ = false;
  bool are_column_sizes_requested_ = false;
  Condition column_sizes_requested_;
  Condition column_sizes_listed_;
  std::set<std::string> silent_agents_;
  TaskScope tasks_;
};

}  // namespace firn
