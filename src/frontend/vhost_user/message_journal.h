// Makes a step of a connection atomic against SIGKILL: a change of its state, the consumption of
// the peeked bytes that caused it, and a reply. docs/internals/format.md has the layout.
//
// One store switches between two slots. The kernel itself records the consumption and the reply in
// the current slot, because recvmmsg() and sendmmsg() write `msg_len` before they return.
#pragma once

#include "frontend/holder/descriptor_store.h"
#include "frontend/vhost_user/peer_mapping.h"
#include "frontend/vhost_user/session_state.h"

namespace firn::vhost_user {

class MessageJournal {
 public:
  static constexpr uint32_t kVersion = 1;

  // Returns the state file of a new connection.
  static Result<SharedDescriptor> create_file();
  static Result<MessageJournal> open(const holder::KeptConnection& connection);

  // Returns nothing before the first commit.
  Result<std::optional<SessionState>> load_state() const;
  // Requires that the previous step is finished. `reply` may be empty.
  Result<void> commit_step(const SessionState& state, size_t consumed_size, ByteSpan reply);
  // Consumes and replies, as far as the process that committed the step has not.
  Result<void> finish_step();

 private:
  struct Layout;

  MessageJournal(SharedDescriptor socket, std::shared_ptr<PeerMapping> mapping)
      : socket_(std::move(socket)), mapping_(std::move(mapping)) {}
  Layout& get_layout() const;

  SharedDescriptor socket_;
  std::shared_ptr<PeerMapping> mapping_;
};

}  // namespace firn::vhost_user
