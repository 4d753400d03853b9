// The server side of relay replication, for all disks of a server. See rpc/relay_messages.h.
#pragma once

#include <map>

#include "storage/payload_forwarder.h"
#include "storage/relayed_appends.h"

namespace firn::storage {

// Must outlive the tasks that it returns, and must not outlive a `service` passed to it.
class RelayService {
 public:
  RelayService(Clock& clock, DiskClient& disks, const StorageQueueLimits& limits);

  Task<Result<Message<RelayAppendRequest::Reply>>> append(DiskService& service,
                                                          RelayAppendRequest request,
                                                          Buffer payload);
  Task<Result<Message<EmptyReply>>> accept_payload(DiskService& service,
                                                   ForwardPayloadRequest request, Buffer payload);

 private:
  RelayedAppends& get_appends(DiskService& service);

  Clock& clock_;
  StorageQueueLimits limits_;
  std::map<DiskId, RelayedAppends> appends_;  // By local disk.
  PayloadForwarder forwarder_;
};

}  // namespace firn::storage
