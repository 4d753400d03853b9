// The Prometheus metrics of a cluster. docs/monitoring.md lists them.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "controller/cluster_health.h"

namespace firn {

// An error in `cluster` means that the metadata store did not answer.
std::vector<prometheus::MetricFamily> build_metrics(const Result<ClusterHealth>& cluster,
                                                    Duration collection_duration);

}  // namespace firn
