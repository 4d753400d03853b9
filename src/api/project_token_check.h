// Decides whether the project of a token still exists.
#pragma once

#include <mutex>

#include "api/tokens.h"
#include "operations/cluster_client.h"

namespace firn {

// An older etcd has the projects that were deleted since, so a storage server first restores the
// tombstones that it has saved. Thread-safe.
class ProjectTokenCheck {
 public:
  // Fails with ErrorCode::PermissionDenied for a deleted project, and with ErrorCode::Unavailable
  // if no server confirms etcd's history.
  Task<Result<void>> check_token(ClusterClient& client, ApiToken token);

 private:
  Task<Result<void>> restore_tombstones(ClusterClient& client);

  std::mutex mutex_;
  // Of the servers that have confirmed last, which spares most requests the listing of all disks.
  std::vector<DiskRecord> confirming_disks_;
};

}  // namespace firn
