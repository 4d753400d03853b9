// For a rename, which unlike a creation does not pass the controller's audits.
#pragma once

#include "operations/cluster_client.h"

namespace firn {

// Fails with ErrorCode::Unavailable if servers of two failure domains do not respond. The store may
// then be an old copy that lacks a volume of those servers, and that no running server recognizes.
Task<Result<void>> check_no_hidden_volume(ClusterClient& client);

}  // namespace firn
