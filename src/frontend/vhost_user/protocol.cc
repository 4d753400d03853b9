#include "frontend/vhost_user/protocol.h"

#include "runtime/uring/unix_socket.h"

namespace firn::vhost_user {

Buffer encode_message(RequestType type, uint32_t flags, ByteSpan payload) {
  const MessageHeader header{type, flags | kFlagVersion, static_cast<uint32_t>(payload.size())};
  Buffer bytes = Buffer::allocate(sizeof(header) + payload.size());
  copy_bytes(payload, copy_bytes(get_object_bytes(header), bytes.data()));
  return bytes;
}

Result<void> send_message(int socket, RequestType type, uint32_t flags, ByteSpan payload,
                          int descriptor) {
  return send_with_descriptor(socket, encode_message(type, flags, payload).get_span(), descriptor);
}

Result<size_t> count_missing_bytes(ByteSpan prefix) {
  if (prefix.size() < sizeof(MessageHeader)) {
    return sizeof(MessageHeader) - prefix.size();
  }
  const MessageHeader header = decode_message(prefix).header;
  if ((header.flags & kFlagVersionMask) != kFlagVersion ||
      header.payload_size > sizeof(Message::payload)) {
    return make_error(ErrorCode::Corrupt,
                      "not a vhost-user message: request={} flags={:#x} payload_size={}",
                      std::to_underlying(header.type), header.flags, header.payload_size);
  }
  return sizeof(header) + header.payload_size - prefix.size();
}

Message decode_message(ByteSpan bytes) {
  FIRN_CHECK(bytes.size() <= sizeof(Message));
  Message message;
  copy_bytes(bytes, reinterpret_cast<uint8_t*>(&message));
  return message;
}

}  // namespace firn::vhost_user
