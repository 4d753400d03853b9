// Probes from an agent's host: of other agents, whose addresses can pass from one to another, and
// of storage servers.
#pragma once

#include <string>

#include "metadata/metadata_store.h"
#include "metadata/record_cache.h"
#include "rpc/reachability_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

// Succeeds if the agent `name` answers at `address`, also while it starts. Fails with
// ErrorCode::NotFound for another agent.
Task<Result<void>> probe_agent(RpcClient& rpc, std::string address, std::string name);

// Probes the address that the agent `name` has registered. Fails only if `metadata` does, or lacks
// it.
Task<Result<ProbePeerAgentRequest::Reply>> probe_agent_host(MetadataStore& metadata, RpcClient& rpc,
                                                            std::string name);

// See ProbeDiskLinksRequest. Sends one request per address, and never fails.
Task<Result<ProbeDiskLinksRequest::Reply>> probe_disk_links(const RecordCache<DiskRecord>& disks,
                                                            RpcClient& rpc,
                                                            std::vector<DiskId> disk_ids);

}  // namespace firn
