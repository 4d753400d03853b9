// Simulated TCP connections between hosts, and Unix sockets within a host.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/sim/scheduler.h"

namespace firn::sim {

class Host;
class Process;
class World;
class Socket;

struct NetworkConditions {
  DelayRange latency{50us, 150us};  // One way, between two hosts.
  DelayRange local_latency{2us, 10us};
  // Bytes in flight or received but unread, per direction of a connection.
  size_t socket_buffer_bytes = 256 * kKiB;
  double short_receive_probability = 0.1;
};

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  NetworkConditions& get_conditions() { return conditions_; }
  // Holds packets from `source` to `destination` until the partition ends. The reverse direction of
  // established connections still works.
  void block_link(const Host& source, const Host& destination);
  void unblock_link(const Host& source, const Host& destination);
  // Blocks both directions between `host` and every other host, including the metadata service.
  void isolate_host(const Host& host);
  void heal_partitions();
  // Makes the name of `host` unknown on `observer`. Other hosts keep their cached address.
  void withdraw_name(const Host& observer, const Host& host) {
    withdrawn_names_.emplace(&observer, &host);
  }
  // Adds `delay` to each packet that `host` exchanges with another host.
  void set_extra_delay(const Host& host, DelayRange delay) { extra_delays_[&host] = delay; }
  // Limits the TCP payload that `host` sends to other hosts. Segments queue in order.
  void set_send_rate(const Host& host, uint64_t bytes_per_second) {
    uplinks_[&host].bytes_per_second = bytes_per_second;
  }
  // Limits the TCP payload that `host` receives from other hosts, in the same way.
  void set_receive_rate(const Host& host, uint64_t bytes_per_second) {
    downlinks_[&host].bytes_per_second = bytes_per_second;
  }
  // The TCP payload that `host` has sent to other hosts.
  uint64_t get_sent_bytes(const Host& host) { return uplinks_[&host].sent_bytes; }
  // Resets each TCP connection of `host` with the given probability.
  void reset_connections(const Host& host, double probability = 1);

  // The rest serves the simulator's own classes.
  Result<std::unique_ptr<Listener>> listen(Process& process, const std::string& address);
  Task<Result<std::unique_ptr<Stream>>> connect(Process& process, std::string address);
  bool is_reachable(const Host& source, const Host& destination) const;
  Duration draw_latency(const Host& source, const Host& destination);
  // Runs `arrival` after the link's latency, once `destination` is reachable.
  void send_packet(const Host& source, const Host& destination, Scheduler::Event arrival,
                   size_t payload_bytes = 0);
  void retry_blocked_packets();

 private:
  class SimulatedListener;
  struct ConnectAttempt;
  struct Packet {
    const Host* source;
    const Host* destination;
    Scheduler::Event arrival;
  };
  struct Uplink {
    uint64_t bytes_per_second = 0;  // 0 is unlimited.
    uint64_t sent_bytes = 0;
    Duration idle_time{};  // When the queued segments have been sent.
  };
  // A host, and a Unix path or a port number on it.
  using Endpoint = std::pair<Host*, std::string>;

  Result<Endpoint> resolve_address(Host& local_host, const std::string& address);
  // Returns the time until the segment has passed `uplink`.
  Duration enqueue_segment(Uplink& uplink, size_t payload_bytes);
  void accept_connection(const Endpoint& endpoint, ConnectAttempt& attempt);

  World& world_;
  NetworkConditions conditions_;
  // The containers that pointers order are only searched, never iterated.
  std::set<std::pair<const Host*, const Host*>> blocked_links_;
  std::set<std::pair<const Host*, const Host*>> withdrawn_names_;
  std::map<const Host*, DelayRange> extra_delays_;
  std::map<const Host*, Uplink> uplinks_;
  std::map<const Host*, Uplink> downlinks_;  // Of the switch to each host.
  std::map<Endpoint, SimulatedListener*> listeners_;
  std::vector<Packet> blocked_packets_;
  std::vector<std::weak_ptr<Socket>> tcp_sockets_;
  uint32_t next_port_ = 32768;
};

}  // namespace firn::sim
