// Tells a rebooted host from its clone.
#pragma once

#include <string>

#include "support/files.h"

namespace firn {

// Returns a digest of /etc/machine-id, which machine-id(5) forbids to expose, and of the permanent
// addresses of the network adapters, which a copy of the disk does not share. `root` is "/".
std::string read_machine_id(const Path& root);

}  // namespace firn
