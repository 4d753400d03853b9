// Fills one disk quickly, with a column that no volume record names.
#pragma once

#include "simulation/cluster/cluster.h"

namespace firn::sim {

inline constexpr ColumnId kFillerColumnId{77, 0};

// Takes every chunk of the server's first disk, except the reserve for checkpoints.
Task<Result<void>> create_filler_column(Cluster& cluster, const Node& server);
Task<Result<void>> drop_filler_column(Cluster& cluster, const Node& server);

}  // namespace firn::sim
