#include "simulation/sim/network.h"

#include <deque>

#include "simulation/sim/socket.h"
#include "simulation/sim/world.h"

namespace firn::sim {

class Network::SimulatedListener : public Listener {
 public:
  SimulatedListener(Network& network, Process& process, Endpoint endpoint, std::string address)
      : network_(network),
        process_(process),
        endpoint_(std::move(endpoint)),
        address_(std::move(address)) {
    network_.listeners_[endpoint_] = this;
  }
  ~SimulatedListener() override { network_.listeners_.erase(endpoint_); }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (backlog_.empty()) {
      co_await readable_->condition.wait();
    }
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }
  std::string get_address() const override { return address_; }

  Process& get_process() const { return process_; }
  void add_connection(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    process_.notify(readable_);
  }

 private:
  Network& network_;
  Process& process_;
  Endpoint endpoint_;
  std::string address_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  std::shared_ptr<Signal> readable_ = std::make_shared<Signal>();
};

struct Network::ConnectAttempt : Signal {
  Process* process = nullptr;
  std::unique_ptr<Stream> stream;  // Null if the connection was refused.
};

void Network::block_link(const Host& source, const Host& destination) {
  if (&source != &destination) {
    blocked_links_.emplace(&source, &destination);
  }
}

void Network::unblock_link(const Host& source, const Host& destination) {
  blocked_links_.erase({&source, &destination});
  retry_blocked_packets();
}

void Network::isolate_host(const Host& host) {
  for (const Host& other : world_.get_hosts()) {
    block_link(host, other);
    block_link(other, host);
  }
}

void Network::heal_partitions() {
  blocked_links_.clear();
  retry_blocked_packets();
}

void Network::reset_connections(const Host& host, double probability) {
  std::erase_if(tcp_sockets_, [](const auto& socket) { return socket.expired(); });
  for (const std::weak_ptr<Socket>& entry : tcp_sockets_) {
    const std::shared_ptr<Socket> socket = entry.lock();
    if (socket && &socket->get_host() == &host && world_.draw_boolean(probability)) {
      socket->reset();
    }
  }
}

bool Network::is_reachable(const Host& source, const Host& destination) const {
  return destination.is_powered() && !blocked_links_.contains({&source, &destination});
}

Duration Network::draw_latency(const Host& source, const Host& destination) {
  if (&source == &destination) {
    return world_.draw_delay(conditions_.local_latency);
  }
  Duration latency = world_.draw_delay(conditions_.latency);
  for (const Host* host : {&source, &destination}) {
    if (const auto delay = extra_delays_.find(host); delay != extra_delays_.end()) {
      latency += world_.draw_delay(delay->second);
    }
  }
  return latency;
}

Duration Network::enqueue_segment(Uplink& uplink, size_t payload_bytes) {
  uplink.sent_bytes += payload_bytes;
  if (uplink.bytes_per_second == 0) {
    return 0ns;
  }
  const Duration now = world_.get_elapsed_time();
  uplink.idle_time = std::max(uplink.idle_time, now) +
                     Duration(payload_bytes * Duration(1s).count() / uplink.bytes_per_second);
  return uplink.idle_time - now;
}

void Network::send_packet(const Host& source, const Host& destination, Scheduler::Event arrival,
                          size_t payload_bytes) {
  const Duration queue_delay =
      &source == &destination || payload_bytes == 0
          ? 0ns
          : std::max(enqueue_segment(uplinks_[&source], payload_bytes),
                     enqueue_segment(downlinks_[&destination], payload_bytes));
  world_.schedule(queue_delay + draw_latency(source, destination),
                  [this, packet = Packet{&source, &destination, std::move(arrival)}]() mutable {
                    if (is_reachable(*packet.source, *packet.destination)) {
                      packet.arrival();
                    } else {
                      blocked_packets_.push_back(std::move(packet));
                    }
                  });
}

void Network::retry_blocked_packets() {
  for (Packet& packet : std::exchange(blocked_packets_, {})) {
    send_packet(*packet.source, *packet.destination, std::move(packet.arrival));
  }
}

Result<Network::Endpoint> Network::resolve_address(Host& local_host, const std::string& address) {
  if (address.starts_with('/')) {
    return Endpoint(&local_host, address);
  }
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, "address={} has no port", address);
  }
  const std::string name = address.substr(0, separator);
  const bool is_local = name == "127.0.0.1" || name == "0.0.0.0" || name == "localhost";
  Host* host = is_local ? &local_host : world_.find_host(name);
  if (host == nullptr || withdrawn_names_.contains({&local_host, host})) {
    return make_error(ErrorCode::Unavailable, "cannot resolve host '{}'", name);
  }
  return Endpoint(host, address.substr(separator + 1));
}

Result<std::unique_ptr<Listener>> Network::listen(Process& process, const std::string& address) {
  process.get_host().power_on();
  Result<Endpoint> endpoint = resolve_address(process.get_host(), address);
  FIRN_RETURN_IF_ERROR(endpoint);
  if (endpoint->first != &process.get_host()) {
    return make_error(ErrorCode::InvalidArgument, "address={} is not local to host={}", address,
                      process.get_host().get_name());
  }
  std::string bound_address = address;
  if (endpoint->second == "0") {
    endpoint->second = std::to_string(next_port_++);
    bound_address.replace(bound_address.size() - 1, 1, endpoint->second);
  }
  if (listeners_.contains(*endpoint)) {
    return make_error(ErrorCode::Conflict, "address={} is in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, process, *endpoint, bound_address);
}

Task<Result<std::unique_ptr<Stream>>> Network::connect(Process& process, std::string address) {
  process.get_host().power_on();
  const Result<Endpoint> endpoint = resolve_address(process.get_host(), address);
  FIRN_CO_RETURN_IF_ERROR(endpoint);
  const auto attempt = std::make_shared<ConnectAttempt>();
  attempt->process = &process;
  send_packet(process.get_host(), *endpoint->first,
              [this, endpoint = *endpoint, weak_attempt = std::weak_ptr(attempt)] {
                const auto pending_attempt = weak_attempt.lock();
                if (!pending_attempt) {
                  return;
                }
                accept_connection(endpoint, *pending_attempt);
                send_packet(*endpoint.first, pending_attempt->process->get_host(), [weak_attempt] {
                  if (const auto answered_attempt = weak_attempt.lock()) {
                    answered_attempt->process->notify(answered_attempt);
                  }
                });
              });
  co_await attempt->condition.wait();
  if (!attempt->stream) {
    co_return make_error(ErrorCode::Unavailable, "connection refused: address={}", address);
  }
  co_return std::move(attempt->stream);
}

void Network::accept_connection(const Endpoint& endpoint, ConnectAttempt& attempt) {
  const auto listener = listeners_.find(endpoint);
  if (listener == listeners_.end()) {
    return;
  }
  const auto [client, server] =
      Socket::create_pair(*attempt.process, listener->second->get_process());
  if (!endpoint.second.starts_with('/')) {
    tcp_sockets_.push_back(client);
    tcp_sockets_.push_back(server);
  }
  attempt.stream = client->create_stream();
  listener->second->add_connection(
      server->create_stream(attempt.process->get_process_id(endpoint.second)));
}

}  // namespace firn::sim
