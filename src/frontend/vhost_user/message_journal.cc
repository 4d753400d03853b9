#include "frontend/vhost_user/message_journal.h"

#include <sys/socket.h>

#include <atomic>

namespace firn::vhost_user {
namespace {

struct Slot {
  uint32_t state_size;
  uint32_t consumed_size;
  uint32_t reply_size;
  // Only `msg_len` outlasts a process.
  mmsghdr consumption;
  mmsghdr transmission;
  std::array<uint8_t, 368> reply;
  std::array<uint8_t, (64 * kKiB) - 512> state;
};
static_assert(sizeof(Slot) == 64 * kKiB && sizeof(Slot::reply) >= kMessageBytesMax);

}  // namespace

// A new file has zeros, and so an empty current slot.
struct MessageJournal::Layout {
  Slot& get_current_slot() { return slots[slot_index % 2]; }

  uint32_t version;
  std::atomic<uint32_t> slot_index;
  std::array<Slot, 2> slots;
};

Result<SharedDescriptor> MessageJournal::create_file() {
  return create_memory_file(get_object_bytes(kVersion), sizeof(Layout));
}

Result<MessageJournal> MessageJournal::open(const holder::KeptConnection& connection) {
  const FileDescriptor& file = connection.get_state_file();
  uint32_t version = 0;
  if (::pread(file.get(), &version, sizeof(version), 0) < 0 || version != kVersion) {
    return make_error(ErrorCode::UnsupportedVersion,
                      "cannot continue a connection with state version={}: expected {}", version,
                      kVersion);
  }
  auto mapping = PeerMapping::create(file, 0, sizeof(Layout));
  FIRN_RETURN_IF_ERROR(mapping);
  return MessageJournal(connection.get_socket(), std::move(*mapping));
}

MessageJournal::Layout& MessageJournal::get_layout() const {
  return *reinterpret_cast<Layout*>(mapping_->get_bytes().data());
}

Result<std::optional<SessionState>> MessageJournal::load_state() const {
  const Slot& slot = get_layout().get_current_slot();
  if (slot.state_size == 0) {
    return std::nullopt;
  }
  return decode_value<SessionState>(
      std::span(slot.state).first(std::min<size_t>(slot.state_size, slot.state.size())));
}

Result<void> MessageJournal::commit_step(const SessionState& state, size_t consumed_size,
                                         ByteSpan reply) {
  Layout& layout = get_layout();
  const uint32_t next_index = (layout.slot_index + 1) % 2;
  Slot& slot = layout.slots[next_index];
  slot.state_size = get_encoded_size(state);
  FIRN_CHECK(slot.state_size <= slot.state.size() && reply.size() <= slot.reply.size());
  encode_into(state, slot.state.data());
  copy_bytes(reply, slot.reply.data());
  slot.consumed_size = consumed_size;
  slot.reply_size = reply.size();
  slot.consumption = slot.transmission = {};
  layout.slot_index = next_index;
  return finish_step();
}

Result<void> MessageJournal::finish_step() {
  Slot& slot = get_layout().get_current_slot();
  if (slot.consumed_size != 0 && slot.consumption.msg_len == 0) {
    // Without a control buffer, the kernel closes the descriptors that the peek has duplicated.
    std::array<uint8_t, kMessageBytesMax> discarded{};
    iovec vector{discarded.data(), std::min<size_t>(slot.consumed_size, discarded.size())};
    slot.consumption.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
    ::recvmmsg(socket_->get(), &slot.consumption, 1, MSG_DONTWAIT, nullptr);
  }
  if (slot.consumption.msg_len != slot.consumed_size) {
    return make_error(ErrorCode::Closed, "cannot consume a peeked message: size={} expected={}",
                      slot.consumption.msg_len, slot.consumed_size);
  }
  if (slot.reply_size != 0 && slot.transmission.msg_len == 0) {
    iovec vector{slot.reply.data(), std::min<size_t>(slot.reply_size, slot.reply.size())};
    slot.transmission.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
    ::sendmmsg(socket_->get(), &slot.transmission, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  if (slot.transmission.msg_len != slot.reply_size) {
    return make_error(ErrorCode::Closed, "the front end has closed its socket, or reads no reply");
  }
  return {};
}

}  // namespace firn::vhost_user
