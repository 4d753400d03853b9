#include "frontend/holder/protocol.h"

#include <spdlog/spdlog.h>

namespace firn::holder {

static_assert(sizeof(Message) == 56);

std::string get_holder_path(const std::string& socket_directory) {
  return socket_directory + "/holder";
}

Result<void> send_message(const FileDescriptor& socket, const Message& message,
                          const SharedDescriptor& descriptor, int timeout_ms) {
  return send_with_descriptor(socket.get(),
                              {reinterpret_cast<const uint8_t*>(&message), sizeof(message)},
                              descriptor ? descriptor->get() : -1, timeout_ms);
}

Result<std::optional<ReceivedMessage>> receive_message(const FileDescriptor& socket) {
  Message message;
  Result<ReceivedBytes> received = receive_with_descriptors(
      socket.get(), {reinterpret_cast<uint8_t*>(&message), sizeof(message)});
  FIRN_RETURN_IF_ERROR(received);
  if (received->size == 0) {
    return std::nullopt;
  }
  if (received->size != sizeof(message)) {
    return make_error(ErrorCode::Corrupt, "invalid holder message: size={}", received->size);
  }
  if (received->has_lost_descriptors) {
    spdlog::error("cannot keep a connection of attachment {:016x}: raise the limit of open files",
                  message.key.export_id);
  }
  return ReceivedMessage{
      message, received->descriptors.empty()
                   ? nullptr
                   : std::make_shared<FileDescriptor>(std::move(received->descriptors.front()))};
}

SharedDescriptor find_descriptor(const DescriptorMap& descriptors, Key key) {
  const auto entry = descriptors.find(key);
  return entry == descriptors.end() ? nullptr : entry->second;
}

DescriptorMap extract_range(DescriptorMap& descriptors, Key first, Key last) {
  DescriptorMap extracted;
  for (auto entry = descriptors.lower_bound(first);
       entry != descriptors.end() && entry->first <= last;) {
    extracted.insert(descriptors.extract(entry++));
  }
  return extracted;
}

}  // namespace firn::holder
