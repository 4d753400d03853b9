// Compares a configuration with the host that is to run its daemons.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace firn {

// Returns the cause and the remedy of everything that would keep a daemon from starting here. The
// daemons' user is taken to be the owner of the key file's directory, unless that is root.
std::vector<std::string> check_host(const Config& config);

// Fails if the daemon's `listen` is an IP address that this host does not have.
Result<void> check_listen_host(std::string_view role, const DaemonConfig& daemon);

}  // namespace firn
