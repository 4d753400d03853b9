// The access of one agent thread to the GuestTable of its host.
#pragma once

#include <map>
#include <memory>

#include "agent/agent.h"
#include "agent/slot_resolver.h"

namespace firn {

class GuestOrder;

class GuestHost {
 public:
  GuestHost(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc, const AgentOptions& options)
      : runtime_(runtime), metadata_(metadata), rpc_(rpc), options_(options) {}

  Runtime& get_runtime() const { return runtime_; }
  // Maps the table, and converts the markers of an earlier release. Does nothing after a success.
  Result<void> open_table();
  // Like open_table(), but waits while another thread converts, and only logs a failure.
  Task<> open_table_at_start();
  // These two require a successful open_table().
  GuestTable& get_table() const { return *table_; }
  SlotResolver get_resolver() const { return {runtime_, metadata_, rpc_, *table_}; }

  // Returns the attachment's only instance. `attachment` is the live or incoming one of `volume`.
  std::shared_ptr<GuestOrder> open_order(const VolumeRecord& volume,
                                         const AttachmentRecord& attachment);
  // For an attachment of this thread that can never serve again.
  void release_slot(AttachmentId attachment_id);

 private:
  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  const AgentOptions& options_;
  std::unique_ptr<GuestTable> table_;
  std::map<AttachmentId, std::weak_ptr<GuestOrder>> orders_;
};

}  // namespace firn
