// `firn holder`, which keeps the connections of this host's agent while that restarts.
#pragma once

#include "config/config.h"

namespace firn {

// Runs until SIGTERM or SIGINT, and needs neither etcd nor the network. Writes a line to
// `ready_descriptor` once it listens, unless that is negative.
Result<void> run_holder(const Config& config, int ready_descriptor);

}  // namespace firn
