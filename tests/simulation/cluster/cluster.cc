#include "simulation/cluster/cluster.h"

#include <algorithm>

#include "simulation/cluster/simulated_fill_pool.h"
#include "simulation/sim/worker_loop.h"

namespace firn::sim {
namespace {

RpcCredentials make_credentials(const ClusterOptions& options, size_t node_index) {
  return {0xf124, std::string(32, 'k'),
          options.tls_node_interval != 0 && node_index % options.tls_node_interval == 0};
}

std::string get_disk_path(size_t disk_index) {
  return fmt::format("/dev/disk{}", disk_index);
}

}  // namespace

Cluster::Cluster(World& world, ClusterOptions options)
    : world_(world),
      options_(std::move(options)),
      file_system_{.capacity_bytes = options_.file_system_bytes},
      report_(world),
      client_(world.add_process("client")),
      credentials_(make_credentials(options_, 0)),
      rpc_(client_, credentials_) {
  for (size_t index = 0; index < options_.server_count; ++index) {
    Node& node = add_node(Role::Server, "server", index);
    if (options_.rack_count != 0) {
      node.rack = fmt::format("rack{}", index % options_.rack_count);
    }
    for (size_t disk_index = 0; disk_index < options_.disks_per_server; ++disk_index) {
      node.disks.push_back(&node.get_host().add_disk(
          get_disk_path(disk_index), options_.disk_bytes + (index * options_.disk_bytes_step)));
      if (options_.file_system_bytes != 0) {
        node.disks.back()->set_file_system(file_system_);
      }
    }
  }
  for (size_t index = 0; index < options_.controller_count; ++index) {
    add_node(Role::Controller, "controller", index);
  }
  for (size_t index = 0; index < options_.agent_count; ++index) {
    Node& node = add_node(Role::Agent, "agent", index);
    node.guest_process = &node.get_host().add_process(fmt::format("guest{}", index));
    node.guest_process->act_as_one_process_per_address();
  }
  for (Node& node : nodes_) {
    if (node.role == Role::Server &&
        node.index + options_.late_server_count >= options_.server_count) {
      node.disk_ids.resize(node.disks.size());
    } else {
      start_node(node);
    }
  }
}

Cluster::~Cluster() {
  for (Node& node : nodes_) {
    node.process.kill();
  }
}

Node& Cluster::add_node(Role role, std::string_view role_name, size_t index) {
  nodes_.push_back({role, index, world_.add_process(fmt::format("{}{}", role_name, index))});
  nodes_.back().credentials = make_credentials(options_, nodes_.size());
  return nodes_.back();
}

Node& Cluster::get_node(Role role, size_t index) {
  const auto node = std::ranges::find_if(
      nodes_, [&](const Node& other) { return other.role == role && other.index == index; });
  FIRN_CHECK(node != nodes_.end());
  return *node;
}

size_t Cluster::count_nodes(Role role) const {
  return std::ranges::count(nodes_, role, &Node::role);
}

Node& Cluster::draw_node(Role role) {
  return get_node(role, world_.draw_integer(0, count_nodes(role) - 1));
}

void Cluster::start_node(Node& node) {
  if (std::exchange(node.is_running, true)) {
    return;
  }
  spdlog::info("starting {}", node.get_name());
  node.get_host().power_on();
  node.start_result.reset();
  ++node.start_count;
  switch (node.role) {
    case Role::Server:
      node.process.spawn(run_server(node));
      break;
    case Role::Controller:
      node.process.spawn(run_controller(node));
      break;
    case Role::Agent:
      node.process.spawn(run_agent(node));
      break;
  }
}

void Cluster::kill_node(Node& node) {
  spdlog::info("killing {}", node.get_name());
  node.is_running = false;
  node.process.kill();
}

void Cluster::cut_power(Node& node, UnsyncedWrites unsynced_writes) {
  spdlog::info("cutting the power of {}", node.get_name());
  node.is_running = false;
  node.get_host().lose_power(unsynced_writes);
}

void Cluster::exchange_disks(Node& first, size_t first_index, Node& second, size_t second_index) {
  spdlog::info("exchanging {}/disk{} and {}/disk{}", first.get_name(), first_index,
               second.get_name(), second_index);
  first.get_host().exchange_disks(get_disk_path(first_index), second.get_host(),
                                  get_disk_path(second_index));
  std::swap(first.disks[first_index], second.disks[second_index]);
  std::swap(first.disk_ids[first_index], second.disk_ids[second_index]);
  moved_disks_.insert({first.disks[first_index], second.disks[second_index]});
}

void Cluster::advance_clock(Node& node, Duration duration) {
  spdlog::info("advancing the clock of {} by {:g} s", node.get_name(), to_seconds(duration));
  node.get_host().advance_clock(duration);
}

Task<> Cluster::run_server(Node& node) {
  StorageServerOptions options = options_.server;
  options.checks_space_ledger = true;
  options.server_name = node.get_name();
  options.rack = node.rack;
  options.credentials = node.credentials;
  options.listen_address = node.get_address();
  for (size_t index = 0; index < node.disks.size(); ++index) {
    options.disks.push_back({.name = fmt::format("disk{}", index), .path = get_disk_path(index)});
  }
  HistoryMonitor history(node.process, node.process.get_metadata_store(), node.state_files,
                         node.get_name());
  options.state_files = {[&node](std::string name) -> Task<Result<std::string>> {
                           co_return node.state_files.read_file(name);
                         },
                         [&node](std::string name, std::string content) -> Task<Result<void>> {
                           co_return node.state_files.write_file(name, content);
                         }};
  TaskScope checks;
  if (options_.saves_history) {
    options.report_metadata_change = [&] { history.request_token_renewal(); };
    options.confirm_history = std::bind_front(&HistoryMonitor::confirm_history, &history);
    options.get_metadata_outage_duration =
        std::bind_front(&HistoryMonitor::get_outage_duration, &history);
    co_await run_with_timeout(node.process, 1s, history.check_history());
    checks.spawn(history.run_checks());
  }
  StorageServer server(node.process, node.process.get_metadata_store(), options);
  const Result<void> started = co_await server.start();
  if (started) {  // The open disks already serve while the server waits for the others.
    std::ranges::transform(server.get_disk_ids(), node.disk_ids, node.disk_ids.begin(),
                           [](DiskId id, DiskId known_id) { return id != 0 ? id : known_id; });
  }
  co_await server.wait_for_skipped_disks();
  node.start_result = started;
  if (!*node.start_result) {
    spdlog::error("start failed: {}", node.start_result->error().message);
    co_return;
  }
  node.disk_ids = server.get_disk_ids();
  Condition killed;
  co_await killed.wait();
}

Task<> Cluster::run_controller(Node& node) {
  ControllerOptions options = options_.controller;
  options.name = node.get_name();
  options.credentials = node.credentials;
  options.listen_address = node.get_address();
  options.undurable_bytes_max = options_.volume.undurable_bytes_max;
  options.volume = options_.volume;
  // The controller's writer lasts for one sweep, and does not renew its generation.
  options.volume.first_stamp_counter = 1;
  auto& controller = node.process.create_object<Controller>(
      node.process, node.process.get_metadata_store(), options);
  node.start_result = co_await controller.start();
  if (!*node.start_result) {
    report_.add_violation("controller start failed: {}", node.start_result->error().message);
  }
}

AgentOptions Cluster::get_agent_options(const Node& node) const {
  return {.name = node.get_name(),
          .credentials = node.credentials,
          .shard_addresses = {node.get_address()},
          .listen_address = node.get_address(),
          .buffer_directory = "/dev/shm/firn",
          .socket_directory = "/run/firn",
          .client_directory = "/dev/shm/firn-clients",
          .volume = options_.volume,
          .read_workers = {options_.read_worker_count,
                           [&process = node.process] { return create_worker_loop(process); }}};
}

Task<> Cluster::run_agent(Node& node) {
  AgentOptions options = get_agent_options(node);
  if (options_.send_job_probability != 0) {
    options.volume.fill_pool =
        std::make_shared<SimulatedFillPool>(node.process, options_.send_job_probability);
  }
  node.process.enable_job_threads(options_.send_job_probability);
  node.agent =
      &node.process.create_object<Agent>(node.process, node.process.get_metadata_store(), options);
  node.start_result = co_await node.agent->start();
  if (!*node.start_result) {
    report_.add_violation("agent start failed: {}", node.start_result->error().message);
  }
}

Task<> Cluster::wait_until_registered() {
  const size_t server_count = std::ranges::count_if(
      nodes_, [](const Node& node) { return node.role == Role::Server && node.start_count != 0; });
  while (list_records<DiskRecord>().size() < server_count * options_.disks_per_server) {
    co_await client_.sleep_for(20ms);
  }
}

Task<Result<ClusterHealth>> Cluster::get_health() {
  return get_cluster_health(client_, client_.get_metadata_store(), rpc_);
}

}  // namespace firn::sim
