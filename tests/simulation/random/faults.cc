// Each fault lasts for a random time and then ends itself.
#include "simulation/random/backup_run.h"
#include "simulation/random/fault_injector.h"

#include "simulation/random/filler_volume.h"

namespace firn::sim {
namespace {

// Larger clusters would take too long to fill.
constexpr uint64_t kFillableBytesMax = 48 * kMiB;
constexpr int kAttachAttemptCountMax = 4;

}  // namespace

Task<> FaultInjector::restart_later(Node& node) {
  co_await sleep_random_duration();
  cluster_.start_node(node);
}

Task<> FaultInjector::block_links(std::vector<std::pair<Host*, Host*>> links,
                                  std::optional<DelayRange> duration) {
  for (const auto& [source, destination] : links) {
    spdlog::info("blocking {} > {}", source->get_name(), destination->get_name());
    world_.get_network().block_link(*source, *destination);
  }
  const Duration delay = duration ? world_.draw_delay(*duration) : draw_duration();
  co_await cluster_.get_client().sleep_for(delay);
  spdlog::info("unblocking {} links", links.size());
  for (const auto& [source, destination] : links) {
    world_.get_network().unblock_link(*source, *destination);
  }
}

// A forced attach first waits a second for the owner.
Task<> FaultInjector::block_link_later(Host& source, Host& destination) {
  co_await cluster_.get_client().sleep_for(world_.draw_delay({0s, 1200ms}));
  const std::vector<std::pair<Host*, Host*>> links{{&source, &destination}};
  co_await block_links(links);
}

// Tries again on a random agent, as an orchestrator does.
Task<> FaultInjector::request_attach(VolumeClient& volume, Node& agent, bool force,
                                     Duration delay) {
  Node* target = &agent;
  for (int attempt = 0; attempt < kAttachAttemptCountMax; ++attempt) {
    co_await cluster_.get_client().sleep_for(delay);
    if (is_stopped_) {
      break;
    }
    const Result<Guest*> guest = co_await volume.attach_volume(*target, force);
    if (guest) {
      break;
    }
    target = &cluster_.draw_node(Role::Agent);
    delay = draw_duration();
  }
}

Task<> FaultInjector::request_reattach(VolumeClient& volume) {
  const Result<void> detached = co_await volume.detach_volume();
  co_await request_attach(volume, cluster_.draw_node(Role::Agent), !detached, draw_duration());
}

Task<> FaultInjector::kill_server() {
  Node& node = cluster_.draw_node(Role::Server);
  Cluster::kill_node(node);
  return restart_later(node);
}

Task<> FaultInjector::kill_agent() {
  Node& node = draw_attached_agent();
  Cluster::kill_node(node);
  return restart_later(node);
}

Task<> FaultInjector::kill_controller() {
  Node& node = cluster_.draw_node(Role::Controller);
  Cluster::kill_node(node);
  return restart_later(node);
}

Task<> FaultInjector::upgrade_agent() {
  Node& node = draw_attached_agent();
  if (!node.is_running || node.process.is_paused()) {
    co_return;
  }
  spdlog::info("stopping {}", node.get_name());
  node.needs_restart = true;
  node.process.spawn([](Agent& agent) -> Task<> { co_await agent.stop(1s); }(*node.agent));
  co_await sleep_random_duration();
  Cluster::kill_node(node);
  cluster_.start_node(node);
}

Task<> FaultInjector::cut_server_power() {
  Node& node = cluster_.draw_node(Role::Server);
  Cluster::cut_power(node);
  return restart_later(node);
}

Task<> FaultInjector::cut_agent_power() {
  Node& node = draw_attached_agent();
  Cluster::cut_power(node);
  for (VolumeClient& volume : volumes_) {
    if (&volume.get_guest()->get_agent() == &node) {
      requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent),
                                     world_.draw_boolean(0.8), draw_duration()));
    }
  }
  return restart_later(node);
}

// One running server misses the last entries and then the recovery.
Task<> FaultInjector::cut_agent_power_during_partition() {
  Host& server = cluster_.draw_node(Role::Server).get_host();
  std::vector<std::pair<Host*, Host*>> links;
  links.reserve(cluster_.count_nodes(Role::Agent));
  for (size_t index = 0; index < cluster_.count_nodes(Role::Agent); ++index) {
    links.emplace_back(&cluster_.get_node(Role::Agent, index).get_host(), &server);
  }
  faults_.spawn(block_links(links, DelayRange{1s, 4s}));
  co_await cluster_.get_client().sleep_for(world_.draw_delay({1ms, 20ms}));
  co_await cut_agent_power();
}

void FaultInjector::cut_all_power() {
  for (Node& node : cluster_.get_nodes()) {
    Cluster::cut_power(node);
    faults_.spawn(restart_later(node));
  }
  for (VolumeClient& volume : volumes_) {
    requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent), true, draw_duration()));
  }
}

Task<> FaultInjector::cut_cluster_power() {
  cut_all_power();
  return stop_metadata_service();
}

Task<> FaultInjector::cut_cluster_power_and_wipe_disk() {
  cut_all_power();
  if (world_.draw_boolean(0.5)) {
    damage_.wipe_disk();
  } else {
    damage_.roll_back_disk();
  }
  return stop_metadata_service();
}

Task<> FaultInjector::pause_node() {
  Node& node = draw_any_node();
  spdlog::info("pausing {}", node.get_name());
  if (node.is_running) {
    node.process.pause();
  }
  co_await sleep_random_duration();
  spdlog::info("resuming {}", node.get_name());
  node.process.resume();
}

Task<> FaultInjector::pause_writer_and_attach() {
  VolumeClient& volume = draw_volume();
  Node& writer = volume.get_guest()->get_agent();
  spdlog::info("pausing {}", writer.get_name());
  if (writer.is_running) {
    writer.process.pause();
  }
  requests_.spawn(request_attach(volume, cluster_.draw_node(Role::Agent), true, 0s));
  co_await cluster_.get_client().sleep_for(world_.draw_delay({500ms, 5s}));
  spdlog::info("resuming {}", writer.get_name());
  writer.process.resume();
}

// The old writer keeps running, and may reach other servers than its successor does.
Task<> FaultInjector::partition_writer_and_attach() {
  VolumeClient& volume = draw_volume();
  Node& writer = volume.get_guest()->get_agent();
  Node& successor =
      cluster_.get_node(Role::Agent, (writer.index + 1) % cluster_.count_nodes(Role::Agent));
  std::vector<std::pair<Host*, Host*>> links{{&successor.get_host(), &writer.get_host()}};
  const double probability = 0.5 * static_cast<double>(world_.draw_integer(0, 2));
  for (Node& node : cluster_.get_nodes()) {
    if (node.role == Role::Server && world_.draw_boolean(probability)) {
      faults_.spawn(block_link_later(node.get_host(), writer.get_host()));
    } else if (node.role == Role::Server && world_.draw_boolean(0.3)) {
      links.emplace_back(&successor.get_host(), &node.get_host());
    }
  }
  requests_.spawn(request_attach(volume, successor, true, 0s));
  return block_links(links, DelayRange{1s, 6s});
}

Task<> FaultInjector::partition_links() {
  std::vector<std::pair<Host*, Host*>> links;
  do {
    Host* source = &(world_.draw_boolean(0.5) ? draw_attached_agent() : draw_any_node()).get_host();
    Host* destination = world_.draw_boolean(0.1) ? &world_.get_metadata_service().get_host()
                                                 : &cluster_.draw_node(Role::Server).get_host();
    if (world_.draw_boolean(0.5)) {
      std::swap(source, destination);
    }
    links.emplace_back(source, destination);
  } while (world_.draw_boolean(0.5));
  return block_links(links);
}

Task<> FaultInjector::partition_node() {
  Host& host = draw_any_node().get_host();
  const uint64_t directions = world_.draw_integer(1, 3);
  std::vector<std::pair<Host*, Host*>> links;
  for (Host& other : world_.get_hosts()) {
    if (&other == &cluster_.get_client().get_host()) {
      continue;
    }
    if ((directions & 1U) != 0) {
      links.emplace_back(&host, &other);
    }
    if ((directions & 2U) != 0) {
      links.emplace_back(&other, &host);
    }
  }
  return block_links(links);
}

Task<> FaultInjector::delay_node() {
  Node& node = draw_any_node();
  const Duration delay_max = world_.draw_delay({1ms, world_.draw_boolean(0.5) ? 20ms : 500ms});
  spdlog::info("delaying {} by up to {:g} s", node.get_name(), to_seconds(delay_max));
  world_.get_network().set_extra_delay(node.get_host(), {0ms, delay_max});
  co_await sleep_random_duration();
  world_.get_network().set_extra_delay(node.get_host(), {});
}

Task<> FaultInjector::reset_connections() {
  Node& node = world_.draw_boolean(0.5) ? draw_attached_agent() : draw_any_node();
  spdlog::info("resetting connections of {}", node.get_name());
  world_.get_network().reset_connections(node.get_host(), 0.5);
  co_return;
}

Task<> FaultInjector::stall_disk() {
  Disk& disk = draw_disk();
  disk.stall(draw_duration());
  co_return;
}

Task<> FaultInjector::slow_disk() {
  Disk& disk = draw_disk();
  disk.get_conditions().latency = {0ms, world_.draw_delay({2ms, 200ms})};
  co_await sleep_random_duration();
  disk.get_conditions().latency = DiskConditions().latency;
}

Task<> FaultInjector::wipe_disk() {
  if (world_.draw_boolean(0.7)) {
    damage_.wipe_disk();
  } else {
    damage_.wipe_server();
  }
  return restart_later(damage_.select_server());
}

Task<> FaultInjector::roll_back_disk() {
  damage_.roll_back_disk();
  return restart_later(damage_.select_server());
}

Task<> FaultInjector::corrupt_blocks() {
  damage_.corrupt_blocks();
  co_return;
}

Task<> FaultInjector::fail_disk_io() {
  Disk& disk = damage_.enable_io_errors();
  Node& server = damage_.select_server();
  server.needs_restart = true;
  co_await sleep_random_duration();
  disk.get_conditions() = {};
  co_await sleep_random_duration();
  Cluster::kill_node(server);
  cluster_.start_node(server);
}

Task<> FaultInjector::fill_buffer_file_system() {
  SharedMemoryFileSystem& file_system = draw_attached_agent().get_host().get_shared_memory();
  file_system.set_capacity(world_.draw_integer(0, file_system.get_allocated_bytes() + 64 * kKiB));
  co_await sleep_random_duration();
  file_system.set_capacity(kTiB);
}

// Writes another volume until the cluster is full, and later deletes it.
Task<> FaultInjector::fill_cluster() {
  const ClusterOptions& options = cluster_.get_options();
  const uint64_t total_bytes = options.server_count * options.disks_per_server * options.disk_bytes;
  if (!filler_volume_ && total_bytes <= kFillableBytesMax) {
    filler_volume_.emplace(
        cluster_,
        CreateVolumeRequest{.name = "filler", .size_bytes = round_up(total_bytes / 3, kMiB)});
    requests_.spawn(fill_and_delete_volume(cluster_, *filler_volume_, draw_duration()));
  }
  co_return;
}

// Other faults strike between the two steps, and the operator may omit the second.
Task<> FaultInjector::resize_volume() {
  VolumeClient& volume = draw_volume();
  Guest& guest = *volume.get_guest();
  const uint64_t size_bytes =
      kSectorBytes *
      world_.draw_integer(guest.get_sector_count(), volume.get_volume().size_bytes / kSectorBytes);
  const Result<void> resized = co_await volume.resize_volume(size_bytes);
  if (resized && world_.draw_boolean(0.8)) {
    co_await sleep_random_duration();
    co_await volume.reload_attachment(guest);
  }
}

Task<> FaultInjector::back_up_and_restore() {
  if (!std::exchange(has_started_backup_, true)) {
    requests_.spawn(run_backup_and_restore(cluster_, metadata_loss_));
  }
  co_return;
}

Task<> FaultInjector::advance_clock() {
  Node& node = world_.draw_boolean(0.5) ? draw_attached_agent() : draw_any_node();
  Cluster::advance_clock(node, world_.draw_boolean(0.9) ? draw_duration() : Duration(5h));
  co_return;
}

Task<> FaultInjector::stop_metadata_service() {
  MetadataService& service = world_.get_metadata_service();
  service.set_available(false);
  co_await sleep_random_duration();
  spdlog::info("the metadata service is available");
  service.compact();
  service.set_available(true);
}

Task<> FaultInjector::lose_metadata_replies() {
  MetadataService& service = world_.get_metadata_service();
  service.compact();
  service.get_conditions().unknown_outcome_probability = 0.5;
  co_await cluster_.get_client().sleep_for(world_.draw_delay({1s, 8s}));
  service.get_conditions().unknown_outcome_probability = 0;
}

Task<> FaultInjector::attach_by_force() {
  VolumeClient& volume = draw_volume();
  Node& agent = cluster_.draw_node(Role::Agent);
  requests_.spawn(request_attach(volume, agent, world_.draw_boolean(0.8), 0s));
  co_return;
}

Task<> FaultInjector::attach_twice() {
  VolumeClient& volume = draw_volume();
  for (Node& node : cluster_.get_nodes()) {
    if (node.role == Role::Agent) {
      const Duration delay = world_.draw_delay({0ms, world_.draw_boolean(0.7) ? 20ms : 2000ms});
      requests_.spawn(request_attach(volume, node, true, delay));
    }
  }
  co_return;
}

Task<> FaultInjector::detach_and_attach() {
  requests_.spawn(request_reattach(draw_volume()));
  co_return;
}

Task<> FaultInjector::reconnect_guest() {
  draw_volume().get_guest()->reconnect();
  co_return;
}

}  // namespace firn::sim
