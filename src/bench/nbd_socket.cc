#include "bench/nbd_socket.h"

#include <absl/time/time.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <system_error>

namespace firn::bench {
namespace {

// A `timeout` of 0 never expires.
bool set_socket_timeout(int descriptor, Duration timeout) {
  const timeval limit = absl::ToTimeval(absl::FromChrono(timeout));
  return setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit)) == 0 &&
         setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit)) == 0;
}

constexpr uint32_t kOptionReplyCountMax = 64;
constexpr uint32_t kOptionReplyBytesMax = 64 * kKiB;

using SocketResult = Result<FileDescriptor>;

SocketResult connect_address(const sockaddr* address, socklen_t address_size,
                             std::string_view address_text, Duration timeout) {
  const int descriptor = ::socket(address->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    return make_system_error("socket");
  }
  FileDescriptor socket(descriptor);
  const int enabled = 1;
  if (!set_socket_timeout(descriptor, timeout) ||
      (address->sa_family != AF_UNIX &&
       setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) != 0)) {
    return make_system_error("setsockopt");
  }
  if (::connect(descriptor, address, address_size) != 0) {
    return make_system_error(fmt::format("connecting to {}", address_text));
  }
  return socket;
}

SocketResult connect_tcp(const NbdUri& uri, Duration timeout) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int status = getaddrinfo(uri.host.c_str(), uri.port.c_str(), &hints, &first);
      status != 0) {
    return make_error(ErrorCode::NotFound, "cannot resolve host \"{}\": {}", uri.host,
                      gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  for (const addrinfo* entry = first;; entry = entry->ai_next) {
    SocketResult socket = connect_address(entry->ai_addr, entry->ai_addrlen,
                                          fmt::format("{}:{}", uri.host, uri.port), timeout);
    if (socket || entry->ai_next == nullptr) {
      return socket;
    }
  }
}

}  // namespace

std::unexpected<Error> make_system_error(std::string_view operation) {
  return make_error(ErrorCode::Io, "{} failed: {}", operation,
                    std::generic_category().message(errno));
}

Result<FileDescriptor> connect_unix(const std::string& path, Duration timeout) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path) || path.contains('\0')) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid socket path \"{}\": expected at most {} bytes and no NUL", path,
                      sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  return connect_address(reinterpret_cast<const sockaddr*>(&address), sizeof(address), path,
                         timeout);
}

Result<std::unique_ptr<NbdSocket>> NbdSocket::connect(const NbdUri& uri, Duration timeout) {
  SocketResult socket =
      uri.socket_path.empty() ? connect_tcp(uri, timeout) : connect_unix(uri.socket_path, timeout);
  FIRN_RETURN_IF_ERROR(socket);
  auto client = std::make_unique<NbdSocket>(std::move(*socket));
  FIRN_RETURN_IF_ERROR(client->negotiate_export(uri.export_name));
  return client;
}

Result<void> NbdSocket::clear_timeout() const {
  if (!set_socket_timeout(socket_.get(), 0s)) {
    return make_system_error("setsockopt");
  }
  return {};
}

Result<void> NbdSocket::disconnect() const {
  return send_all(nbd::encode_request({.command = nbd::Command::Disconnect}));
}

Result<void> NbdSocket::negotiate_export(std::string_view export_name) {
  const Result<Buffer> greeting = receive_exactly(nbd::kGreetingBytes);
  FIRN_RETURN_IF_ERROR(greeting);
  FIRN_RETURN_IF_ERROR(nbd::decode_greeting(greeting->get_span()));
  FIRN_RETURN_IF_ERROR(send_all(nbd::encode_client_flags(nbd::kFixedNewstyle)));
  FIRN_RETURN_IF_ERROR(send_all(
      nbd::encode_option(nbd::Option::Go, nbd::encode_info_request(export_name).get_span())));

  for (uint32_t index = 0; index < kOptionReplyCountMax; ++index) {
    const Result<Buffer> header_bytes = receive_exactly(nbd::kOptionReplyHeaderBytes);
    FIRN_RETURN_IF_ERROR(header_bytes);
    const auto header = nbd::decode_option_reply_header(header_bytes->get_span());
    FIRN_RETURN_IF_ERROR(header);
    if (header->data_size > kOptionReplyBytesMax) {
      break;
    }
    const Result<Buffer> data = receive_exactly(header->data_size);
    FIRN_RETURN_IF_ERROR(data);
    if (header->reply == nbd::OptionReply::Ack) {
      return {};
    }
    if (nbd::is_error_reply(header->reply)) {
      return make_error(ErrorCode::Conflict, "the server refused export \"{}\" (reply={:#x}): {}",
                        export_name, std::to_underlying(header->reply),
                        as_string_view(data->get_span()));
    }
    FIRN_RETURN_IF_ERROR(nbd::decode_info_reply(data->get_span(), export_info_));
  }
  return make_error(ErrorCode::Corrupt, "the reply to NBD_OPT_GO exceeds {} parts or {} bytes",
                    kOptionReplyCountMax, kOptionReplyBytesMax);
}

Result<void> NbdSocket::send_all(const Buffer& bytes) const {
  if (send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) {
    return make_system_error("sending to the server");
  }
  return {};
}

Result<Buffer> NbdSocket::receive_exactly(size_t size) const {
  Buffer bytes = Buffer::allocate(size);
  const ssize_t received_size =
      size == 0 ? 0 : recv(socket_.get(), bytes.data(), size, MSG_WAITALL);
  if (received_size < 0 && errno != EAGAIN) {
    return make_system_error("receiving the NBD handshake");
  }
  if (received_size != std::ssize(bytes)) {
    return make_error(ErrorCode::Unavailable,
                      "the NBD handshake timed out or the server closed the connection");
  }
  return bytes;
}

}  // namespace firn::bench
