// The three daemons. Each runs in the foreground until SIGTERM or SIGINT, and logs to stderr.
#pragma once

#include "daemon/shard_group.h"

namespace firn {

Result<void> run_server(const Config& config, const DevelopmentOptions& development);
// Saves every acknowledged write before it returns, or fails after `config.stop_timeout`.
Result<void> run_agent(const Config& config, const DevelopmentOptions& development);
Result<void> run_controller(const Config& config, const DevelopmentOptions& development);

}  // namespace firn
