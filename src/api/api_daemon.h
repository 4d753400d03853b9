// `firn api`: authenticates, limits and logs the requests of the management API.
#pragma once

#include "config/config.h"

namespace firn {

// Runs until SIGTERM or SIGINT. Call it before the process starts any other thread.
Result<void> run_api(const Config& config);

}  // namespace firn
