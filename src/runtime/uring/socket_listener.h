// TCP and Unix socket listeners on a Ring.
#pragma once

#include "runtime/uring/uring_runtime.h"

namespace firn {

// A socket file gets mode 0600. Fails with ErrorCode::Conflict if `address` is in use.
Result<std::unique_ptr<Listener>> create_socket_listener(UringRuntime& runtime,
                                                         const std::string& address);

}  // namespace firn
