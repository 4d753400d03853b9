// The daemon that serves the Prometheus metrics of a whole cluster.
#pragma once

#include "daemon/shard_group.h"

namespace firn {

// Returns after SIGTERM or SIGINT.
Result<void> run_exporter(const Config& config);

}  // namespace firn
