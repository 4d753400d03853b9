#include "api/https_server.h"

#include <absl/strings/ascii.h>
#include <microhttpd.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdarg>
#include <cstring>

#include "base/quantities.h"
#include "runtime/uring/socket_address.h"

namespace firn {
namespace {

constexpr unsigned kConnectionCountMax = 512;
// The library also counts connections that are shut down, until their threads have ended.
constexpr unsigned kLibraryConnectionCountMax = 2 * kConnectionCountMax;
constexpr size_t kHeaderBytesMax = 32 * kKiB;
// An oversize body is read up to this size, because an earlier response closes the connection, and
// a client that is still sending then misses it.
constexpr size_t kDiscardedBytesMax = kMiB;

// The library reports why it did not start only to its logger, on the calling thread.
thread_local std::string last_library_message;

struct Exchange {
  HttpRequest request;
  size_t received_bytes = 0;
  const char* target_end = nullptr;  // Of the request line's target, until the head is read.
};

void log_library_message(void* /*closure*/, const char* format, va_list arguments) {
  std::array<char, 256> text{};
  static_cast<void>(std::vsnprintf(text.data(), text.size(), format, arguments));
  last_library_message = std::string(absl::StripAsciiWhitespace(text.data()));
  spdlog::debug("libmicrohttpd: {}", last_library_message);
}

// The library passes the path as a C string, which a decoded NUL would truncate. Such a text
// remains encoded, and is no valid name or id.
size_t decode_percent_escapes(void* /*closure*/, MHD_Connection* /*connection*/, char* text) {
  return std::strstr(text, "%00") != nullptr ? std::strlen(text) : MHD_http_unescape(text);
}

std::string get_header(MHD_Connection* connection, const char* name) {
  const char* value = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
  return value != nullptr ? value : "";
}

MHD_Result add_query_parameter(void* closure, MHD_ValueKind /*kind*/, const char* key,
                               size_t key_size, const char* value, size_t value_size) {
  static_cast<HttpRequest*>(closure)->query.emplace(
      std::string(key, key_size), value != nullptr ? std::string(value, value_size) : "");
  return MHD_YES;
}

HttpRequest read_request_head(MHD_Connection* connection, const char* method, const char* path) {
  HttpRequest request{.method = method,
                      .path = path,
                      .authorization = get_header(connection, MHD_HTTP_HEADER_AUTHORIZATION)};
  const sockaddr* peer =
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr;
  SocketAddress address;
  address.size = peer->sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
  std::memcpy(&address.storage, peer, address.size);
  request.client_address = format_tcp_address(address);
  MHD_get_connection_values_n(connection, MHD_GET_ARGUMENT_KIND, add_query_parameter, &request);
  const std::string length = get_header(connection, MHD_HTTP_HEADER_CONTENT_LENGTH);
  request.is_oversize = !length.empty() && !parse_integer(length, 0, kDiscardedBytesMax);
  return request;
}

MHD_Result send_response(MHD_Connection* connection, HttpResponse reply) {
  MHD_Response* response =
      MHD_create_response_from_buffer(reply.json.size(), reply.json.data(), MHD_RESPMEM_MUST_COPY);
  MHD_add_response_header(response, MHD_HTTP_HEADER_CONTENT_TYPE, "application/json");
  MHD_add_response_header(response, MHD_HTTP_HEADER_CACHE_CONTROL, "no-store");
  if (reply.status == MHD_HTTP_UNAUTHORIZED) {
    MHD_add_response_header(response, MHD_HTTP_HEADER_WWW_AUTHENTICATE, "Bearer");
  }
  const MHD_Result result = MHD_queue_response(connection, reply.status, response);
  MHD_destroy_response(response);
  return result;
}

void* begin_exchange(void* /*closure*/, const char* target, MHD_Connection* /*connection*/) {
  return new Exchange{.target_end = target + std::strlen(target)};
}

// The library accepts a NUL byte in the target, and passes only what precedes it. The rest then
// lies between that and `version`, which points into the same request line.
bool is_target_truncated(const Exchange& exchange, const char* version) {
  const uintptr_t gap_size =
      reinterpret_cast<uintptr_t>(version) - reinterpret_cast<uintptr_t>(exchange.target_end);
  return gap_size > 1 && gap_size < kHeaderBytesMax;
}

int get_socket(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

void track_connection(void* closure, MHD_Connection* connection, void** /*state*/,
                      MHD_ConnectionNotificationCode code) {
  ConnectionTable& connections = static_cast<HttpsServer::Context*>(closure)->connections;
  if (code == MHD_CONNECTION_NOTIFY_STARTED) {
    connections.add_connection(get_socket(connection));
  } else {
    connections.remove_connection(get_socket(connection));
  }
}

// Called after the headers, for each part of the body, and at its end.
MHD_Result advance_exchange(void* closure, MHD_Connection* connection, const char* path,
                            const char* method, const char* version, const char* data,
                            size_t* data_size, void** state) {
  auto* exchange = static_cast<Exchange*>(*state);
  if (exchange->target_end != nullptr) {
    exchange->request = read_request_head(connection, method, path);
    if (is_target_truncated(*exchange, version)) {
      return MHD_NO;
    }
    exchange->target_end = nullptr;
    if (!exchange->request.is_oversize) {
      return MHD_YES;
    }
  } else if (const size_t size = std::exchange(*data_size, 0); size != 0) {
    exchange->received_bytes += size;
    exchange->request.is_oversize = exchange->received_bytes > kHttpBodyBytesMax;
    exchange->request.body.append(data, exchange->request.is_oversize ? 0 : size);
    return exchange->received_bytes <= kDiscardedBytesMax ? MHD_YES : MHD_NO;
  }
  auto& context = *static_cast<HttpsServer::Context*>(closure);
  context.connections.begin_request(get_socket(connection));
  HttpResponse response = context.handler(exchange->request);
  context.connections.end_request(get_socket(connection), response.is_authenticated);
  return send_response(connection, std::move(response));
}

void end_exchange(void* /*closure*/, MHD_Connection* /*connection*/, void** state,
                  MHD_RequestTerminationCode /*code*/) {
  delete static_cast<Exchange*>(std::exchange(*state, nullptr));
}

}  // namespace

Result<std::unique_ptr<HttpsServer>> HttpsServer::start(const std::string& address,
                                                        const std::string& certificate_pem,
                                                        const std::string& key_pem,
                                                        Handler handler) {
  const auto addresses = resolve_address_blocking(address);
  FIRN_RETURN_IF_ERROR(addresses);
  const SocketAddress& local = addresses->front();
  unsigned flags = MHD_USE_TLS | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD |
                   MHD_USE_ITC | MHD_USE_ERROR_LOG;
  if (local.get_family() == AF_INET6) {
    flags |= MHD_USE_IPv6;
  }
  auto server = std::make_unique<HttpsServer>(std::move(handler));
  // clang-format off
  server->daemon_ = MHD_start_daemon(
      flags, 0, nullptr, nullptr, advance_exchange, &server->context_,
      MHD_OPTION_EXTERNAL_LOGGER, log_library_message, nullptr,
      MHD_OPTION_SOCK_ADDR, local.get_pointer(),
      MHD_OPTION_HTTPS_MEM_CERT, certificate_pem.c_str(),
      MHD_OPTION_HTTPS_MEM_KEY, key_pem.c_str(),
      MHD_OPTION_HTTPS_PRIORITIES, "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2",
      MHD_OPTION_CONNECTION_LIMIT, kLibraryConnectionCountMax,
      MHD_OPTION_NOTIFY_CONNECTION, track_connection, &server->context_,
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kHeaderBytesMax,
      MHD_OPTION_CONNECTION_TIMEOUT, static_cast<unsigned>(to_seconds(kHttpIdleTimeout)),
      MHD_OPTION_NOTIFY_COMPLETED, end_exchange, nullptr,
      MHD_OPTION_UNESCAPE_CALLBACK, decode_percent_escapes, nullptr,
      MHD_OPTION_URI_LOG_CALLBACK, begin_exchange, nullptr,
      MHD_OPTION_END);
  // clang-format on
  if (server->daemon_ == nullptr) {
    return make_error(ErrorCode::InvalidArgument,
                      "cannot serve HTTPS on {} ({}); check api.listen, and that api.key_file and "
                      "api.certificate_file are a PEM key and its certificate",
                      address, last_library_message);
  }
  return server;
}

HttpsServer::HttpsServer(Handler handler)
    : context_{std::move(handler), ConnectionTable(kConnectionCountMax)} {}

HttpsServer::~HttpsServer() {
  if (daemon_ != nullptr) {
    MHD_stop_daemon(daemon_);
  }
}

}  // namespace firn
