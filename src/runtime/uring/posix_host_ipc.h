// HostIpc with mapped files and FIFOs. io_uring can wait for a futex only from Linux 6.7 on.
#pragma once

#include "runtime/host_ipc.h"
#include "runtime/uring/ring.h"

namespace firn {

std::unique_ptr<HostIpc> create_posix_host_ipc(Ring& ring);

}  // namespace firn
