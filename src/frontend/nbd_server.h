// Serves one BlockDevice as one NBD export.
#pragma once

#include <memory>
#include <string>

#include "frontend/block_device.h"
#include "runtime/runtime.h"

namespace firn {

struct NbdExportOptions {
  std::string socket_path;
  std::string export_name;
  uint32_t max_connections = 1;
  std::string export_alias;  // If not empty, a second name of the export.
};

// Destroying the server closes all connections and cancels their requests.
class NbdServer {
 public:
  NbdServer(Runtime& runtime, BlockDevice& device, NbdExportOptions options);
  ~NbdServer();

  Result<void> listen();
  // Closes the connections in the transmission phase, and cancels their requests.
  void disconnect_clients();
  // Counts the connections in the transmission phase.
  uint32_t get_connection_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
