// One authenticated connection of an RpcServer: its requests, flow control and liveness.
#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>

#include "rpc/connection_limits.h"
#include "rpc/handshake.h"
#include "rpc/rpc_server.h"

namespace firn {

// The handlers of a server, and their running tasks, which outlive connections.
struct HandlerTable {
  absl::node_hash_map<uint16_t, RpcServer::EncodedHandler> handlers;
  std::function<Buffer(size_t)> request_allocator = Buffer::allocate;
  RpcServerLimits limits;
  size_t running_count = 0;
  size_t running_request_bytes = 0;
  TaskScope tasks;
};

// Serves requests until the connection fails or its client has vanished, then closes it.
Task<> serve_connection(Runtime& runtime, HandlerTable& table, std::unique_ptr<FrameStream> stream,
                        RpcSession session);

}  // namespace firn
