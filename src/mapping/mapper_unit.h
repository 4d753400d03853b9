// The lifetime of a mapper under systemd.
//
// The mapper is a scope unit that stops before the agent. systemd cannot order a mount before that
// scope: a local mount stops after all services, so the order would be a cycle. The mapper
// therefore unmounts the file systems of its device itself.
#pragma once

#include <stop_token>

#include "mapping/kernel_nbd.h"

namespace firn {

// Moves this process out of its caller's unit, and makes it survive SIGTERM. Does nothing on a
// host without systemd.
Result<void> enter_mapper_unit(const NbdDevice& device);
// Whether this process has received SIGTERM since then.
bool is_mapper_stop_requested();
bool is_host_shutting_down();

// Unmounts the file systems of `device` as their users stop, and writes back all cached data.
// Blocks while the device has no connection.
Result<void> release_device(const std::stop_token& stop_token, const NbdDevice& device);

// systemd kills the mapper one minute later.
inline constexpr Duration kReleaseTimeout = 300s;

}  // namespace firn
