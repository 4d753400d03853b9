// The HostIpc of a simulated process.
#pragma once

#include "runtime/host_ipc.h"

namespace firn::sim {

class Process;

std::unique_ptr<HostIpc> create_host_ipc(Process& process);

}  // namespace firn::sim
