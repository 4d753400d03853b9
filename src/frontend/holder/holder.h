// Keeps the descriptors of an agent's exports open while that agent is down. It knows no storage
// protocol, and never reads from or writes to a kept descriptor.
#pragma once

#include <list>

#include "base/units.h"
#include "frontend/holder/protocol.h"

namespace firn::holder {

class Holder {
 public:
  // `listener` is a non-blocking SOCK_SEQPACKET socket. An export is released once it has had no
  // connected owner for `outage_timeout`.
  Holder(FileDescriptor listener, Duration outage_timeout)
      : listener_(std::move(listener)), outage_timeout_(outage_timeout) {}

  // Waits for at most a few seconds, or until `stop_event` is readable.
  void handle_events(const FileDescriptor& stop_event);

 private:
  struct Owner {
    const FileDescriptor* client = nullptr;
    TimePoint deadline = TimePoint::max();  // Set once the client has disconnected.
  };

  // Also releases the received descriptors of the connections that have hung up.
  void wait_for_events(const FileDescriptor& stop_event);
  // Handles all available requests. Fails if the client must be disconnected.
  Result<void> serve_client(const FileDescriptor& client);
  Result<void> handle_request(const FileDescriptor& client, const ReceivedMessage& request);
  SharedDescriptor accept_connection(Key key);
  void begin_outage(const FileDescriptor& client);
  void release_expired_exports();
  void release_range(Key first, Key last);

  FileDescriptor listener_;
  Duration outage_timeout_;
  std::list<FileDescriptor> clients_;  // In the order of their connections.
  DescriptorMap descriptors_;
  std::map<uint64_t, Owner> owners_;  // By export id.
};

}  // namespace firn::holder
