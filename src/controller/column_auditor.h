// Compares the columns that each disk has with the volume records. Drops the columns of deleted
// volumes and of replaced members, and reports members whose column is missing or out of date, and
// volumes without a record. Gives unregistered members a placeholder record, and marks the records
// that are older than the disks.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/cluster_context.h"
#include "controller/disk_monitor.h"
#include "controller/repair_scheduler.h"

namespace firn {

class ColumnAuditor {
 public:
  ColumnAuditor(ClusterContext& context, const DiskMonitor& monitor, RepairScheduler& repair);

  // Audits the disk as soon as it is healthy.
  void request_audit(DiskId disk_id) { disks_[disk_id].due_time = {}; }
  // The disks that are not lost, and whose columns were last compared with the records before
  // `start_time`, before a rollback of the metadata store, or never.
  std::vector<DiskRecord> list_unaudited_disks(TimePoint start_time) const;
  // Whether the disk may be a member of a column that no record shows.
  bool may_hold_unrecorded_volume(DiskId disk_id) const;
  // The volumes on the disks that have no record and are not known to be deleted.
  std::vector<VolumeId> list_unrecorded_volumes() const;
  // Fails with ErrorCode::Conflict if one of them has `name` in its label, and with
  // ErrorCode::Unavailable if a rebuild has reserved it.
  Task<Result<void>> check_name_unused(std::string name) const;
  // Fails with ErrorCode::Unavailable if silent servers may hold all disks of an unrecorded volume.
  Task<Result<void>> check_no_hidden_volume() const;
  // Adds a recent failure of that check, if the same disks are still silent.
  void report_blocked_creations(ControllerProgress& progress) const;

 private:
  struct AuditedDisk {
    uint64_t incarnation = 0;
    TimePoint due_time;
    TimePoint manifest_refresh_time;      // See ListColumnsRequest::refreshes_manifests.
    std::optional<TimePoint> audit_time;  // When the latest complete audit started.
    std::set<VolumeId> unrecorded_ids;
  };
  struct Listing {
    DiskId disk_id = 0;
    std::map<ColumnId, ColumnState> columns;
    std::set<VolumeId> unrecorded_ids;
    bool refreshes_manifests = false;
  };

  // The disks of the silent servers, except those that this leader has audited.
  std::vector<DiskRecord> list_unseen_server_disks() const;
  Task<> run_creation_checks();
  Task<> run_audits();
  std::vector<Listing> select_due_disks();
  Task<Result<void>> list_columns(Listing& listing);
  Task<bool> mark_outdated_records(const std::vector<Listing>& listings);
  void remove_member_columns(std::vector<Listing>& listings);
  Task<Result<void>> drop_orphan_columns(Listing& listing);
  Task<Result<void>> install_membership(VolumeRecord volume, uint32_t column_index);
  Task<Result<void>> drop_unused_column(VolumeRecord volume, ReplicaTarget listed);
  Task<Result<void>> drop_orphan_column(Listing& listing, ColumnId column_id);
  Task<Result<void>> read_unrecorded_name(DiskId disk_id, ColumnId column_id);
  void record_unrecorded_volumes(Listing& listing);
  Task<> run_member_checks();
  Task<Result<void>> register_unknown_members(std::string volume_name);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  RepairScheduler& repair_;
  std::map<DiskId, AuditedDisk> disks_;
  std::map<VolumeId, std::string> unrecorded_names_;
  Revision store_revision_ = 0;  // As of the last selection of disks.
  Result<void> creation_check_;
  std::vector<DiskRecord> checked_disks_;  // The silent disks of `creation_check_`.
  TaskScope tasks_;
};

}  // namespace firn
