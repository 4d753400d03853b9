// One seed for guests with several volumes. Each guest goes through stalls, agent restarts, hot
// plugs, saves, migrations and losses. Then all hosts fail, and the order of its writes is checked.
#pragma once

#include "simulation/random/random_run.h"

namespace firn::sim {

RunResult run_guest_seed(uint64_t seed, spdlog::level::level_enum log_level);

}  // namespace firn::sim
