// The devices /dev/nbdN of the kernel's NBD driver, through generic netlink and sysfs.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "bench/nbd_socket.h"

struct nl_msg;
struct nl_sock;

namespace firn {

struct NbdDevice {
  uint32_t index = 0;
  // Identifies the export. The kernel refuses a change that names another one.
  std::string backend;

  // Returns the device that is configured with `backend`.
  static std::optional<NbdDevice> find(const std::string& backend);
  std::string get_path() const { return fmt::format("/dev/nbd{}", index); }
  std::string get_backend_path() const { return fmt::format("/sys/block/nbd{}/backend", index); }
  bool is_configured() const;
  // Opens it exclusively. Fails with ErrorCode::Conflict if it is mounted, held or open.
  Result<FileDescriptor> open_unused() const;
};

class KernelNbd {
 public:
  // Requires root and the module `nbd`. Receives the events from this call on.
  static Result<KernelNbd> open();

  // The device holds its requests while it has no connection, until disconnect().
  Result<NbdDevice> connect(const std::string& backend, const bench::NbdSocket& socket);
  // Adopts the export's size. The socket replaces the connection only if that has failed.
  Result<void> reconnect(const NbdDevice& device, const bench::NbdSocket& socket);
  // Fails all present and later requests.
  Result<void> disconnect(const NbdDevice& device);
  // Returns whether the connection of `device` may have failed, after at most `timeout`.
  bool wait_for_link_failure(const NbdDevice& device, Duration timeout);

 private:
  using Socket = std::unique_ptr<nl_sock, void (*)(nl_sock*)>;
  using Message = std::unique_ptr<nl_msg, void (*)(nl_msg*)>;

  KernelNbd(Socket requests, Socket events, int family)
      : requests_(std::move(requests)), events_(std::move(events)), family_(family) {}
  Message create_message(uint8_t command, const std::string& backend) const;
  // Returns the device index in the reply, if there is one.
  Result<std::optional<uint32_t>> send_request(const Message& message, std::string_view action);

  Socket requests_;
  Socket events_;
  int family_;
};

}  // namespace firn
