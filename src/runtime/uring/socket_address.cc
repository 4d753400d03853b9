#include "runtime/uring/socket_address.h"

#include <netdb.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <cstring>
#include <map>
#include <thread>

#include "runtime/uring/posix.h"

namespace firn {
namespace {

constexpr Duration kLookupInterval = 1s;

using AddressList = std::vector<SocketAddress>;

Result<AddressList> parse_unix_address(const std::string& path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(unix_address.sun_path)) {
    return make_error(ErrorCode::InvalidArgument,
                      "Unix socket path {} has {} bytes, and the limit is {}; use a shorter "
                      "directory",
                      path, path.size(), sizeof(unix_address.sun_path) - 1);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.size = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return AddressList{address};
}

bool is_port_number(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc{} && end == text.end();
}

// Fails with ErrorCode::Unavailable if the address is well-formed but its host is not found.
Result<AddressList> look_up_address(const std::string& address, int lookup_flags) {
  if (address.starts_with('/')) {
    return parse_unix_address(address);
  }
  const size_t colon_index = address.rfind(':');
  if (colon_index == std::string::npos || colon_index == 0 ||
      !is_port_number(std::string_view(address).substr(colon_index + 1))) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid address '{}': expected HOST:PORT or an absolute path", address);
  }
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const addrinfo hints{.ai_flags = lookup_flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[colon_index + 1], &hints, &entries);
      error != 0) {
    return make_error(ErrorCode::Unavailable, "cannot resolve host '{}': {}", host,
                      gai_strerror(error));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  std::ranges::sort(addresses, {}, &SocketAddress::get_family);
  return addresses;
}

// Shared with a thread that outlives a cancelled lookup.
struct HostLookup {
  FileDescriptor finished_event{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> finished = false;
  Result<AddressList> result;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

Result<std::shared_ptr<HostLookup>> start_host_lookup(const std::string& address) {
  auto lookup = std::make_shared<HostLookup>();
  if (!lookup->finished_event.is_open()) {
    return make_system_error(errno, "resolve", address);
  }
  try {
    std::thread([lookup, address] {
      lookup->result = resolve_address_blocking(address);
      lookup->finished = true;
      eventfd_write(lookup->finished_event.get(), 1);
    }).detach();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "resolve", address);
  }
  return lookup;
}

// With a name server down, every lookup takes longer than a connection may. So callers get the
// previous result of their thread while the next lookup runs.
Result<std::shared_ptr<HostLookup>> select_host_lookup(const std::string& address) {
  struct Lookups {
    std::shared_ptr<HostLookup> used;
    std::shared_ptr<HostLookup> latest;
  };
  thread_local std::map<std::string, Lookups> lookups_by_address;
  auto& [used, latest] = lookups_by_address[address];
  if (latest && latest->finished && (latest->result || !used->result)) {
    used = latest;
  }
  if (!latest || (latest->finished &&
                  std::chrono::steady_clock::now() >= latest->start_time + kLookupInterval)) {
    const Result<std::shared_ptr<HostLookup>> started = start_host_lookup(address);
    if (!started && !used) {
      return started;
    }
    latest = started.value_or(latest);
    used = used ? used : latest;
  }
  return used;
}

}  // namespace

Result<AddressList> resolve_address_blocking(const std::string& address) {
  return look_up_address(address, 0);
}

Task<Result<AddressList>> resolve_address(Ring& ring, std::string address) {
  Result<AddressList> numeric_addresses = look_up_address(address, AI_NUMERICHOST);
  if (!has_error_code(numeric_addresses, ErrorCode::Unavailable)) {
    co_return numeric_addresses;
  }
  const Result<std::shared_ptr<HostLookup>> lookup = select_host_lookup(address);
  FIRN_CO_RETURN_IF_ERROR(lookup);
  while (!(*lookup)->finished) {
    Task<> readable = ring.wait_for_poll_events(*lookup, (*lookup)->finished_event.get(), POLLIN);
    co_await readable;
  }
  co_return (*lookup)->result;
}

std::string format_tcp_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return address.get_family() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                          : fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace firn
