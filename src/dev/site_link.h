// Connects two development clusters for mirroring.
#pragma once

#include "dev/dev_layout.h"

namespace firn {

inline constexpr const char* kDevSiteName = "remote";

// Makes each cluster the other's site kDevSiteName, with a new token. Keeps the other settings of
// an earlier link.
Result<void> link_dev_clusters(const DevLayout& first, const DevLayout& second);

}  // namespace firn
