#include "runtime/uring/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <deque>

#include "runtime/close_detector.h"
#include "runtime/uring/peer_process.h"
#include "runtime/uring/socket_address.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {
namespace {

// The kernel caps this at net.core.wmem_max. TCP sizes its own buffers.
constexpr int kUnixSendBufferBytes = 4 * kMiB;
// About what a socket buffer takes at once.
constexpr size_t kBatchBytesMax = 2 * kMiB;
constexpr size_t kReceiveBytesMax = kGiB;
// A smaller message is often a read request or a reply, which a client waits for.
constexpr size_t kLargeSendBytesMin = 96 * kKiB;

class SocketStream final : public Stream, public CloseDetector {
 public:
  SocketStream(Ring& ring, FileDescriptor socket, bool is_local,
               std::shared_ptr<CloseOrder> close_order)
      : ring_(&ring),
        is_local_(is_local),
        close_order_(std::move(close_order)),
        socket_(std::make_shared<FileDescriptor>(std::move(socket))) {
    ::fcntl(get_socket(), F_SETFL, O_NONBLOCK);
    tasks_.spawn(send_queued_bytes());
  }

  // The descriptor stays open while operations are in flight; the peer sees the end at once.
  ~SocketStream() override {
    if (!is_kept_open_) {
      shut_down();
    }
  }

  std::string get_peer_process_id() const override { return identify_peer_process(get_socket()); }

  void suspend_receiving() override {
    is_receiving_suspended_ = true;
    if (receive_operation_ != nullptr) {
      receive_operation_->interrupt();
    }
  }
  int keep_socket_open() override {
    is_kept_open_ = true;
    return get_socket();
  }

  bool has_peer_closed() const override {
    pollfd entry{.fd = get_socket(), .events = POLLRDHUP, .revents = 0};
    return ::poll(&entry, 1, 0) > 0;
  }
  uint64_t get_close_number() const override {
    return close_order_->get_close_number(get_socket());
  }
  void stop_receiving() const override { ::shutdown(get_socket(), SHUT_RD); }

  Task<Result<size_t>> receive(Buffer destination) override {
    FIRN_CHECK(!destination.empty());
    destination = destination.slice(0, std::min(destination.size(), kReceiveBytesMax));
    int result = -EAGAIN;
    while ((result == -EAGAIN || result == -EINTR) && (send_error_number_ == 0 || is_local_) &&
           !is_receiving_suspended_) {
      Ring::Operation operation(*ring_, CancelPolicy::Interrupt, socket_, destination);
      io_uring_prep_recv(operation.get_entry(), get_socket(), destination.data(),
                         destination.size(), 0);
      receive_operation_ = &operation;
      const absl::Cleanup clear_operation = [this] { receive_operation_ = nullptr; };
      result = co_await operation;
    }
    if (result > 0) {
      record_transfer();
      co_return static_cast<size_t>(result);
    }
    if (result == 0 && send_error_number_ == 0) {
      co_return make_error(ErrorCode::Closed, "the peer closed the connection");
    }
    co_return make_connection_error(send_error_number_ != 0 ? send_error_number_ : -result);
  }

  void send(Buffer bytes) override {
    if (send_error_number_ != 0 || bytes.empty()) {
      return;
    }
    queued_bytes_ += bytes.size();
    send_queue_.push_back(std::move(bytes));
    bytes_queued_.notify_all();
  }

  size_t get_queued_bytes() const override { return queued_bytes_; }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (queued_bytes_ > queued_bytes_max) {
      co_await send_ended_.wait();
    }
    if (send_error_number_ != 0) {
      co_return make_connection_error(send_error_number_);
    }
    co_return Result<void>{};
  }

  bool try_detach() override {
    if (queued_bytes_ != 0) {
      return false;
    }
    tasks_.cancel();
    return true;
  }
  void attach(Runtime& runtime) override {
    ring_ = &dynamic_cast<UringRuntime&>(runtime).get_ring();
    tasks_.spawn(send_queued_bytes());
  }

 private:
  static std::unexpected<Error> make_connection_error(int error_number) {
    const bool closed_by_peer = error_number == ECONNRESET || error_number == EPIPE;
    return make_error(closed_by_peer ? ErrorCode::Closed : ErrorCode::Unavailable,
                      "connection failed: {}", describe_errno(error_number));
  }

  int get_socket() const { return socket_->get(); }
  // The peer of a Unix socket is a client.
  void record_transfer() {
    if (is_local_) {
      ring_->record_client_event();
    }
  }
  void shut_down() { ::shutdown(get_socket(), SHUT_RDWR); }

  // Sends a prefix of the queue. Returns its size, or a negated errno.
  ssize_t send_batch() {
    std::array<iovec, IOV_MAX> vectors;
    msghdr message{.msg_iov = vectors.data()};
    size_t batch_size = 0;
    for (auto next = send_queue_.begin();
         next != send_queue_.end() && batch_size < kBatchBytesMax &&
         message.msg_iovlen < vectors.size();
         ++next) {
      vectors[message.msg_iovlen++] = {next->data(), next->size()};
      batch_size += next->size();
    }
    const ssize_t result = ::sendmsg(get_socket(), &message, MSG_NOSIGNAL);
    return result < 0 ? -errno : result;
  }

  Task<> send_queued_bytes() {
    while (send_error_number_ == 0) {
      if (queued_bytes_ == 0) {
        co_await bytes_queued_.wait();
      } else {
        co_await ring_->wait_for_poll_events(socket_, get_socket(), POLLOUT);
      }
      co_await ring_->wait_for_iteration_end();
      if (queued_bytes_ >= kLargeSendBytesMin) {
        co_await ring_->wait_for_iteration_end();
      }
      const ssize_t result = send_batch();
      if (result >= 0) {
        record_transfer();
        remove_queued_bytes(result);
      } else if (result != -EINTR && result != -EAGAIN) {
        send_error_number_ = static_cast<int>(-result);
        remove_queued_bytes(queued_bytes_);
        shut_down();
      }
      send_ended_.notify_all();
    }
  }

  void remove_queued_bytes(size_t size) {
    queued_bytes_ -= size;
    while (size != 0 && size >= send_queue_.front().size()) {
      size -= send_queue_.front().size();
      send_queue_.pop_front();
    }
    if (size != 0) {
      send_queue_.front() = send_queue_.front().slice(size);
    }
  }

  Ring* ring_;
  bool is_local_;
  std::shared_ptr<CloseOrder> close_order_;
  std::shared_ptr<FileDescriptor> socket_;  // Operations in flight share it.
  std::deque<Buffer> send_queue_;
  size_t queued_bytes_ = 0;
  int send_error_number_ = 0;
  Ring::Operation* receive_operation_ = nullptr;
  bool is_receiving_suspended_ = false;
  std::atomic<bool> is_kept_open_ = false;
  Condition bytes_queued_;
  Condition send_ended_;
  TaskScope tasks_;
};

struct ConnectResources {
  FileDescriptor socket;
  SocketAddress address;
};

}  // namespace

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof(value));
}

void prepare_tcp_socket(const FileDescriptor& socket) {
  // Lets a restarting server bind its port, even if another socket got it as its local port.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // Where BBR is the default, its pacing timers double the cost of sending. Reno is the only
  // algorithm that every process may select. A route with a locked algorithm overrides it.
  constexpr std::string_view kAlgorithm = "reno";
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

std::unique_ptr<Stream> create_socket_stream(Ring& ring, FileDescriptor socket, int family,
                                             std::shared_ptr<CloseOrder> close_order) {
  if (family == AF_UNIX) {
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
  } else {
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  }
  return std::make_unique<SocketStream>(ring, std::move(socket), family == AF_UNIX,
                                        std::move(close_order));
}

Task<Result<std::unique_ptr<Stream>>> connect_socket(Ring& ring, std::string address) {
  const Result<std::vector<SocketAddress>> candidates = co_await resolve_address(ring, address);
  FIRN_CO_RETURN_IF_ERROR(candidates);
  int error_number = 0;
  for (const SocketAddress& candidate : *candidates) {
    const auto resources = std::make_shared<ConnectResources>();
    resources->address = candidate;
    resources->socket =
        FileDescriptor(::socket(candidate.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!resources->socket.is_open()) {
      error_number = errno;
      continue;
    }
    prepare_tcp_socket(resources->socket);
    Ring::Operation operation(ring, CancelPolicy::Interrupt, resources);
    io_uring_prep_connect(operation.get_entry(), resources->socket.get(),
                          resources->address.get_pointer(), candidate.size);
    const int result = co_await operation;
    if (result == 0) {
      co_return create_socket_stream(ring, std::move(resources->socket), candidate.get_family());
    }
    error_number = -result;
  }
  co_return make_error(ErrorCode::Unavailable, "cannot connect to {}: {}", address,
                       describe_errno(error_number));
}

}  // namespace firn
