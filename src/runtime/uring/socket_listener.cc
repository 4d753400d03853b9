#include "runtime/uring/socket_listener.h"

#include <poll.h>

#include "runtime/uring/socket_address.h"
#include "runtime/uring/socket_stream.h"
#include "runtime/uring/unix_socket.h"

namespace firn {
namespace {

class SocketListener final : public Listener {
 public:
  explicit SocketListener(UringRuntime& runtime) : runtime_(runtime) {}

  ~SocketListener() override {
    if (socket_file_inode_ && find_socket_file(address_) == socket_file_inode_) {
      ::unlink(address_.c_str());
    }
  }

  Result<void> start_listening(const std::string& address, SocketAddress socket_address) {
    family_ = socket_address.get_family();
    FIRN_RETURN_IF_ERROR(family_ == AF_UNIX ? bind_path(address)
                                            : bind_port(address, socket_address));
    const Result<SharedDescriptor> epoll = watch_listener(socket_);
    FIRN_RETURN_IF_ERROR(epoll);
    epoll_ = *epoll;
    return {};
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (true) {
      FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (socket.is_open()) {
        co_return create_stream(std::move(socket));
      }
      if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) {
        co_return make_system_error(errno, "accept a connection on", address_);
      }
      Task<> readable = runtime_.get_ring().wait_for_poll_events(epoll_, epoll_->get(), POLLIN);
      co_await readable;
    }
  }

  std::string get_address() const override { return address_; }

  Result<std::unique_ptr<Stream>> adopt_connection(int socket) override {
    FileDescriptor copy = duplicate_descriptor(socket);
    if (!copy.is_open()) {
      return make_system_error(errno, "continue a connection on", address_);
    }
    return create_stream(std::move(copy));
  }

 private:
  Result<void> bind_path(const std::string& path) {
    const Result<std::shared_ptr<CloseOrder>> close_order = CloseOrder::create();
    FIRN_RETURN_IF_ERROR(close_order);
    close_order_ = *close_order;
    FIRN_RETURN_IF_ERROR(create_parent_directories(path));  // The mode depends on them.
    Result<FileDescriptor> socket = listen_on_path(path, SOCK_STREAM, get_socket_mode(path));
    FIRN_RETURN_IF_ERROR(socket);
    socket_ = std::move(*socket);
    address_ = path;
    socket_file_inode_ = find_socket_file(path);
    return {};
  }

  Result<void> bind_port(const std::string& address, SocketAddress socket_address) {
    socket_ = FileDescriptor(::socket(family_, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (!socket_.is_open()) {
      return make_system_error(errno, "create a socket for", address);
    }
    prepare_tcp_socket(socket_);
    if (::bind(socket_.get(), socket_address.get_pointer(), socket_address.size) != 0 ||
        ::listen(socket_.get(), SOMAXCONN) != 0 ||
        ::getsockname(socket_.get(), socket_address.get_pointer(), &socket_address.size) != 0) {
      return make_system_error(errno, "listen on", address);
    }
    address_ = format_tcp_address(socket_address);
    return {};
  }

  Result<std::unique_ptr<Stream>> create_stream(FileDescriptor socket) {
    if (close_order_) {
      FIRN_RETURN_IF_ERROR(close_order_->add_socket(socket.get()));
    }
    return create_socket_stream(runtime_, std::move(socket), family_, close_order_);
  }

  UringRuntime& runtime_;
  int family_ = AF_UNSPEC;
  FileDescriptor socket_;
  SharedDescriptor epoll_;
  std::shared_ptr<CloseOrder> close_order_;  // Only of a Unix socket.
  std::string address_;
  std::optional<ino_t> socket_file_inode_;
};

}  // namespace

Result<std::unique_ptr<Listener>> create_socket_listener(UringRuntime& runtime,
                                                         const std::string& address) {
  const Result<std::vector<SocketAddress>> candidates = resolve_address_blocking(address);
  FIRN_RETURN_IF_ERROR(candidates);
  auto listener = std::make_unique<SocketListener>(runtime);
  FIRN_RETURN_IF_ERROR(listener->start_listening(address, candidates->front()));
  return listener;
}

}  // namespace firn
