// Serves one BlockDevice as one NBD export.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "frontend/block_device.h"
#include "frontend/frontend_server.h"
#include "runtime/memory_budget.h"
#include "runtime/runtime.h"
#include "runtime/uring/posix.h"

namespace firn {

struct NbdExportOptions {
  std::string socket_path;
  std::string export_name;
  uint32_t max_connections = 1;
  std::string export_alias;  // If not empty, a second name of the export.
  // Bounds the payloads that are received and not yet written.
  std::shared_ptr<MemoryBudget> memory_budget = MemoryBudget::create_unlimited();
};

class NbdServer final : public FrontendServer {
 public:
  NbdServer(Runtime& runtime, BlockDevice& device, NbdExportOptions options);
  ~NbdServer() override;

  Result<void> listen() override;
  void announce_size(bool may_disconnect) override;
  // Counts the connections in the transmission phase.
  uint32_t get_connection_count() const override;

  using KeepFunction = std::function<void(int socket, ByteSpan state)>;
  // Stops receiving on the connections in the transmission phase. Once one has sent the replies to
  // all its complete requests, `keep` gets what continue_connection() of another process needs.
  void suspend_connections(KeepFunction keep);
  // Whether `keep` may still be called.
  bool is_suspending() const;
  // Whether a client has disconnected, and the requests that it sent before may still be running.
  bool is_disconnecting() const;
  // Requires listen(). Duplicates `socket`.
  Result<void> continue_connection(const FileDescriptor& socket, const Buffer& state);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
