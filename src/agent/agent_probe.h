// Finds out which agent runs at an address, which can pass from one agent to another.
#pragma once

#include <string>

#include "metadata/metadata_store.h"
#include "rpc/reachability_messages.h"
#include "rpc/rpc_client.h"

namespace firn {

// Returns true if the agent `name` answers at `address`, also while it starts, and false if an
// agent of an earlier release does, which tells no name. Fails with ErrorCode::NotFound for another
// agent.
Task<Result<bool>> probe_agent(RpcClient& rpc, std::string address, std::string name);

// Probes the address that the agent `name` has registered. Fails only if `metadata` does, or lacks
// it.
Task<Result<ProbePeerAgentRequest::Reply>> probe_agent_host(MetadataStore& metadata, RpcClient& rpc,
                                                            std::string name);

}  // namespace firn
