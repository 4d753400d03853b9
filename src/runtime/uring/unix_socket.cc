#include "runtime/uring/unix_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

#include "runtime/uring/socket_address.h"

namespace firn {
namespace {

FileDescriptor create_socket(int type) {
  return FileDescriptor(::socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// Leaves other file types, and sockets that have a listener, for bind() to report.
void remove_stale_socket_file(const std::string& path, const SocketAddress& address, int type) {
  const FileDescriptor probe = create_socket(type);
  if (find_socket_file(path) && ::connect(probe.get(), address.get_pointer(), address.size) != 0 &&
      errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

}  // namespace

std::optional<ino_t> find_socket_file(const std::string& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return std::nullopt;
  }
  return status.st_ino;
}

mode_t get_socket_mode(const std::string& path) {
  struct stat directory{};
  ::stat(path.substr(0, path.rfind('/') + 1).c_str(), &directory);
  return (directory.st_mode & S_ISGID) != 0 ? 0660 : 0600;
}

Result<FileDescriptor> listen_on_path(const std::string& path, int type, mode_t mode) {
  const Result<std::vector<SocketAddress>> addresses = resolve_address_blocking(path);
  FIRN_RETURN_IF_ERROR(addresses);
  const SocketAddress& address = addresses->front();
  FileDescriptor socket = create_socket(type);
  if (!socket.is_open()) {
    return make_system_error(errno, "create a socket for", path);
  }
  FIRN_RETURN_IF_ERROR(create_parent_directories(path));
  remove_stale_socket_file(path, address, type);
  // bind() gives the file the mode of the socket.
  if (::fchmod(socket.get(), mode) != 0) {
    return make_system_error(errno, "set the mode of", path);
  }
  if (::bind(socket.get(), address.get_pointer(), address.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_system_error(errno, "listen on", path);
  }
  ::chmod(path.c_str(), mode);  // bind() has applied the umask.
  return socket;
}

Result<FileDescriptor> connect_to_path(const std::string& path, int type) {
  const Result<std::vector<SocketAddress>> addresses = resolve_address_blocking(path);
  FIRN_RETURN_IF_ERROR(addresses);
  FileDescriptor socket = create_socket(type);
  if (::connect(socket.get(), addresses->front().get_pointer(), addresses->front().size) != 0) {
    return make_system_error(errno, "connect to", path);
  }
  return socket;
}

Result<SharedDescriptor> watch_listener(const FileDescriptor& listener) {
  auto epoll = std::make_shared<FileDescriptor>(::epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN};
  if (!epoll->is_open() || ::epoll_ctl(epoll->get(), EPOLL_CTL_ADD, listener.get(), &event) != 0) {
    return make_system_error(errno, "poll", "a listening socket");
  }
  return epoll;
}

bool has_poll_event(const FileDescriptor& descriptor, int16_t events) {
  pollfd entry{.fd = descriptor.get(), .events = events, .revents = 0};
  return ::poll(&entry, 1, 0) > 0;
}

FileDescriptor duplicate_descriptor(int descriptor) {
  return FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

Result<void> send_with_descriptor(int socket, ByteSpan bytes, int descriptor, int timeout_ms) {
  iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor >= 0) {
    const cmsghdr rights{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(control.data(), &rights, sizeof(rights));
    std::memcpy(&control[CMSG_LEN(0)], &descriptor, sizeof(int));
    message.msg_control = control.data();
    message.msg_controllen = control.size();
  }
  ssize_t size = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno == EAGAIN) {
    pollfd entry{.fd = socket, .events = POLLOUT, .revents = 0};
    ::poll(&entry, 1, timeout_ms);
    size = ::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  if (size != static_cast<ssize_t>(bytes.size())) {
    return make_error(ErrorCode::Closed, "cannot send a message: {}",
                      describe_errno(size < 0 ? errno : EAGAIN));
  }
  return {};
}

Result<ReceivedBytes> receive_with_descriptors(int socket, std::span<uint8_t> destination,
                                               int flags) {
  iovec vector{destination.data(), destination.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kReceivedDescriptorsMax * sizeof(int))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, flags | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
    return ReceivedBytes();
  }
  if (size <= 0) {
    return make_error(ErrorCode::Closed, "the peer closed the connection");
  }
  ReceivedBytes received{.size = static_cast<size_t>(size),
                         .has_lost_descriptors = (message.msg_flags & MSG_CTRUNC) != 0};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (size_t offset = CMSG_LEN(0); offset < rights->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, &control[offset], sizeof(int));
      received.descriptors.emplace_back(descriptor);
    }
  }
  return received;
}

Result<SharedDescriptor> create_memory_file(ByteSpan content, size_t size) {
  auto file = std::make_shared<FileDescriptor>(::memfd_create("firn-connection", MFD_CLOEXEC));
  if (!file->is_open() ||
      ::ftruncate(file->get(), static_cast<off_t>(std::max(size, content.size()))) != 0 ||
      std::cmp_not_equal(::pwrite(file->get(), content.data(), content.size(), 0),
                         content.size())) {
    return make_system_error(errno, "create", "a memory file");
  }
  return file;
}

uint64_t get_file_size(const FileDescriptor& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

Result<Buffer> read_memory_file(const FileDescriptor& file) {
  Buffer content = Buffer::allocate(get_file_size(file));
  if (std::cmp_not_equal(::pread(file.get(), content.data(), content.size(), 0), content.size())) {
    return make_system_error(errno, "read", "a memory file");
  }
  return content;
}

}  // namespace firn
