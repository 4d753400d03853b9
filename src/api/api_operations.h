// Authorizes a request of the management API, and runs the operation that the commands use for it.
#pragma once

#include "api/openapi.h"
#include "api/project_token_check.h"
#include "api/tokens.h"
#include "api/volume_index.h"
#include "operations/cluster_client.h"

namespace firn {

// For the token of a project, a volume outside it is indistinguishable from a missing one. The
// caller has checked that the token permits the request's method.
Task<Result<Json>> run_api_operation(ClusterClient& client, VolumeIndex& index,
                                     ProjectTokenCheck& token_check, ApiToken token,
                                     ApiRequest request);

}  // namespace firn
