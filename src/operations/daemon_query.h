// Finds out which of the registered daemons run.
#pragma once

#include "operations/cluster_client.h"
#include "operations/daemon_list.h"

namespace firn {

struct QueriedDaemon : RegisteredDaemon {
  Result<std::string> version;  // An error if the daemon did not answer.
};

// Queries the daemons in parallel. An empty `role` or `name` matches all.
Task<Result<std::vector<QueriedDaemon>>> query_daemons(ClusterClient& client, std::string role = {},
                                                       std::string name = {});

// Chooses the agent for work that any agent can do: `requested_name` unless it is empty, else this
// host's agent, else a random one that answers.
Task<Result<std::string>> select_agent(ClusterClient& client, std::string requested_name);

}  // namespace firn
