// Decides whether the project of a token still exists.
#pragma once

#include <mutex>

#include "api/tokens.h"
#include "operations/cluster_client.h"

namespace firn {

// An older etcd has the projects that were deleted since, so a majority of the storage servers
// first restore the tombstones that they have saved. Thread-safe.
class ProjectTokenCheck {
 public:
  // Fails with ErrorCode::PermissionDenied for a deleted project, and with ErrorCode::Unavailable
  // if too few servers confirm etcd's history.
  Task<Result<void>> check_token(ClusterClient& client, ApiToken token);

 private:
  Task<Result<void>> restore_tombstones(ClusterClient& client);

  std::mutex mutex_;
  // Of the latest majority. Until the expiry, one of its servers confirms for all of them.
  std::vector<DiskRecord> confirming_disks_;
  TimePoint majority_expiry_time_ = TimePoint::min();
};

}  // namespace firn
