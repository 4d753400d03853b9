#include "runtime/uring/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <climits>

#include "runtime/close_detector.h"
#include "runtime/concurrency.h"
#include "runtime/job_receiver.h"
#include "runtime/send_queue.h"
#include "runtime/uring/peer_process.h"
#include "runtime/uring/socket_address.h"

namespace firn {
namespace {

// The kernel caps this at net.core.wmem_max. TCP sizes its own buffers.
constexpr int kUnixSendBufferBytes = 4 * kMiB;
constexpr size_t kReceiveBytesMax = kGiB;
// Sending less delays the event loop by at most 50 µs, and costs less than two further wake-ups.
constexpr size_t kJobBytesMin = 96 * kKiB;
// A receiving job also costs a wait for its bytes, and leaves them in another processor's cache.
constexpr size_t kReceiveJobBytesMin = 384 * kKiB;
// For this long after such a job, the small TCP sends of its loop are jobs too. They mostly
// accompany a large one, whose wake-up they share.
constexpr Duration kBulkSendDuration = 5ms;
// After a job, this many receives expect another one.
constexpr int kGuardedReceiveCount = 16;
// Fewer bytes mostly arrive with one interrupt. The kernel grows its buffer to hold a whole batch.
constexpr size_t kBatchBytesMin = 32 * kKiB;
constexpr size_t kBatchBytesMax = kMiB;
// On a slow link, the caller must still see that bytes arrive.
constexpr Duration kBatchTimeout = 20ms;
// Other tasks run after this many bytes of a batch, which take about 0.1 ms with their decryption.
constexpr size_t kBatchBytesPerIterationMax = 512 * kKiB;

// The last third of a large message arrives while the receiver copies and decrypts the rest, if the
// link has at least about 10 Gbit/s.
size_t get_batch_size(size_t pending_size) {
  constexpr size_t kWholeBatchBytesMax = 256 * kKiB;
  return std::min(pending_size <= kWholeBatchBytesMax ? pending_size : pending_size / 3 * 2,
                  kBatchBytesMax);
}

// A SendQueue::Writer.
ssize_t write_to_socket(const std::shared_ptr<FileDescriptor>& socket,
                        std::span<const ByteSpan> parts) {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init)
  msghdr message{.msg_iov = vectors.data()};
  for (const ByteSpan part : parts) {
    vectors.at(message.msg_iovlen++) = {const_cast<uint8_t*>(part.data()), part.size()};
  }
  const ssize_t result = ::sendmsg(socket->get(), &message, MSG_NOSIGNAL);
  return result < 0 ? -errno : result;
}

// A JobReceiver::Reader.
size_t read_from_socket(int socket, std::span<uint8_t> destination) {
  return std::max<ssize_t>(::recv(socket, destination.data(), destination.size(), 0), 0);
}

class SocketStream final : public Stream, public CloseDetector, public JobReceiver {
 public:
  SocketStream(UringRuntime& runtime, FileDescriptor socket, bool is_local,
               std::shared_ptr<CloseOrder> close_order)
      : runtime_(runtime),
        ring_(runtime.get_ring()),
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
    iteration_bytes_ = 0;
    int result = -EAGAIN;
    while ((result == -EAGAIN || result == -EINTR) && (send_error_number_ == 0 || is_local_) &&
           !is_receiving_suspended_) {
      if (guarded_receive_count_ > 0) {
        Task<int> receiving = receive_between_jobs(destination);
        result = co_await receiving;
        continue;
      }
      Ring::Operation operation(ring_, CancelPolicy::Interrupt, socket_, destination);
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

  Task<Result<size_t>> receive_batch(Buffer destination, size_t pending_size) override {
    return pending_size < kBatchBytesMin || is_local_
               ? receive(std::move(destination))
               : receive_or_wait_for_batch(std::move(destination), pending_size);
  }

  bool should_receive_in_job(size_t pending_size) override {
    return pending_size >= kReceiveJobBytesMin && !is_local_ &&
           runtime_.should_offload_job(&JobLoadThresholds::other);
  }

  Task<> receive_in_job(size_t pending_size, Job job) override {
    Task<> waiting = wait_for_batch(pending_size);
    co_await waiting;
    auto bound_job = [job = std::move(job), socket = socket_]() mutable {
      job(std::bind_front(read_from_socket, socket->get()));
    };
    Task<> running = runtime_.run_job(std::move(bound_job));
    co_await running;
  }

  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) override {
    if (send_error_number_ == 0) {
      send_queue_.push_bytes(std::move(bytes), encoder);
      bytes_queued_.notify_all();
    }
  }

  size_t get_queued_bytes() const override { return send_queue_.get_size(); }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (send_queue_.get_size() > queued_bytes_max) {
      co_await send_ended_.wait();
    }
    if (send_error_number_ != 0) {
      co_return make_connection_error(send_error_number_);
    }
    co_return Result<void>{};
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
      ring_.record_client_event(activity_);
    }
  }
  void shut_down() { ::shutdown(get_socket(), SHUT_RDWR); }

  Task<Result<size_t>> receive_or_wait_for_batch(Buffer destination, size_t pending_size) {
    if (iteration_bytes_ < kBatchBytesPerIterationMax && !is_job_running_ &&
        !is_receiving_suspended_ && send_error_number_ == 0) {
      const ssize_t size = ::recv(get_socket(), destination.data(), destination.size(), 0);
      if (size > 0) {
        iteration_bytes_ += size;
        co_return static_cast<size_t>(size);
      }
      if (size < 0 && errno != EAGAIN && errno != EINTR) {
        co_return make_connection_error(errno);
      }
      Task<> waiting = wait_for_batch(pending_size);
      co_await waiting;
    }
    co_return co_await receive(std::move(destination));
  }

  Task<> wait_for_batch(size_t pending_size) {
    Task<Result<void>> waiting =
        run_with_timeout(runtime_, kBatchTimeout, wait_for_bytes(get_batch_size(pending_size)));
    std::ignore = co_await waiting;
  }

  // Also returns at the end of the stream, and when the receive window closes.
  Task<Result<void>> wait_for_bytes(size_t size) {
    set_socket_option(*socket_, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size));
    const absl::Cleanup reset = [this] { set_socket_option(*socket_, SOL_SOCKET, SO_RCVLOWAT, 1); };
    co_await ring_.wait_for_poll_events(socket_, get_socket(), POLLIN);
    co_return Result<void>{};
  }

  // Empty if this thread sends the queued bytes.
  std::optional<JobLength> select_job_length() {
    const bool is_large = send_queue_.get_size() >= kJobBytesMin;
    if (!runtime_.should_offload_job(is_large ? &JobLoadThresholds::large_send
                                              : &JobLoadThresholds::small_send)) {
      return std::nullopt;
    }
    if (is_local_) {
      return is_large ? std::optional(JobLength::Long) : std::nullopt;
    }
    const TimePoint now = runtime_.get_time();
    if (is_large) {
      runtime_.get_bulk_send_time() = now;
      return JobLength::Long;
    }
    return now < runtime_.get_bulk_send_time() + kBulkSendDuration ? std::optional(JobLength::Short)
                                                                   : std::nullopt;
  }

  // A job holds the lock of a TCP socket while it sends, and a receive would block the event loop
  // on it. Returns a size or a negated errno.
  Task<int> receive_between_jobs(Buffer destination) {
    --guarded_receive_count_;
    co_await ring_.wait_for_poll_events(socket_, get_socket(), POLLIN);
    while (is_job_running_) {
      co_await send_ended_.wait();
    }
    const ssize_t size = ::recv(get_socket(), destination.data(), destination.size(), 0);
    co_return size < 0 ? -errno : static_cast<int>(size);
  }

  Task<> send_queued_bytes() {
    const SendQueue::Writer writer = std::bind_front(write_to_socket, socket_);
    for (SendQueue::Outcome outcome; outcome.error_number == 0;) {
      while (send_queue_.get_size() == 0) {
        co_await bytes_queued_.wait();
      }
      if (outcome.is_blocked) {
        co_await ring_.wait_for_poll_events(socket_, get_socket(), POLLOUT);
      }
      co_await ring_.wait_for_iteration_end();
      if (send_queue_.get_size() >= kJobBytesMin) {
        // A smaller message is often a read request or a reply, which a client waits for.
        co_await ring_.wait_for_iteration_end();
      }
      if (const std::optional<JobLength> length = select_job_length()) {
        is_job_running_ = true;
        guarded_receive_count_ = is_local_ ? 0 : kGuardedReceiveCount;
        Task<SendQueue::Outcome> transfer = send_queue_.transfer_bytes_in_job(
            std::bind_front(&UringRuntime::run_pool_job, &runtime_,
                            std::ref(runtime_.get_job_pool()), *length),
            writer);
        outcome = co_await transfer;
        is_job_running_ = false;
      } else {
        outcome = send_queue_.transfer_bytes(writer);
      }
      record_transfer();
      if (outcome.error_number != 0) {
        send_error_number_ = outcome.error_number;
        send_queue_.clear();
        shut_down();
      }
      send_ended_.notify_all();
      // Without threads for jobs, a long queue would keep the iteration from ending.
      if (!outcome.is_blocked && send_queue_.get_size() >= kJobBytesMin) {
        co_await runtime_.yield();
      }
    }
  }

  UringRuntime& runtime_;
  Ring& ring_;
  bool is_local_;
  std::shared_ptr<CloseOrder> close_order_;
  std::shared_ptr<FileDescriptor> socket_;  // Operations in flight share it.
  SendQueue send_queue_;
  ClientActivity activity_;
  bool is_job_running_ = false;
  int guarded_receive_count_ = 0;
  size_t iteration_bytes_ = 0;  // Received in batches since the last suspension.
  int send_error_number_ = 0;
  Ring::Operation* receive_operation_ = nullptr;
  bool is_receiving_suspended_ = false;
  bool is_kept_open_ = false;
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

std::unique_ptr<Stream> create_socket_stream(UringRuntime& runtime, FileDescriptor socket,
                                             int family, std::shared_ptr<CloseOrder> close_order) {
  if (family == AF_UNIX) {
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
  } else {
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  }
  return std::make_unique<SocketStream>(runtime, std::move(socket), family == AF_UNIX,
                                        std::move(close_order));
}

Task<Result<std::unique_ptr<Stream>>> connect_socket(UringRuntime& runtime, std::string address) {
  Ring& ring = runtime.get_ring();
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
      co_return create_socket_stream(runtime, std::move(resources->socket), candidate.get_family());
    }
    error_number = -result;
  }
  co_return make_error(ErrorCode::Unavailable, "cannot connect to {}: {}", address,
                       describe_errno(error_number));
}

}  // namespace firn
