// Scrubs every column once per scrub interval. The interval is divided into slots, a hash assigns
// each column to one, and the metadata store holds the first unfinished slot and those with
// deferred replicas, so a new leader continues there.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "controller/cluster_context.h"
#include "controller/disk_monitor.h"

namespace firn {

class ScrubScheduler {
 public:
  ScrubScheduler(ClusterContext& context, const DiskMonitor& monitor);

 private:
  // Each replica with the name of its volume.
  using ReplicaSet = std::set<std::tuple<std::string, ColumnId, DiskId>>;

  Task<> run_slots();
  Task<> run_deferred_scrubs();
  Task<> start_slot(uint64_t slot_number);
  Task<> scrub_column(std::string volume_name, ColumnId column_id);
  Task<> scrub_member(std::string volume_name, ColumnId column_id, DiskId disk_id);
  Task<Result<void>> scrub_replica(std::string volume_name, ColumnId column_id, DiskId disk_id);
  Task<std::optional<std::string>> wait_for_value(std::string key);
  Task<Result<void>> save_cursor(uint32_t slot_index, std::optional<std::string> deferred_slots);
  // `slot_number` is the latest that has started. Returns no value without deferred replicas.
  std::optional<std::string> format_deferred_slots(uint64_t slot_number) const;
  void restore_deferred_replicas(const std::string& deferred_slots);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  ReplicaSet deferred_replicas_;  // Their disk did not respond at their time.
  ReplicaSet retried_replicas_;   // Those that the current retry has yet to finish.
  std::optional<std::string> saved_deferred_slots_;
  std::map<ColumnId, uint64_t> running_columns_;  // With the number of the slot that started each.
  Condition column_finished_;
  bool is_cursor_due_ = false;  // A column has finished since the cursor was saved.
  TaskScope tasks_;
};

}  // namespace firn
