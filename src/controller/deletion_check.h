// Compares a volume's record with its disks before its deletion. After a rollback of the metadata
// store, the record may lack an attachment or a clone that the deletion would destroy.
#pragma once

#include "client/record_confirmation.h"
#include "controller/cluster_context.h"
#include "controller/disk_monitor.h"

namespace firn {

enum class DeletionCheck : uint8_t {
  Passed,       // The disks know of no attachment and no clone that the metadata store lacks.
  AwaitsDisks,  // A silent disk may have a root that lists a clone. No column may be dropped yet.
  Unreadable,   // The list of clones is lost for good.
};

// Runs survey_replicas() without waiting for the disks that `monitor` knows to be down.
Task<Result<ReplicaSurvey>> survey_monitored_replicas(ClusterContext& context,
                                                      const DiskMonitor& monitor,
                                                      VolumeRecord volume);

// Marks the record as outdated and fails if the disks prove a rollback.
Task<Result<DeletionCheck>> verify_record_before_deletion(ClusterContext& context,
                                                          const DiskMonitor& monitor,
                                                          VolumeRecord volume);

}  // namespace firn
