// The check that rebalancing converges although writes change the sizes of the columns.
#pragma once

#include "simulation/cluster/cluster.h"

namespace firn::sim {

// For `duration`, reports a violation if a move removes a member that an earlier move of that time
// added. Requires that no fault or drain is in effect, and `duration` below the hold period.
Task<> check_moves_converge(Cluster& cluster, Duration duration);

}  // namespace firn::sim
