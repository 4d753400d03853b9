// For a rename, which unlike a creation does not pass the controller's audits.
#pragma once

#include "operations/cluster_client.h"

namespace firn {

// The store may be an old copy that no running server recognizes. Fails with ErrorCode::Unavailable
// if the silent servers could hold a whole volume, and with ErrorCode::Conflict if a disk has the
// label of a volume `name` that the store lacks.
Task<Result<void>> check_no_hidden_volume(ClusterClient& client, std::string name);

}  // namespace firn
