// Gives up disks for good, on the evidence of the disks that hold the other copies.
#pragma once

#include <set>

#include "metadata/metadata_store.h"
#include "rpc/rpc_client.h"
#include "rpc/storage_messages.h"

namespace firn {

struct DiskLossEnvironment {
  Clock& clock;
  MetadataStore& metadata;
  RpcClient& rpc;
  // The operator states that no host can reach the disks. Otherwise that needs evidence.
  bool are_disks_powered_off = false;
};

// Changes nothing. Fails with ErrorCode::Conflict unless each column with an active member in
// `disk_ids` has another active member that responds, works and lists the column. Includes the
// columns that the disks have and the metadata store lacks. If one member remains, also fails if a
// writer may still reach a disk that is silent here; see spec/restart.pml.
Task<Result<void>> check_disk_loss(DiskLossEnvironment environment, std::set<DiskId> disk_ids);

// Changes nothing. Fails with ErrorCode::Conflict if one of `disk_ids` holds a column that a drain
// would leave behind, because the record of its volume is missing or outdated.
Task<Result<void>> check_columns_recorded(DiskLossEnvironment environment,
                                          std::set<DiskId> disk_ids);
// Declares all of `disk_ids` lost, or none if check_disk_loss() fails. Of concurrent calls that
// count each other's disks as the remaining copy, at most one succeeds.
Task<Result<void>> declare_disks_lost(DiskLossEnvironment environment, std::set<DiskId> disk_ids);

}  // namespace firn
