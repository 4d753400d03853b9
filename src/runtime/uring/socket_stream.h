// TCP and Unix socket streams on a Ring.
#pragma once

#include "runtime/uring/close_order.h"
#include "runtime/uring/posix.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

// Takes over `socket`, a connected stream socket of address family `family`. An accepted Unix
// socket needs the `close_order` to which it was added.
std::unique_ptr<Stream> create_socket_stream(UringRuntime& runtime, FileDescriptor socket,
                                             int family,
                                             std::shared_ptr<CloseOrder> close_order = nullptr);

// Tries each address of the host in turn. Fails with ErrorCode::Unavailable if none accepts.
Task<Result<std::unique_ptr<Stream>>> connect_socket(UringRuntime& runtime, std::string address);

// Call it before binding or connecting.
void prepare_tcp_socket(const FileDescriptor& socket);

// Sets a socket option that only tunes behavior, and so ignores errors.
void set_socket_option(const FileDescriptor& socket, int level, int name, int value);

}  // namespace firn
