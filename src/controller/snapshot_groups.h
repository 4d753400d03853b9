// Creates one crash-consistent snapshot of several volumes, and deletes the snapshots of an
// incomplete one. journal/snapshot-groups.md derives the protocol.
#pragma once

#include <set>

#include "controller/snapshot_coordinator.h"
#include "metadata/snapshot_group_record.h"
#include "rpc/snapshot_group_messages.h"

namespace firn {

class SnapshotGroups {
 public:
  SnapshotGroups(ClusterContext& context, SnapshotCoordinator& coordinator);

  // Accepts 1 to kSnapshotGroupSizeMax distinct volumes, attached or not.
  Task<Result<CreateSnapshotGroupRequest::Reply>> create_group(CreateSnapshotGroupRequest request);

 private:
  class VolumeLock;
  using Snapshots = std::vector<SnapshotInfo>;

  // Fails with ErrorCode::Busy if a step came too late.
  Task<Result<Snapshots>> attempt_creation(CreateSnapshotGroupRequest request,
                                           Duration hold_timeout);
  // Ends the attempts of `group`, and returns the snapshots that they have created. One that may
  // have been deleted since, also with its volume, has the id 0. One that never existed has no
  // value.
  Task<Result<std::vector<std::optional<SnapshotInfo>>>> abort_attempts(SnapshotGroupRecord group);
  // Deletes the snapshots of the record `name` if one never existed, and then the record.
  Task<Result<void>> resolve_record(std::string name);
  Task<> run_reconciliation();

  ClusterContext& context_;
  SnapshotCoordinator& coordinator_;
  RecordCache<SnapshotGroupRecord> records_;
  std::set<VolumeId> locked_volume_ids_;
  Condition volumes_unlocked_;
  std::map<std::string, TaskScope> resolutions_;
  TaskScope tasks_;
};

}  // namespace firn
