// A client socket in the NBD transmission phase, with simple replies.
#pragma once

#include <memory>

#include "bench/nbd_uri.h"
#include "frontend/nbd_protocol.h"
#include "runtime/uring/posix.h"

namespace firn::bench {

// Returns an error that describes `errno`.
std::unexpected<Error> make_system_error(std::string_view operation);

// `timeout` applies to each blocking system call.
Result<FileDescriptor> connect_unix(const std::string& path, Duration timeout);

class NbdSocket {
 public:
  // `timeout` applies to each blocking system call.
  static Result<std::unique_ptr<NbdSocket>> connect(const NbdUri& uri, Duration timeout);

  explicit NbdSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.get(); }
  const nbd::ExportInfo& get_export_info() const { return export_info_; }
  Result<void> clear_timeout() const;
  // Sends NBD_CMD_DISC. No request may be partly sent.
  Result<void> disconnect() const;

 private:
  Result<void> negotiate_export(std::string_view export_name);
  Result<void> send_all(const Buffer& bytes) const;
  Result<Buffer> receive_exactly(size_t size) const;

  FileDescriptor socket_;
  nbd::ExportInfo export_info_;
};

}  // namespace firn::bench
