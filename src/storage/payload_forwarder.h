// Sends the payloads of relayed appends to their followers. See rpc/relay_messages.h.
#pragma once

#include <list>
#include <map>

#include "client/disk_client.h"
#include "rpc/relay_messages.h"
#include "storage/flow_control.h"

namespace firn::storage {

// Most payloads are notifications. A reply to a later payload confirms them, and until then they
// count toward the limits (journal/server-data-path.md).
class PayloadForwarder {
 public:
  PayloadForwarder(Clock& clock, DiskClient& disks);

  // Drops the payload at a limit and after an error. The follower then reports it as missing, and
  // the writer sends it.
  void forward_payload(const ForwardPayloadRequest& request, Buffer payload);

 private:
  using Reservations = std::list<RequestQueue::Reservation>;

  struct Follower {
    Follower();

    RequestQueue queue;  // The unconfirmed payloads.
    // Both cover the notifications since the last call.
    Reservations reservations;
    uint64_t notified_bytes = 0;
    TimePoint notification_deadline = TimePoint::min();
  };

  Task<> call_follower(Follower& follower, ForwardPayloadRequest request, BufferChain payload);

  Clock& clock_;
  DiskClient& disks_;
  RequestQueue queue_;  // This and the next are the sums over `followers_`.
  uint64_t notified_bytes_ = 0;
  std::map<DiskId, Follower> followers_;
  TaskScope calls_;
};

}  // namespace firn::storage
