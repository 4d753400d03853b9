// Lets a long command clean up after SIGINT or SIGTERM.
#pragma once

#include "base/result.h"

namespace firn {

// From now on the first such signal only interrupts a blocking system call and makes
// check_not_interrupted() fail. A second one ends the process. SIGHUP acts like the first one.
// Also ignores SIGPIPE.
void catch_interruptions();
Result<void> check_not_interrupted();

}  // namespace firn
