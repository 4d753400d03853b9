// What the commands that import, export or verify a volume share.
#pragma once

#include "operations/cluster_client.h"
#include "support/progress_bar.h"
#include "transfer/transfer.h"

namespace firn {

// From now on, a signal cancels the transfer instead of ending the process.
TransferEnvironment make_transfer_environment(ClusterClient& client, const std::string& agent_name,
                                              ProgressBar& progress_bar);

// Returns no record if volume `name` does not exist. After a rollback of etcd, only the disks know
// that the volume has changed since its last import.
Task<Result<std::optional<VolumeRecord>>> find_confirmed_volume(ClusterClient& client,
                                                                std::string name);

}  // namespace firn
