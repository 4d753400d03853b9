// The descriptors of one agent thread's exports, of which the holder has copies.
#pragma once

#include <functional>
#include <set>

#include "frontend/holder/protocol.h"
#include "runtime/runtime.h"

namespace firn::holder {

// Works without a holder too, and refills one that appears. Destroying it releases nothing there.
class DescriptorStore {
 public:
  // Gets the holder's descriptors after each connection to it, and stores those that it continues.
  using ListHandler = std::function<void(const DescriptorMap&)>;

  explicit DescriptorStore(Runtime& runtime) : runtime_(runtime) {}

  // Returns after the first attempt to connect. Further attempts follow in the background.
  Task<> follow_holder(std::string path, ListHandler handle_list);
  bool has_holder() const { return socket_ != nullptr; }

  void store_descriptor(Key key, SharedDescriptor descriptor);
  // Inclusive.
  void release_range(Key first, Key last);
  SharedDescriptor find_descriptor(Key key) const {
    return holder::find_descriptor(descriptors_, key);
  }
  // Inclusive.
  std::vector<Key> list_keys(Key first, Key last) const;
  // Accepts from the listener of the export, and stores the socket as `key`. The holder does that,
  // so that the socket is never only in this process. Returns false if there is no socket.
  Task<bool> accept_connection(Key key);

 private:
  Task<> maintain_connection(std::string path, ListHandler handle_list);
  Task<Result<void>> use_connection(SharedDescriptor socket, const ListHandler& handle_list);
  Task<Result<ReceivedMessage>> wait_for_message(SharedDescriptor socket);
  void send_request(const Message& message, const SharedDescriptor& descriptor = nullptr);
  void disconnect_holder();

  Runtime& runtime_;
  DescriptorMap descriptors_;
  SharedDescriptor socket_;  // Null unless the holder has, or will read, all of `descriptors_`.
  std::set<Key> accepting_keys_;
  bool has_tried_connection_ = false;
  Condition changed_;
  TaskScope tasks_;
};

// One connection in a DescriptorStore. Its state is a memory file, which is empty once an agent has
// ended the connection: a holder that has missed the release cannot revive it.
class KeptConnection {
 public:
  // `key` is that of the socket. The store must have the socket and the state.
  KeptConnection(DescriptorStore& store, Key key)
      : store_(&store),
        key_(key),
        socket_(store.find_descriptor(key)),
        state_file_(store.find_descriptor(key.with_descriptor(Key::kState))) {}

  const SharedDescriptor& get_socket() const { return socket_; }
  const FileDescriptor& get_state_file() const { return *state_file_; }
  bool has_peer_closed() const;

  // For the descriptors that came over the socket, whose ids start at Key::kFirstReceived.
  void store_descriptor(uint64_t id, FileDescriptor descriptor);
  // Returns null for id 0, and for an id that is not stored.
  SharedDescriptor find_descriptor(uint64_t id) const;
  void release_descriptors_except(const std::set<uint64_t>& retained_ids);

  // Invalidates the state, which must not be mapped, and removes the connection from the store.
  void release_connection();
  // Also disconnects the peer.
  void close_connection();

 private:
  DescriptorStore* store_;
  Key key_;
  SharedDescriptor socket_;
  SharedDescriptor state_file_;
};

}  // namespace firn::holder
