// The second simulation of some seeds: a SlowDiskRun with random options.
#pragma once

#include "simulation/random/random_run.h"

namespace firn::sim {

// Adds the violations, the counters and the digest of that simulation to `result`.
void run_slow_disk_seed(uint64_t seed, spdlog::level::level_enum log_level, RunResult& result);

}  // namespace firn::sim
