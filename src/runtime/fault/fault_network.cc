#include "runtime/fault/fault_network.h"

#include <deque>
#include <functional>

#include "base/units.h"

namespace firn {
namespace {

// The default maximum of net.ipv4.tcp_wmem. On a real link, delayed bytes are in that buffer.
constexpr size_t kSendBufferBytes = 4 * kMiB;

bool is_unix_address(const std::string& address) {
  return address.starts_with('/');
}

Task<> wait_until_healed(Clock& clock, const FaultControl& control) {
  while (control.is_partitioned()) {
    co_await clock.sleep_for(FaultControl::kPollInterval);
  }
}

}  // namespace

// Held bytes are delivered after the partition, as TCP's retransmissions would be.
class FaultNetwork::FaultStream final : public Stream {
 public:
  FaultStream(FaultNetwork& network, std::unique_ptr<Stream> base)
      : network_(network),
        control_(network.control_),
        runtime_(network.base_),
        base_(std::move(base)) {}

  ~FaultStream() override {
    tasks_.cancel();
    network_.tasks_.spawn(network_.close_when_healed(std::move(base_)));
  }

  Task<Result<size_t>> receive(Buffer destination) override {
    return receive_batch(std::move(destination), 0);
  }

  Task<Result<size_t>> receive_batch(Buffer destination, size_t pending_size) override {
    Task<Result<size_t>> task = base_->receive_batch(std::move(destination), pending_size);
    Result<size_t> result = co_await task;
    if (control_.is_partitioned()) {
      co_await wait_until_healed(runtime_, control_);
    }
    co_return result;
  }

  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) override {
    if (is_unimpaired()) {
      base_->send_encoded(std::move(bytes), encoder);
    } else {
      hold_bytes(std::move(bytes), encoder);
    }
  }

  std::string get_peer_process_id() const override { return base_->get_peer_process_id(); }
  size_t get_queued_bytes() const override {
    return get_unbuffered_bytes() + base_->get_queued_bytes();
  }

  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    while (true) {
      // The caller may close the stream after a wait for 0 bytes, which would drop the held ones.
      while ((queued_bytes_max == 0 ? held_bytes_ : get_unbuffered_bytes()) > queued_bytes_max) {
        co_await send_released_.wait();
      }
      Result<void> result =
          co_await base_->wait_until_sent(queued_bytes_max - get_unbuffered_bytes());
      if (!result || get_queued_bytes() <= queued_bytes_max) {
        co_return result;
      }
    }
  }

 private:
  struct HeldSend {
    TimePoint release_time;
    Buffer bytes;
    std::shared_ptr<SendEncoder> encoder;
  };

  void hold_bytes(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder) {
    const Duration jitter_max = control_.get_jitter_max();
    TimePoint release_time = runtime_.get_time();
    if (jitter_max > 0ns) {
      release_time += Duration(runtime_.generate_random() % jitter_max.count());
    }
    held_bytes_ += bytes.size();
    held_sends_.push_back({release_time, std::move(bytes), encoder});
    if (tasks_.empty()) {
      tasks_.spawn(release_held_sends());
    }
  }

  size_t get_unbuffered_bytes() const {
    const bool has_jitter = control_.get_jitter_max() > 0ns;
    return held_bytes_ - std::min(held_bytes_, has_jitter ? kSendBufferBytes : 0);
  }

  bool is_unimpaired() const {
    return held_sends_.empty() && control_.get_jitter_max() <= 0ns && !control_.is_partitioned();
  }

  Task<> release_held_sends() {
    while (!held_sends_.empty()) {
      if (held_sends_.front().release_time > runtime_.get_time()) {
        co_await runtime_.sleep_until(held_sends_.front().release_time);
      }
      co_await wait_until_healed(runtime_, control_);
      held_bytes_ -= held_sends_.front().bytes.size();
      base_->send_encoded(std::move(held_sends_.front().bytes), held_sends_.front().encoder);
      held_sends_.pop_front();
      send_released_.notify_all();
    }
  }

  FaultNetwork& network_;
  const FaultControl& control_;
  Runtime& runtime_;
  std::unique_ptr<Stream> base_;
  std::deque<HeldSend> held_sends_;
  size_t held_bytes_ = 0;
  Condition send_released_;
  TaskScope tasks_;
};

class FaultNetwork::FaultListener final : public Listener {
 public:
  FaultListener(FaultNetwork& network, std::unique_ptr<Listener> base)
      : network_(network), base_(std::move(base)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    return network_.wrap_stream(base_->accept());
  }
  std::string get_address() const override { return base_->get_address(); }

 private:
  FaultNetwork& network_;
  std::unique_ptr<Listener> base_;
};

Result<std::unique_ptr<Listener>> FaultNetwork::listen(const std::string& address) {
  Result<std::unique_ptr<Listener>> listener = base_.listen(address);
  if (!listener || is_unix_address(address)) {
    return listener;
  }
  return std::make_unique<FaultListener>(*this, std::move(*listener));
}

Task<Result<std::unique_ptr<Stream>>> FaultNetwork::connect(std::string address) {
  return is_unix_address(address) ? base_.connect(address) : wrap_stream(base_.connect(address));
}

Task<Result<std::unique_ptr<Stream>>> FaultNetwork::wrap_stream(
    Task<Result<std::unique_ptr<Stream>>> open) {
  co_await wait_until_healed(base_, control_);
  Result<std::unique_ptr<Stream>> stream = co_await open;
  if (stream) {
    *stream = std::make_unique<FaultStream>(*this, std::move(*stream));
  }
  co_await wait_until_healed(base_, control_);
  co_return stream;
}

Task<> FaultNetwork::close_when_healed(std::unique_ptr<Stream> stream) {
  co_await wait_until_healed(base_, control_);
  stream.reset();
}

}  // namespace firn
