// Starts and ends the processes of a development cluster.
#pragma once

#include <optional>
#include <vector>

#include "dev/dev_layout.h"
#include "dev/process.h"

namespace firn {

std::optional<Process> find_running(const DevLayout& layout, const DevProcess& process);

// Starts the members of `processes` that do not run, and returns when they are ready. While etcd or
// the controller is down, it does not wait for the steps that need them. The caller has acquired
// the port block. `directory_lock` is released once the processes exist.
Result<void> start_processes(const DevLayout& layout, const std::vector<DevProcess>& processes,
                             FileDescriptor directory_lock);

// Sends SIGKILL, and returns when the process has released its ports and disks.
Result<void> kill_process(const DevLayout& layout, const DevProcess& process);

// Sends SIGTERM to all processes of `role`, and kills those that remain after `timeout`.
Result<void> stop_processes(const DevLayout& layout, Role role, Duration timeout);

}  // namespace firn
