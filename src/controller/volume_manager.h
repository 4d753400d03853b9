// Creates and deletes volumes. A request only writes the lifecycle to the record. A background task
// does the rest, so the same code finishes what an earlier leader left.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "controller/cluster_context.h"
#include "controller/column_auditor.h"
#include "controller/column_counter.h"
#include "controller/disk_monitor.h"
#include "controller/snapshot_coordinator.h"
#include "rpc/control_messages.h"

namespace firn {

// Succeeds if `request` repeats the creation of `volume`.
Result<void> check_same_parameters(const VolumeRecord& volume, const CreateVolumeRequest& request);

class VolumeManager {
 public:
  VolumeManager(ClusterContext& context, const DiskMonitor& monitor, ColumnAuditor& auditor,
                SnapshotCoordinator& snapshots);

  // On success all members have synced the first root and the record is Ready.
  Task<Result<EmptyReply>> create_volume(CreateVolumeRequest request);
  // On success the record is gone. Unreachable disks drop their columns when they return. What
  // clones need of the volume remains under its retired name.
  Task<Result<EmptyReply>> delete_volume(DeleteVolumeRequest request);

 private:
  static constexpr size_t kRunningRequestCountMax = 64;
  static constexpr size_t kRunningTransitionCountMax = 16;

  struct Transition {
    std::string last_error = "it is queued behind other creations and deletions";
    // Why a creation can never succeed. Shared with the callers that wait for it.
    std::shared_ptr<std::string> refusal = std::make_shared<std::string>();
    std::optional<TimePoint> audit_request_time;
    std::map<DiskId, TimePoint> first_failure_times;  // Of disks whose latest creation has failed.
    // Healthy disks that have failed for `missing_timeout`. The volume avoids their servers until
    // then.
    std::map<DiskId, TimePoint> exclusion_end_times;
    // The column index and the disk of each replica whose latest creation has found no space.
    std::set<std::pair<uint32_t, DiskId>> refused_replicas;
    TaskScope task;
  };

  // Shared by the creations that waited for one listing of the disks. Each adds its load.
  struct PlacementSnapshot {
    uint64_t listing_number = 0;
    Topology topology;
    std::vector<CopysetLayer> layers;  // Points into `topology`.
  };

  Task<Result<std::shared_ptr<PlacementSnapshot>>> get_placement_snapshot();
  Task<Result<VolumeRecord>> write_new_record(CreateVolumeRequest request);
  Task<> resume_transitions();
  void start_transition(const std::string& name, VolumeId volume_id);
  Task<Result<void>> wait_for_transition(VolumeRecord volume);
  Task<> run_transition(std::string name, VolumeId volume_id, Transition& transition);
  // Returns true if the volume needs no further step.
  Task<Result<bool>> advance_transition(std::string name, VolumeId volume_id,
                                        Semaphore::Permit& permit);
  // Adds `volume` to `unused_volume_ids_`, or fails until the disks allow that.
  Task<Result<void>> confirm_volume_unused(VolumeRecord volume);
  Result<void> check_deletion_allowed(const VolumeRecord& record) const;
  Task<Result<void>> finish_creation(VolumeRecord volume, Semaphore::Permit& permit);
  // Also registers the volume with its project and parent, and sets the `live_bytes` of a clone.
  Task<Result<Buffer>> get_first_root(VolumeRecord& volume);
  Task<Result<void>> create_replica(const VolumeRecord& volume, ReplicaTarget target, Buffer root,
                                    std::optional<DiskTimestamp> verified_after);
  // Excludes the columns that volumes are still to create on the disk.
  size_t count_free_columns(DiskId disk_id) const;
  // Moves the refused replicas of disks at their maximum of columns, as far as others have room.
  void replace_refused_members(VolumeRecord& volume, const Transition& transition) const;
  void replace_dead_members(VolumeRecord& volume, const std::set<DiskId>& unregistered_ids,
                            const std::set<DiskId>& failing_ids) const;
  Task<Result<void>> finish_deletion(VolumeRecord volume);
  Task<Result<void>> drop_replica(ReplicaTarget target);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  ColumnAuditor& auditor_;
  SnapshotCoordinator& snapshots_;
  ColumnCounter column_counter_{context_.volumes};
  std::map<std::string, Semaphore> project_permits_;  // By project name.
  Semaphore listing_permit_{1};
  uint64_t listing_count_ = 0;  // Listings of the disks that have started.
  std::shared_ptr<PlacementSnapshot> placement_snapshot_;
  // A request holds one until it has written the record.
  Semaphore request_permits_{kRunningRequestCountMax};
  Semaphore transition_permits_{kRunningTransitionCountMax};
  Condition transition_finished_;
  std::map<VolumeId, Transition> transitions_;
  // Creating volumes that hold no data. Any other such record may be that of a metadata store that
  // was rolled back to the creation.
  std::set<VolumeId> unused_volume_ids_;
  TaskScope tasks_;
};

}  // namespace firn
