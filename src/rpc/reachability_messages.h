// Requests with which a command learns about links that do not end at its own host.
#pragma once

#include <string>
#include <vector>

#include "rpc/storage_messages.h"

namespace firn {

// Makes an agent probe another registered one.
struct ProbePeerAgentRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ProbePeerAgent;
  static constexpr Duration kTimeout = 2s;  // Of that probe.
  struct Reply {
    bool has_responded = false;  // Also if it has only refused the handshake.
    bool is_connection_refused = false;
    FIRN_FIELDS(has_responded, is_connection_refused)
  };
  std::string agent_name;
  FIRN_FIELDS(agent_name)
};

// Makes an agent contact the server of each disk now, on the connections of the receiving thread.
struct ProbeDiskLinksRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ProbeDiskLinks;
  static constexpr Duration kTimeout = 2s;  // Of those probes, which run in parallel.
  struct Reply {
    std::vector<DiskId> unreachable_disk_ids;  // Includes the disks that the agent does not know.
    FIRN_FIELDS(unreachable_disk_ids)
  };
  std::vector<DiskId> disk_ids;
  FIRN_FIELDS(disk_ids)
};

// An active member that a restarted disk has yet to compare its replica with.
struct PendingComparison {
  ColumnId column_id;
  DiskId peer_id = 0;
  FIRN_FIELDS(column_id, peer_id)
};

// Waits for no disk I/O.
struct ListPendingComparisonsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListPendingComparisons;
  struct Reply {
    std::vector<PendingComparison> comparisons;
    FIRN_FIELDS(comparisons)
  };
  DiskId disk_id = 0;
  FIRN_FIELDS(disk_id)
};

}  // namespace firn
