// The state of the upgrade from RPC protocol version 1, in the metadata store (docs/rpc.md).
#pragma once

#include <string>
#include <vector>

#include "metadata/lost_keys.h"

namespace firn {

// Until kRpcVersionMinKey is written, this key exists while the daemon runs with version 2.
std::string get_upgraded_daemon_key(std::string_view role, std::string_view name);

Task<Result<uint16_t>> get_rpc_version_min(MetadataStore& metadata);
// Returns "ROLE NAME" for each registered daemon without that key.
Task<Result<std::vector<std::string>>> list_daemons_to_upgrade(MetadataStore& metadata);
// Fails with ErrorCode::Conflict, and names `feature`, while a daemon may run release 0.1.0.
Task<Result<void>> check_upgrade_complete(MetadataStore& metadata, std::string_view feature);

}  // namespace firn
