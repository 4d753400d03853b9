// The devices /dev/nbdN of the kernel's NBD driver, through generic netlink and sysfs.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/nbd_socket.h"

struct nl_msg;
struct nl_sock;

namespace firn {

// The kernel repeats a request that was in flight on a failed connection only after this time. It
// also replaces a connection on which a request has waited as long.
inline constexpr std::chrono::seconds kNbdRequestTimeout = 5s;

struct NbdRequestCounts {
  uint64_t completed_count = 0;
  uint64_t pending_count = 0;
};

struct NbdDevice {
  uint32_t index = 0;
  // Identifies the export. The kernel refuses a change that names another one.
  std::string backend;

  // Returns the devices that have a backend.
  static std::vector<NbdDevice> list_configured();
  std::string get_name() const { return fmt::format("nbd{}", index); }
  std::string get_path() const { return "/dev/" + get_name(); }
  std::string get_backend_path() const { return fmt::format("/sys/block/nbd{}/backend", index); }
  bool is_configured() const;
  uint64_t read_size_bytes() const;
  NbdRequestCounts read_request_counts() const;
};

class KernelNbd {
 public:
  // Requires root and the module `nbd`. Receives the events from this call on.
  static Result<KernelNbd> open();

  // The device holds its requests while it has no connection, until disconnect().
  Result<NbdDevice> connect(const std::string& backend, const bench::NbdSocket& socket);
  // The socket replaces the connection only if that has failed.
  Result<void> reconnect(const NbdDevice& device, const bench::NbdSocket& socket);
  // Adopts the export's size, unless `socket` of the last reconnect() has failed. Call it only
  // while requests complete: Linux 6.12 waits for them, and meanwhile accepts no other command, not
  // even a socket. They therefore fail if the connection fails during the call.
  Result<void> resize(const NbdDevice& device, const bench::NbdSocket& socket);
  // Fails all present and later requests, once the connection has failed. The device keeps its
  // index, so no other export gets its path.
  Result<void> fail_requests(const NbdDevice& device);
  // Frees the index as soon as the device is closed. Blocks while a request waits for a connection.
  Result<void> disconnect(const NbdDevice& device);
  // Closes `file`, a descriptor of `device`, and disconnects if that was its last reference.
  // Otherwise fails with ErrorCode::Conflict.
  Result<void> disconnect_if_unused(const NbdDevice& device, FileDescriptor file);
  // Returns whether the connection of `device` may have failed, after at most `timeout`.
  bool wait_for_link_failure(const NbdDevice& device, Duration timeout);

 private:
  using Socket = std::unique_ptr<nl_sock, void (*)(nl_sock*)>;
  using Message = std::unique_ptr<nl_msg, void (*)(nl_msg*)>;

  KernelNbd(Socket requests, Socket events, int family)
      : requests_(std::move(requests)), events_(std::move(events)), family_(family) {}
  Message create_message(uint8_t command, const std::string& backend) const;
  Message create_reconfiguration(const NbdDevice& device) const;
  Result<void> set_client_flags(const NbdDevice& device, uint64_t flags);
  // Returns the device index in the reply, if there is one.
  Result<std::optional<uint32_t>> send_request(const Message& message, std::string_view action);

  Socket requests_;
  Socket events_;
  int family_;
};

}  // namespace firn
