// Divides the used bytes of each disk into live data, open extents, pending deletions and garbage.
// journal/space-reports.md has the reasoning.
#pragma once

#include "controller/cluster_health.h"

namespace firn {

// Sets DiskReport::space of every disk. What no volume accounts for is unknown.
void compute_disk_spaces(ClusterHealth& cluster);

}  // namespace firn
