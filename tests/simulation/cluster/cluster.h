// Production storage servers, controllers and agents in a simulated world.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "controller/cluster_health.h"
#include "controller/controller.h"
#include "rpc/rpc_client.h"
#include "runtime/concurrency.h"
#include "simulation/checker/report.h"
#include "simulation/cluster/memory_state_files.h"
#include "simulation/sim/world.h"
#include "storage/storage_server.h"

namespace firn::sim {

struct ClusterOptions {
  size_t server_count = 4;
  size_t late_server_count = 0;  // The last servers, which are not started at first.
  size_t disks_per_server = 1;
  size_t rack_count = 0;  // 0 leaves the servers unlabelled.
  size_t agent_count = 2;
  size_t controller_count = 1;
  uint64_t disk_bytes = 4 * kGiB;
  uint64_t disk_bytes_step =
      0;  // Each server's disks are this much larger than the previous one's.
  uint64_t file_system_bytes = 0;  // If nonzero, all disks are sparse files in one file system.
  size_t tls_node_interval = 0;    // If nonzero, every Nth node requires TLS.
  bool saves_history = false;      // Whether the servers detect a rollback of the metadata store.
  // Names, addresses, paths and credentials are filled in for each node.
  StorageServerOptions server;
  ControllerOptions controller;
  VolumeOptions volume;
  size_t read_worker_count = 0;     // Of each agent.
  double send_job_probability = 0;  // Of each agent. See Process::enable_job_threads.
};

enum class Role : uint8_t { Server, Controller, Agent };

// One daemon on its own host.
struct Node {
  Role role;
  size_t index;  // Within its role.
  Process& process;
  std::vector<Disk*> disks;
  Process* guest_process = nullptr;  // On an agent's host: the source of NBD connections.
  bool is_running = false;
  uint64_t start_count = 0;
  bool needs_restart =
      false;  // The daemon has stopped serving, or one of its disks may have failed.
  std::optional<Result<void>> start_result;  // Empty while the daemon starts.
  std::vector<DiskId> disk_ids;              // As of the last successful start; 0 if skipped.
  Agent* agent = nullptr;                    // Valid while `is_running`.
  RpcCredentials credentials;  // Its keys are shared with the daemon, and survive a restart.
  std::string rack;            // Of a server, from its next start on.
  MemoryStateFiles state_files;

  Host& get_host() const { return process.get_host(); }
  const std::string& get_name() const { return process.get_name(); }
  std::string get_address() const { return get_name() + ":7000"; }
};

class Cluster {
 public:
  // Starts every node but the late servers.
  Cluster(World& world, ClusterOptions options);
  ~Cluster();

  World& get_world() const { return world_; }
  Report& get_report() { return report_; }
  const ClusterOptions& get_options() const { return options_; }
  // The process of the operator. It has an exact clock and suffers no faults.
  Process& get_client() const { return client_; }
  FileSystem& get_file_system() { return file_system_; }
  RpcCredentials& get_client_credentials() { return credentials_; }
  RpcClient& get_rpc() { return rpc_; }
  std::deque<Node>& get_nodes() { return nodes_; }
  Node& get_node(Role role, size_t index);
  size_t count_nodes(Role role) const;
  Node& draw_node(Role role);

  AgentOptions get_agent_options(const Node& node) const;
  // Does nothing if the node is running. A node whose start fails stays `is_running`.
  void start_node(Node& node);
  static void kill_node(Node& node);
  static void cut_power(Node& node, UnsyncedWrites unsynced_writes = UnsyncedWrites::Randomize);
  // Both servers are stopped.
  void exchange_disks(Node& first, size_t first_index, Node& second, size_t second_index);
  bool was_moved(const Disk& disk) const { return moved_disks_.contains(&disk); }
  // Models a suspended or faulty clock.
  static void advance_clock(Node& node, Duration duration);

  template <typename Request>
  Task<Result<typename Request::Reply>> call(const Node& node, Request request,
                                             Duration timeout = 5min) {
    return run_with_timeout(client_, timeout, rpc_.call(node.get_address(), std::move(request)));
  }
  // Repeats `request` on all controllers until one accepts it or `timeout` has passed.
  template <typename Request>
  Task<Result<EmptyReply>> call_controller(Request request, Duration timeout = 2min) {
    const TimePoint deadline = client_.get_time() + timeout;
    while (true) {
      const Result<EmptyReply> reply = co_await call(draw_node(Role::Controller), request);
      if (reply || client_.get_time() > deadline) {
        co_return reply;
      }
      co_await client_.sleep_for(100ms);
    }
  }
  // Returns when every disk is registered.
  Task<> wait_until_registered();
  Task<Result<ClusterHealth>> get_health();

  // Reads the metadata service directly, also during an outage.
  template <typename Record>
  std::vector<Record> list_records() const {
    std::vector<Record> records;
    const std::string prefix(Record::kPrefix);
    for (const KeyValue& entry : world_.get_metadata_service().list_values(prefix).entries) {
      records.push_back(decode_record<Record>(*entry.value).value());
    }
    return records;
  }

 private:
  Node& add_node(Role role, std::string_view role_name, size_t index);
  Task<> run_server(Node& node);
  Task<> run_controller(Node& node);
  Task<> run_agent(Node& node);

  World& world_;
  ClusterOptions options_;
  FileSystem file_system_;
  Report report_;
  Process& client_;
  RpcCredentials credentials_;
  RpcClient rpc_;
  std::deque<Node> nodes_;
  std::set<const Disk*> moved_disks_;  // Never iterated.
};

}  // namespace firn::sim
