#include "simulation/sim/socket.h"

#include <algorithm>
#include <cstring>

#include "runtime/close_detector.h"
#include "simulation/sim/world.h"

namespace firn::sim {
namespace {

// Moves bytes from the front of `source` until `destination` is full. Returns their number.
size_t move_bytes(Buffer& source, std::span<uint8_t> destination) {
  const size_t size = std::min(source.size(), destination.size());
  std::memcpy(destination.data(), source.data(), size);
  source = source.slice(size);
  return size;
}

}  // namespace

class Socket::SocketStream : public Stream, public CloseDetector {
 public:
  SocketStream(std::shared_ptr<Socket> socket, std::string peer_process_id)
      : socket_(std::move(socket)), peer_process_id_(std::move(peer_process_id)) {}
  ~SocketStream() override { socket_->close(); }

  Task<Result<size_t>> receive(Buffer destination) override {
    FIRN_CHECK(!destination.empty());
    Socket& socket = *socket_;
    while (socket.arrived_count_ == 0 && socket.peer_) {
      if (socket.has_stopped_receiving_) {
        co_return make_error(ErrorCode::Closed, "receiving has stopped");
      }
      co_await socket.condition.wait();
    }
    if (socket.arrived_count_ == 0) {
      co_return make_error(ErrorCode::Unavailable, "connection reset by peer");
    }
    if (socket.segments_.front().empty()) {
      co_return make_error(ErrorCode::Closed, "connection closed by peer");
    }
    co_return socket.consume_segments(destination.get_span());
  }

  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) override {
    if (socket_->peer_) {
      socket_->send_queue_.push_bytes(std::move(bytes), encoder);
      socket_->schedule_transmission();
    }
  }

  std::string get_peer_process_id() const override { return peer_process_id_; }
  bool has_peer_closed() const override {
    return !socket_->peer_ || socket_->has_stopped_receiving_ ||
           (!socket_->segments_.empty() && socket_->segments_.back().empty());
  }
  uint64_t get_close_number() const override { return socket_->close_number_; }
  void stop_receiving() const override {
    socket_->has_stopped_receiving_ = true;
    socket_->assign_close_number();
    socket_->process_.notify(socket_);
  }
  size_t get_queued_bytes() const override { return socket_->send_queue_.get_size(); }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (socket_->send_queue_.get_size() > queued_bytes_max) {
      co_await socket_->sent_->condition.wait();
    }
    if (!socket_->peer_) {
      co_return make_error(ErrorCode::Unavailable, "connection reset by peer");
    }
    co_return Result<void>();
  }

 private:
  std::shared_ptr<Socket> socket_;
  std::string peer_process_id_;
};

Socket::Socket(Process& process) : process_(process), world_(process.get_host().get_world()) {}

std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>> Socket::create_pair(Process& client,
                                                                                Process& server) {
  const auto first = std::make_shared<Socket>(client);
  const auto second = std::make_shared<Socket>(server);
  first->sender_ = first->peer_ = second;
  second->sender_ = second->peer_ = first;
  first->peer_host_ = &server.get_host();
  second->peer_host_ = &client.get_host();
  return {first, second};
}

std::unique_ptr<Stream> Socket::create_stream(std::string peer_process_id) {
  return std::make_unique<SocketStream>(shared_from_this(), std::move(peer_process_id));
}

void Socket::schedule_transmission() {
  if (send_queue_.get_size() == 0 || std::exchange(is_transmission_scheduled_, true)) {
    return;
  }
  world_.schedule(0ns, [self = shared_from_this()] {
    self->process_.defer_until_resumed([self] { self->transmit_queued_bytes(); });
  });
}

void Socket::transmit_queued_bytes() {
  is_transmission_scheduled_ = false;
  if (send_queue_.get_size() == 0 || get_free_capacity() == 0 || !send_job_.empty()) {
    return;
  }
  if (const double probability = process_.get_send_job_probability();
      probability > 0 && world_.draw_boolean(probability)) {
    send_job_.spawn(transmit_in_job());
    return;
  }
  send_queue_.transfer_bytes(std::bind_front(&Socket::write_parts, this));
  finish_transmission();
}

Task<> Socket::transmit_in_job() {
  Task<SendQueue::Outcome> transfer =
      send_queue_.transfer_bytes_in_job(std::bind_front(&Process::run_job, &process_),
                                        std::bind_front(&Socket::write_parts, shared_from_this()));
  co_await transfer;
  finish_transmission();
}

void Socket::finish_transmission() {
  process_.notify(sent_);
  if (get_free_capacity() != 0) {
    schedule_transmission();
  }
}

size_t Socket::get_free_capacity() const {
  const size_t capacity = world_.get_network().get_conditions().socket_buffer_bytes;
  return peer_ ? capacity - std::min(capacity, peer_->unconsumed_bytes_) : 0;
}

// Copies the bytes as the kernel does, because their owner may be killed before they arrive.
ssize_t Socket::write_parts(std::span<const ByteSpan> parts) {
  const Buffer segment = Buffer::allocate(std::min(get_total_size(parts), get_free_capacity()));
  size_t size = 0;
  for (const ByteSpan part : parts) {
    const ByteSpan copied = part.first(std::min(part.size(), segment.size() - size));
    size = copy_bytes(copied, segment.data() + size) - segment.data();
  }
  if (size != 0) {
    transmit_segment(segment);
  }
  return static_cast<ssize_t>(size);
}

void Socket::assign_close_number() {
  static thread_local uint64_t close_count = 0;
  close_number_ = std::min(close_number_, close_count++);
}

// Each arrival makes the oldest segment readable, so jitter does not reorder bytes.
void Socket::transmit_segment(Buffer segment) {
  const size_t size = segment.size();
  if (size == 0) {
    peer_->assign_close_number();
  }
  peer_->unconsumed_bytes_ += size;
  peer_->segments_.push_back(std::move(segment));
  world_.get_network().send_packet(
      get_host(), *peer_host_, [peer = peer_] { peer->handle_segment_arrival(); }, size);
}

void Socket::handle_segment_arrival() {
  if (!peer_) {
    send_reset();
    return;
  }
  if (!has_peer_lost_power_) {
    ++arrived_count_;
    process_.notify(shared_from_this());
  }
}

size_t Socket::consume_segments(std::span<uint8_t> destination) {
  if (world_.draw_boolean(world_.get_network().get_conditions().short_receive_probability)) {
    destination = destination.first(
        world_.draw_integer(1, std::min(destination.size(), segments_.front().size())));
  }
  size_t size = 0;
  while (size < destination.size() && arrived_count_ != 0 && !segments_.front().empty()) {
    size += move_bytes(segments_.front(), destination.subspan(size));
    if (segments_.front().empty()) {
      segments_.pop_front();
      --arrived_count_;
    }
  }
  unconsumed_bytes_ -= size;
  if (peer_) {
    peer_->schedule_transmission();
  }
  return size;
}

void Socket::reset() {
  if (peer_) {
    send_reset();
    handle_reset();
  }
}

// The reset does not overtake segments that were sent before it.
void Socket::send_reset() {
  world_.get_network().send_packet(get_host(), *peer_host_, [sender = sender_] {
    const std::shared_ptr<Socket> socket = sender.lock();
    if (socket && socket->peer_) {
      socket->arrived_count_ = socket->segments_.size();
      socket->handle_reset();
    }
  });
}

void Socket::handle_reset() {
  assign_close_number();
  peer_.reset();
  send_job_.cancel();
  send_queue_.clear();
  process_.notify(shared_from_this());
  process_.notify(sent_);
}

void Socket::close() {
  if (peer_ && get_host().is_powered()) {
    transmit_segment({});
  } else if (peer_) {
    peer_->has_peer_lost_power_ = true;
    peer_->segments_.resize(peer_->arrived_count_);
  }
  // Unread bytes cause a reset: at once, or when the peer retransmits after a power loss.
  if (peer_ && unconsumed_bytes_ != 0) {
    world_.get_network().send_packet(*peer_host_, get_host(),
                                     [self = shared_from_this()] { self->send_reset(); });
  }
  peer_.reset();
  send_job_.cancel();
  send_queue_.clear();
}

}  // namespace firn::sim
