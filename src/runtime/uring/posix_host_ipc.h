// HostIpc with mapped files and FIFOs. io_uring can wait for a futex only from Linux 6.7 on.
#pragma once

#include "runtime/host_ipc.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

std::unique_ptr<HostIpc> create_posix_host_ipc(UringRuntime& runtime);

}  // namespace firn
