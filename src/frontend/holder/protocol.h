// The messages between an agent and its holder, on a SOCK_SEQPACKET socket. A holder outlives
// upgrades of its agent, so a release may only add message types. docs/internals/format.md has the
// layout.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>

#include "runtime/uring/unix_socket.h"

namespace firn::holder {

// Connection 0 stands for the export itself. Its socket is the listener.
struct Key {
  static constexpr uint64_t kSocket = 0;
  static constexpr uint64_t kState = 1;
  // From here on: descriptors that came over the socket. The holder releases them on hangup.
  static constexpr uint64_t kFirstReceived = 2;

  Key with_descriptor(uint64_t id) const { return {export_id, connection_id, id}; }
  Key get_last_of_connection() const { return with_descriptor(UINT64_MAX); }
  Key get_last_of_export() const { return {export_id, UINT64_MAX, UINT64_MAX}; }
  auto operator<=>(const Key&) const = default;

  uint64_t export_id = 0;
  uint64_t connection_id = 0;
  uint64_t descriptor_id = kSocket;
};

using DescriptorMap = std::map<Key, SharedDescriptor>;

// The holder handles requests in the order of its clients' connections, so a reply to List reflects
// all that an earlier process has sent. Store and Release therefore need no reply.
enum class MessageType : uint64_t {  // NOLINT(performance-enum-size): a wire format.
  Store = 1,                         // With a descriptor. Makes the client the owner of the export.
  Release = 2,                       // From `key` to `last_key`, inclusive.
  List = 3,                          // The reply is one Store per descriptor, and then List.
  Accept = 4,  // From the export's listener, as `key`. The reply has the socket, if one waited.
};

struct Message {
  MessageType type{};
  Key key;
  Key last_key;
};

struct ReceivedMessage : Message {
  SharedDescriptor descriptor;  // May be null.
};

std::string get_holder_path(const std::string& socket_directory);
// `descriptor` may be null.
Result<void> send_message(const FileDescriptor& socket, const Message& message,
                          const SharedDescriptor& descriptor, int timeout_ms);
// Returns nothing if no message is available.
Result<std::optional<ReceivedMessage>> receive_message(const FileDescriptor& socket);

// Returns null if `key` is missing.
SharedDescriptor find_descriptor(const DescriptorMap& descriptors, Key key);
// Removes the keys from `first` to `last`, inclusive, and returns their descriptors.
DescriptorMap extract_range(DescriptorMap& descriptors, Key first, Key last);

}  // namespace firn::holder
