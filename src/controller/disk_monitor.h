// Probes every disk, keeps the states in the disk records current, and runs the grace periods.
// A new leader starts all grace periods again.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "controller/cluster_context.h"
#include "controller/garbage_monitor.h"
#include "controller/membership_plan.h"
#include "controller/topology.h"

namespace firn {

// A controller to which only such a part of the servers responds may be the one that is cut off.
inline bool is_server_minority(size_t responding_count, size_t server_count) {
  return responding_count * 2 < server_count;
}

class DiskMonitor {
 public:
  // A disk for which `may_hold_unrecorded_volume` is true is not declared lost.
  DiskMonitor(
      ClusterContext& context, const GarbageMonitor& garbage,
      std::function<bool(DiskId)> may_hold_unrecorded_volume = [](DiskId) { return true; });

  DiskCondition get_condition(DiskId disk_id) const;
  // Returns the disks whose condition is at least `condition_min`.
  std::set<DiskId> list_disks_in_condition(DiskCondition condition_min) const;
  // The disks whose latest probe got no reply, in id order.
  std::vector<DiskId> list_silent_disks() const;
  // Whether fewer than half of the servers answer, so that this controller may be cut off.
  bool is_isolated() const { return isolated_; }
  // Returns when the outage of each missing disk began. Omits the time that maintenance, the outage
  // of a whole rack or the controller's isolation explains.
  std::map<DiskId, TimePoint> list_unexplained_outages() const;
  // Changes whenever a disk answers for the first time since an outage or a restart.
  uint64_t get_return_count() const { return return_count_; }
  // Returns the reply to the latest probe, or null if it failed. Invalid after a suspension.
  const DiskStatus* find_status(DiskId disk_id) const;
  // Combines that reply with the latest sample of the garbage. Returns zeros without a reply.
  DiskSpace get_space(DiskId disk_id) const;
  // A server that has just restarted has registered its disks as Up, but their latest probes have
  // failed. Waits until such disks answer, or until a new probe of them must have ended.
  Task<> wait_for_registered_disks(const std::vector<DiskRecord>& disks) const;
  // A disk is usable unless it is known to be down, live data has filled it to its reserve, or it
  // has its maximum of columns.
  Topology build_topology(const std::vector<DiskRecord>& disks) const;
  // Likewise, for the cached disk records.
  Topology build_topology() const;
  // Returns the cached disk records, with the state Lost for each disk that is to be replaced. A
  // rack of such disks is no failure domain, so the servers of two other racks take its copies.
  std::vector<DiskRecord> list_disks_for_repair() const;
  // If the usable disks of `topology` span two failure domains, makes those of a third usable,
  // which are down or in maintenance. A new volume can then start on two copies.
  void add_unavailable_domain(Topology& topology, const std::vector<DiskRecord>& disks) const;

 private:
  struct MonitoredDisk {
    std::optional<DiskStatus> status;
    TimePoint probe_time;  // When the latest finished probe started.
    DiskState recorded_state = DiskState::Up;
    TimePoint record_time;       // When `recorded_state` changed.
    uint32_t failure_count = 0;  // Consecutive probes without a reply.
    // Since when probes have failed or reported a failed disk.
    std::optional<TimePoint> outage_time;
    TimePoint isolation_time;  // When the controller last seemed cut off, or maintenance last held.
    TimePoint rack_outage_time;  // When the disk's whole rack was last down.
    DiskCondition condition = DiskCondition::Unknown;
    bool grace_period_ended = false;
    bool is_outage_explained = false;  // One of those two times is the latest evaluation.
    TaskScope tasks;
  };

  Task<> run_probes(DiskId disk_id, MonitoredDisk& disk);
  void record_probe(MonitoredDisk& disk, std::optional<DiskStatus> status, TimePoint start_time);
  Task<> run_evaluation();
  Task<> run_record_updates();
  void start_and_stop_probes();
  void evaluate_disks();
  bool is_silent(DiskId disk_id) const;
  bool is_missing(const MonitoredDisk& disk) const;
  std::optional<DiskState> get_observed_state(DiskId disk_id) const;
  Task<Result<void>> write_state(DiskId disk_id, bool declare_lost);
  Task<> declare_unused_disks_lost();

  ClusterContext& context_;
  const GarbageMonitor& garbage_;
  std::function<bool(DiskId)> may_hold_unrecorded_volume_;
  std::unordered_map<DiskId, MonitoredDisk> disks_;
  bool isolated_ = false;
  uint64_t return_count_ = 0;
  bool have_records_changed_ = false;
  RecordCache<DiskRecord>::Subscription subscription_{
      context_.disks,
      [this](const DiskRecord*, const DiskRecord*) { have_records_changed_ = true; }};
  TaskScope tasks_;
};

}  // namespace firn
