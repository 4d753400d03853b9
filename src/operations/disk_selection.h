// Finds the disks that a command's arguments name.
#pragma once

#include <string>
#include <vector>

#include "controller/cluster_health.h"

namespace firn {

// `text` is an id, or a name such as "server0/disk1". A name does not match lost disks. If it
// matches several, as after a swap, it means the only one that does not respond.
Result<const DiskReport*> select_disk(const ClusterHealth& cluster, const std::string& text);

// Returns the disks of the servers and of `rack`, if it is not empty, without lost ones. Fails if a
// name matches none.
Result<std::vector<const DiskReport*>> select_server_disks(
    const ClusterHealth& cluster, const std::vector<std::string>& server_names,
    const std::string& rack = {});

}  // namespace firn
