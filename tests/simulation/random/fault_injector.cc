// Selects and schedules faults. faults.cc implements them.
#include "simulation/random/fault_injector.h"

namespace firn::sim {
namespace {

// Limits chains in which each fault causes a metadata change that causes the next fault.
constexpr Duration kFollowUpInterval = 100ms;

}  // namespace

std::span<const FaultInjector::FaultType> FaultInjector::get_fault_types() {
#define FIRN_FAULT_TYPE(method)     \
  FaultType {                       \
    #method, &FaultInjector::method \
  }
  static constexpr std::array kTypes{
      FIRN_FAULT_TYPE(kill_server),
      FIRN_FAULT_TYPE(kill_agent),
      FIRN_FAULT_TYPE(kill_controller),
      FIRN_FAULT_TYPE(upgrade_agent),
      FIRN_FAULT_TYPE(cut_server_power),
      FIRN_FAULT_TYPE(cut_agent_power),
      FIRN_FAULT_TYPE(cut_agent_power_during_partition),
      FIRN_FAULT_TYPE(cut_cluster_power),
      FIRN_FAULT_TYPE(cut_cluster_power_and_wipe_disk),
      FIRN_FAULT_TYPE(pause_node),
      FIRN_FAULT_TYPE(pause_writer_and_attach),
      FIRN_FAULT_TYPE(partition_writer_and_attach),
      FIRN_FAULT_TYPE(partition_links),
      FIRN_FAULT_TYPE(partition_node),
      FIRN_FAULT_TYPE(delay_node),
      FIRN_FAULT_TYPE(rotate_key),
      FIRN_FAULT_TYPE(reset_connections),
      FIRN_FAULT_TYPE(drain_disk),
      FIRN_FAULT_TYPE(enter_maintenance),
      FIRN_FAULT_TYPE(stall_disk),
      FIRN_FAULT_TYPE(slow_disk),
      FIRN_FAULT_TYPE(wipe_disk),
      FIRN_FAULT_TYPE(roll_back_disk),
      FIRN_FAULT_TYPE(corrupt_blocks),
      FIRN_FAULT_TYPE(fail_disk_io),
      FIRN_FAULT_TYPE(fill_buffer_file_system),
      FIRN_FAULT_TYPE(fill_cluster),
      FIRN_FAULT_TYPE(resize_volume),
      FIRN_FAULT_TYPE(back_up_and_restore),
      FIRN_FAULT_TYPE(advance_clock),
      FIRN_FAULT_TYPE(stop_metadata_service),
      FIRN_FAULT_TYPE(lose_metadata_replies),
      FIRN_FAULT_TYPE(attach_by_force),
      FIRN_FAULT_TYPE(attach_twice),
      FIRN_FAULT_TYPE(detach_and_attach),
      FIRN_FAULT_TYPE(reconnect_guest),
      FIRN_FAULT_TYPE(migrate_guest),
      FIRN_FAULT_TYPE(migrate_guest_during_fault),
      FIRN_FAULT_TYPE(lose_migration_source),
      FIRN_FAULT_TYPE(change_rate_limits),
      FIRN_FAULT_TYPE(disturb_repair_source),
      FIRN_FAULT_TYPE(disable_two_members),
      FIRN_FAULT_TYPE(roll_back_to_full_image),
      FIRN_FAULT_TYPE(roll_back_to_obsolete_membership),
  };
#undef FIRN_FAULT_TYPE
  return kTypes;
}

FaultInjector::FaultInjector(Cluster& cluster, std::deque<VolumeClient>& volumes,
                             DiskDamage& damage)
    : cluster_(cluster),
      world_(cluster.get_world()),
      volumes_(volumes),
      damage_(damage),
      fault_interval_{0ms, world_.draw_delay({400ms, 4s})},
      long_fault_probability_(world_.draw_boolean(0.5) ? 0.1 : 0.4),
      follow_up_probability_(world_.draw_boolean(0.3) ? 0 : 0.25) {
  enabled_types_.assign(get_fault_types().begin(), get_fault_types().end());
  world_.get_random().shuffle(enabled_types_);
  enabled_types_.resize(
      world_.draw_integer(2, world_.draw_boolean(0.7) ? 8 : enabled_types_.size()));
  if (world_.draw_boolean(0.12)) {
    enable_metadata_loss();
  } else if (world_.draw_boolean(0.12)) {
    enable_metadata_rollback();
  } else if (world_.draw_boolean(0.1)) {
    enable_hardware_changes();
  }
  damage_.take_snapshots();
  faults_.spawn(inject_periodically());
  faults_.spawn(inject_after_metadata_changes());
}

void FaultInjector::stop() {
  spdlog::info("ending all faults");
  is_stopped_ = true;
  faults_.cancel();
  world_.get_network().heal_partitions();
  world_.get_metadata_service().set_available(true);
  world_.get_metadata_service().get_conditions().unknown_outcome_probability = 0;
  for (Node& node : cluster_.get_nodes()) {
    world_.get_network().set_extra_delay(node.get_host(), {});
    node.get_host().get_shared_memory().set_capacity(kTiB);
    node.process.resume();
    for (Disk* disk : node.disks) {
      disk->stall(0s);
      disk->get_conditions() = {};
    }
    // A restart is the remedy for a disk that has failed a write, and completes an upgrade.
    if (std::exchange(node.needs_restart, false)) {
      Cluster::kill_node(node);
    }
    cluster_.start_node(node);
  }
}

Task<> FaultInjector::inject_periodically() {
  while (true) {
    co_await cluster_.get_client().sleep_for(world_.draw_delay(fault_interval_));
    if (world_.draw_boolean(0.3)) {
      damage_.take_snapshots();
    }
    do {
      faults_.spawn(inject_random_fault());
    } while (world_.draw_boolean(0.3));
  }
}

// A change of a volume's record marks a step of a recovery or a repair.
Task<> FaultInjector::inject_after_metadata_changes() {
  Process& client = cluster_.get_client();
  const std::string prefix(VolumeRecord::kPrefix);
  TimePoint next_fault_time = client.get_time();
  while (true) {
    const Result<KeyValueList> changes = co_await client.get_metadata_store().wait_for_changes(
        prefix, world_.get_metadata_service().get_revision());
    if (!changes || changes->entries.empty()) {
      continue;
    }
    wipe_last_active_member();
    std::ranges::for_each(volumes_, &VolumeClient::start_synced_writes);
    if (client.get_time() >= next_fault_time && world_.draw_boolean(follow_up_probability_)) {
      cluster_.get_report().increment_counter("fault.after_metadata_change");
      next_fault_time = client.get_time() + kFollowUpInterval;
      faults_.spawn(inject_random_fault());
    }
  }
}

// Bursts before and after the fault keep writes in flight when it takes effect.
Task<> FaultInjector::inject_random_fault() {
  const FaultType type = enabled_types_[world_.draw_integer(0, enabled_types_.size() - 1)];
  std::ranges::for_each(volumes_, &VolumeClient::start_burst);
  co_await cluster_.get_client().sleep_for(
      world_.draw_delay({0ms, world_.draw_boolean(0.7) ? 3ms : 50ms}));
  spdlog::info("fault: {}", type.name);
  cluster_.get_report().increment_counter(std::string("fault.") + type.name);
  std::ranges::for_each(volumes_, &VolumeClient::start_burst);
  co_await (this->*type.inject)();
}

Duration FaultInjector::draw_duration() {
  if (world_.draw_boolean(long_fault_probability_)) {
    return world_.draw_delay({1s, 8s});
  }
  return world_.draw_delay({0ms, world_.draw_boolean(0.5) ? 30ms : 1000ms});
}

Clock::Timer FaultInjector::sleep_random_duration() {
  return cluster_.get_client().sleep_for(draw_duration());
}

Node& FaultInjector::draw_any_node() {
  return cluster_.get_nodes()[world_.draw_integer(0, cluster_.get_nodes().size() - 1)];
}

VolumeClient& FaultInjector::draw_volume() {
  return volumes_[world_.draw_integer(0, volumes_.size() - 1)];
}

Node& FaultInjector::draw_attached_agent() {
  return world_.draw_boolean(0.7) ? draw_volume().get_guest()->get_agent()
                                  : cluster_.draw_node(Role::Agent);
}

Disk& FaultInjector::draw_disk() {
  const Node& server = cluster_.draw_node(Role::Server);
  const size_t index = world_.draw_integer(0, server.disks.size() - 1);
  spdlog::info("selected {}/disk{}", server.get_name(), index);
  return *server.disks[index];
}

}  // namespace firn::sim
