#include "runtime/uring/socket_listener.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include "runtime/uring/socket_address.h"
#include "runtime/uring/socket_stream.h"

namespace firn {
namespace {

// Returns the inode number of the socket file at `path`, or nothing if there is none.
std::optional<ino_t> find_socket_file(const std::string& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return std::nullopt;
  }
  return status.st_ino;
}

// A setgid directory gives its group to new files, and is how an operator shares the sockets.
mode_t get_socket_mode(const std::string& path) {
  struct stat directory{};
  ::stat(path.substr(0, path.rfind('/') + 1).c_str(), &directory);
  return (directory.st_mode & S_ISGID) != 0 ? 0660 : 0600;
}

FileDescriptor create_nonblocking_socket(int family) {
  return FileDescriptor(::socket(family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// Leaves other file types, and sockets that have a listener, for bind() to report.
void remove_stale_socket_file(const std::string& path, const SocketAddress& address) {
  const FileDescriptor probe = create_nonblocking_socket(AF_UNIX);
  if (find_socket_file(path) && ::connect(probe.get(), address.get_pointer(), address.size) != 0 &&
      errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

// The ring polls an epoll instance that watches the socket. An operation on the socket itself would
// keep the address bound after the process is killed, until the kernel has torn down the ring.
class SocketListener final : public Listener {
 public:
  explicit SocketListener(Ring& ring) : ring_(ring) {}

  ~SocketListener() override {
    if (socket_file_inode_ && find_socket_file(address_) == socket_file_inode_) {
      ::unlink(address_.c_str());
    }
  }

  Result<void> start_listening(const std::string& address, SocketAddress socket_address) {
    family_ = socket_address.get_family();
    socket_ = create_nonblocking_socket(family_);
    if (!socket_.is_open()) {
      return make_system_error(errno, "create a socket for", address);
    }
    if (family_ == AF_UNIX) {
      const Result<std::shared_ptr<CloseOrder>> close_order = CloseOrder::create();
      FIRN_RETURN_IF_ERROR(close_order);
      close_order_ = *close_order;
      FIRN_RETURN_IF_ERROR(create_parent_directories(address));
      remove_stale_socket_file(address, socket_address);
      // bind() gives the file the mode of the socket.
      if (::fchmod(socket_.get(), get_socket_mode(address)) != 0) {
        return make_system_error(errno, "set the mode of", address);
      }
    } else {
      prepare_tcp_socket(socket_);
    }
    if (::bind(socket_.get(), socket_address.get_pointer(), socket_address.size) != 0 ||
        ::listen(socket_.get(), SOMAXCONN) != 0 ||
        ::getsockname(socket_.get(), socket_address.get_pointer(), &socket_address.size) != 0) {
      return make_system_error(errno, "listen on", address);
    }
    if (family_ == AF_UNIX) {
      ::chmod(address.c_str(), get_socket_mode(address));  // bind() has applied the umask.
      address_ = address;
      socket_file_inode_ = find_socket_file(address);
    } else {
      address_ = format_tcp_address(socket_address);
    }
    *epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{.events = EPOLLIN};
    if (!epoll_->is_open() ||
        ::epoll_ctl(epoll_->get(), EPOLL_CTL_ADD, socket_.get(), &event) != 0) {
      return make_system_error(errno, "poll", address);
    }
    return {};
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (true) {
      FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (socket.is_open()) {
        if (close_order_) {
          FIRN_CO_RETURN_IF_ERROR(close_order_->add_socket(socket.get()));
        }
        co_return create_socket_stream(ring_, std::move(socket), family_, close_order_);
      }
      if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) {
        co_return make_system_error(errno, "accept a connection on", address_);
      }
      Task<> readable = ring_.wait_for_poll_events(epoll_, epoll_->get(), POLLIN);
      co_await readable;
    }
  }

  std::string get_address() const override { return address_; }

 private:
  Ring& ring_;
  int family_ = AF_UNSPEC;
  FileDescriptor socket_;
  std::shared_ptr<FileDescriptor> epoll_ = std::make_shared<FileDescriptor>();
  std::shared_ptr<CloseOrder> close_order_;  // Only of a Unix socket.
  std::string address_;
  std::optional<ino_t> socket_file_inode_;
};

}  // namespace

Result<std::unique_ptr<Listener>> create_socket_listener(Ring& ring, const std::string& address) {
  const Result<std::vector<SocketAddress>> candidates = resolve_address_blocking(address);
  FIRN_RETURN_IF_ERROR(candidates);
  auto listener = std::make_unique<SocketListener>(ring);
  FIRN_RETURN_IF_ERROR(listener->start_listening(address, candidates->front()));
  return listener;
}

}  // namespace firn
