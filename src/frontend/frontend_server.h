// Serves one BlockDevice on one Unix socket, whatever the protocol.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace firn {

// Destroying the server cancels all requests, and closes the connections unless KeptExports keeps
// them.
class FrontendServer {
 public:
  virtual ~FrontendServer() = default;
  virtual Result<void> listen() = 0;
  // Tells the clients the device's current size. If the protocol states it only in the handshake,
  // `may_disconnect` ends their connections, with the effect of a close by each client.
  virtual void announce_size(bool may_disconnect) = 0;
  // Counts the connections that may send requests.
  virtual uint32_t get_connection_count() const = 0;
};

}  // namespace firn
