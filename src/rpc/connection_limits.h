// Timeouts and resource limits of RPC connections.
#pragma once

#include <limits>

#include "base/units.h"
#include "rpc/frame.h"

namespace firn {

class RequestMemory;

// While calls are outstanding, the client pings after each interval of silence, and fails the
// connection after this many intervals. Connecting and the handshake count as silence.
inline constexpr Duration kRpcKeepaliveInterval = 1s;
inline constexpr int kRpcSilentIntervalCountMax = 5;

// The client closes an unused connection first, so the server drops only vanished clients.
inline constexpr Duration kRpcClientIdleTimeout = 30s;
inline constexpr Duration kRpcServerIdleTimeout = 60s;

// Per client connection. Further calls fail with ErrorCode::Busy.
inline constexpr size_t kRpcOutstandingCallCountMax = 65536;
inline constexpr size_t kRpcQueuedRequestBytesMax = 512 * kMiB;

// Per server. At the count limit, a new connection replaces the oldest unauthenticated one, once
// that has had the minimum time.
inline constexpr size_t kRpcHandshakeCountMax = 256;
inline constexpr Duration kRpcHandshakeTimeMin = 1s;
inline constexpr Duration kRpcHandshakeTimeout = 10s;

// Per server connection. At a limit, the server stops reading from the connection.
inline constexpr size_t kRpcConnectionHandlerCountMax = 16384;
inline constexpr size_t kRpcConnectionRequestBytesMax = 512 * kMiB;
inline constexpr size_t kRpcQueuedReplyBytesMax = 32 * kMiB;

// Per server, including handlers of closed connections. Further requests fail with ErrorCode::Busy.
inline constexpr size_t kRpcServerHandlerCountMax = 262144;

// The defaults suit clients that have the cluster key.
struct RpcServerLimits {
  // Further authenticated connections are closed.
  size_t connection_count_max = std::numeric_limits<size_t>::max();
  FrameLimits frame;  // A larger frame closes its connection.
  size_t queued_reply_bytes_max = kRpcQueuedReplyBytesMax;
  // These two include handlers of closed connections. Further requests fail with ErrorCode::Busy.
  size_t handler_count_max = kRpcServerHandlerCountMax;
  size_t request_bytes_max = std::numeric_limits<size_t>::max();
  // If set, a request stays in the socket until its memory is charged. It must outlive the server.
  RequestMemory* memory = nullptr;
};

}  // namespace firn
