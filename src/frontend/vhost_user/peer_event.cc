#include "frontend/vhost_user/peer_event.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>

namespace firn::vhost_user {
namespace {

constexpr size_t kCompletionCountMax = 64;

// Returns 0 if the kernel refuses AIO.
aio_context_t create_aio_context() {
  aio_context_t context = 0;
  ::syscall(SYS_io_setup, kCompletionCountMax, &context);
  return context;
}

}  // namespace

// write() blocks while the counter is at its maximum, and has no flag against that. The signal of
// an AIO completion never blocks, and an eventfd is always either readable or writable.
void signal_event(const FileDescriptor& event) {
  static const aio_context_t kContext = create_aio_context();
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_POLL;
  request.aio_buf = POLLIN | POLLOUT;
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_fildes = request.aio_resfd = event.get();
  iocb* requests = &request;
  while (kContext != 0 && ::syscall(SYS_io_submit, kContext, 1, &requests) < 0 && errno == EAGAIN) {
    std::array<io_event, kCompletionCountMax> completions{};
    timespec timeout{};
    ::syscall(SYS_io_getevents, kContext, 0, completions.size(), completions.data(), &timeout);
  }
  if (pollfd entry{.fd = event.get(), .events = POLLOUT, .revents = 0};
      kContext == 0 && ::poll(&entry, 1, 0) > 0) {
    ::eventfd_write(event.get(), 1);
  }
}

bool clear_event(const FileDescriptor& event) {
  eventfd_t count = 0;
  const iovec destination{&count, sizeof(count)};
  const ssize_t size = ::preadv2(event.get(), &destination, 1, -1, RWF_NOWAIT);
  return size == sizeof(count) || (size < 0 && errno == EAGAIN);
}

}  // namespace firn::vhost_user
