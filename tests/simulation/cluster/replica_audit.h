// Checks of the state that the cluster must reach once faults stop.
#pragma once

#include "simulation/cluster/cluster.h"

namespace firn::sim {

// Succeeds if the cluster reports no problem, and every column has three active members that each
// return every block that the column's newest manifest requires. May fail spuriously under load.
Task<Result<void>> audit_replicas(Cluster& cluster);

// Succeeds if the disks, taken together, use at most `used_bytes_max` for extents.
Task<Result<void>> audit_disk_space(Cluster& cluster, uint64_t used_bytes_max);

// Succeeds if no disk has a column of a deleted volume, and no tombstone is left.
Task<Result<void>> audit_deleted_volumes(Cluster& cluster);

// Repeats `check` until it succeeds. Returns its last error after `timeout`.
Task<Result<void>> retry_until_success(Cluster& cluster, Duration timeout,
                                       std::function<Task<Result<void>>()> check);

}  // namespace firn::sim
