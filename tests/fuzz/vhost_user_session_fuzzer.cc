// A whole vhost-user session on a real socket. Input: the bytes and descriptors of the front end.
#include <sys/socket.h>

#include "frontend/vhost_user/session.h"
#include "fuzz/support/checking_device.h"
#include "fuzz/support/fuzzer.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/frontend/virtio_guest.h"

namespace firn::fuzz {
namespace {

using vhost_user::get_object_bytes;
using vhost_user::QueueValue;
using vhost_user::RequestType;
using vhost_user::VirtioGuest;

enum class DescriptorKind : uint8_t { Memory, Event, Socket };
constexpr DescriptorKind get_last_enumerator(DescriptorKind /*tag*/) {
  return DescriptorKind::Socket;
}

struct Transmission {
  Buffer bytes;
  std::vector<DescriptorKind> descriptors;
  FIRN_FIELDS(bytes, descriptors)
};

// Bytes that do not fit into the socket are dropped.
void send_transmission(int socket, const Transmission& transmission,
                       const std::array<int, 3>& descriptors_by_kind) {
  constexpr size_t kDescriptorCountMax = 12;
  const size_t count = std::min(transmission.descriptors.size(), kDescriptorCountMax);
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kDescriptorCountMax * sizeof(int))> control{};
  copy_bytes(get_object_bytes(cmsghdr{CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS}),
             control.data());
  for (size_t index = 0; index < count; ++index) {
    const int descriptor = descriptors_by_kind[std::to_underlying(transmission.descriptors[index])];
    copy_bytes(get_object_bytes(descriptor), &control[CMSG_LEN(index * sizeof(int))]);
  }
  iovec vector{transmission.bytes.data(), transmission.bytes.size()};
  const msghdr message{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = CMSG_SPACE(count * sizeof(int))};
  ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::array<FileDescriptor, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  FIRN_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

template <typename Payload>
Transmission make_message(RequestType type, const Payload& payload,
                          std::vector<DescriptorKind> descriptors = {}) {
  const vhost_user::MessageHeader header{.type = type, .payload_size = sizeof(payload)};
  return {concatenate_buffers({Buffer::copy_from(get_object_bytes(header)),
                               Buffer::copy_from(get_object_bytes(payload))}),
          std::move(descriptors)};
}

}  // namespace

bool run_input(ByteSpan input) {
  const auto transmissions = decode_value<std::vector<Transmission>>(input);
  if (!transmissions) {
    return false;
  }
  static const std::unique_ptr<UringRuntime> runtime = UringRuntime::create().value();
  CheckingDevice device(*runtime);
  const VirtioGuest guest;
  guest.add_request(0, 0, VIRTIO_BLK_T_OUT, 0, 1024);
  guest.add_request(0, 1, VIRTIO_BLK_T_IN, 0, 512);
  guest.add_request(1, 0, VIRTIO_BLK_T_IN, 1, 512);
  auto [frontend, backend] = create_socket_pair();
  const auto channel = create_socket_pair();
  for (const Transmission& transmission : *transmissions) {
    send_transmission(frontend.get(), transmission,
                      {guest.file.get(), guest.settings[0].kick_event->get(), channel[0].get()});
  }
  ::shutdown(frontend.get(), SHUT_WR);
  holder::DescriptorStore store(*runtime);
  const holder::Key key{1, 1};
  store.store_descriptor(key, std::make_shared<FileDescriptor>(std::move(backend)));
  store.store_descriptor(key.with_descriptor(holder::Key::kState),
                         vhost_user::MessageJournal::create_file().value());
  const holder::KeptConnection connection(store, key);
  const ExportDescription description{.serial = "serial"};
  uint64_t reported_size_max = 0;
  vhost_user::Session session(
      *runtime, description, connection, vhost_user::MessageJournal::open(connection).value(), {},
      [] {}, reported_size_max);
  session.set_device(&device);
  const Error reason = runtime->run(session.serve_connection());
  return reason.code == ErrorCode::Closed && device.get_operation_count() > 0;
}

std::vector<Buffer> generate_seeds() {
  using enum RequestType;
  const VirtioGuest guest;
  const uint64_t features =
      VirtioGuest::kFeatures | vhost_user::kFeatureProtocolFeatures | vhost_user::kFeatureLogAll;
  std::vector<Transmission> messages{
      make_message(GetFeatures, uint64_t{0}),
      make_message(SetBackendChannel, uint64_t{0}, {DescriptorKind::Socket}),
      make_message(SetFeatures, features),
      make_message(SetMemoryTable, vhost_user::MemoryTable{1, 0, {VirtioGuest::kRegion}},
                   {DescriptorKind::Memory}),
      make_message(SetLogBase, vhost_user::LogRange{64, VirtioGuest::kRegion.size},
                   {DescriptorKind::Memory})};
  for (const uint32_t index : {0, 1}) {
    messages.insert(messages.end(),
                    {make_message(SetQueueSize, QueueValue{index, VirtioGuest::kQueueSize}),
                     make_message(SetQueueAddresses, guest.settings[index].addresses),
                     make_message(SetQueueCall, uint64_t{index}, {DescriptorKind::Event}),
                     make_message(SetQueueKick, uint64_t{index}, {DescriptorKind::Event})});
  }
  messages.insert(messages.end(), {make_message(SetQueueEnabled, QueueValue{0, 1}),
                                   make_message(SetQueueEnabled, QueueValue{1, 1}),
                                   make_message(GetConfig, std::array<uint32_t, 5>{0, 8}),
                                   make_message(GetQueueBase, QueueValue{})});
  return {encode_value(messages)};
}

}  // namespace firn::fuzz
