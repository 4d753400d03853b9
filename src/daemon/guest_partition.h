// Keeps a server from formatting a partition inside the disk of a guest.
#pragma once

#include <string>

#include "base/result.h"

namespace firn {

// For StorageServerOptions::check_formattable. Fails if `path` is a partition of a virtual device
// whose partition table, and with it the links in /dev/disk, a guest may have written.
Result<void> check_not_guest_partition(const std::string& path);

}  // namespace firn
