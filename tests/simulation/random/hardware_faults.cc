// Disks that move to other servers or hang, and rack labels that change.
#include <algorithm>

#include "simulation/cluster/disk_release.h"
#include "simulation/random/fault_injector.h"

namespace firn::sim {

// P2 does not cover the damage of a server that has two members of a column, so these seeds have
// only faults that destroy no data.
void FaultInjector::enable_hardware_changes() {
  static constexpr std::array kCompatibleFaults{
      &FaultInjector::kill_server,       &FaultInjector::kill_agent,
      &FaultInjector::kill_controller,   &FaultInjector::cut_server_power,
      &FaultInjector::cut_agent_power,   &FaultInjector::cut_cluster_power,
      &FaultInjector::pause_node,        &FaultInjector::partition_links,
      &FaultInjector::partition_node,    &FaultInjector::drain_disk,
      &FaultInjector::enter_maintenance, &FaultInjector::stall_disk,
      &FaultInjector::attach_by_force,   &FaultInjector::stop_metadata_service};
  std::erase_if(enabled_types_, [](const FaultType& type) {
    return std::ranges::count(kCompatibleFaults, type.inject) == 0;
  });
  enabled_types_.push_back({"exchange_disks", &FaultInjector::exchange_disks});
  if (cluster_.get_options().rack_count != 0) {
    enabled_types_.push_back({"exchange_racks", &FaultInjector::exchange_racks});
  }
  if (world_.draw_boolean(0.3)) {
    enabled_types_.push_back({"hang_disk", &FaultInjector::hang_disk});
  }
  has_hardware_changes_ = true;
}

std::pair<Node&, Node&> FaultInjector::stop_two_servers() {
  const size_t server_count = cluster_.count_nodes(Role::Server);
  Node& first = cluster_.draw_node(Role::Server);
  Node& second = cluster_.get_node(
      Role::Server, (first.index + world_.draw_integer(1, server_count - 1)) % server_count);
  for (Node* server : {&first, &second}) {
    Cluster::cut_power(*server);
    faults_.spawn(restart_later(*server));
  }
  return {first, second};
}

// Exchanges keep the size of every failure domain, so all columns can be separated again.
Task<> FaultInjector::exchange_disks() {
  const auto [first, second] = stop_two_servers();
  const size_t first_index = world_.draw_integer(0, first.disks.size() - 1);
  const size_t second_index = world_.draw_integer(0, second.disks.size() - 1);
  cluster_.exchange_disks(first, first_index, second, second_index);
  release_disk(*first.disks[first_index]);
  release_disk(*second.disks[second_index]);
  co_return;
}

Task<> FaultInjector::exchange_racks() {
  const auto [first, second] = stop_two_servers();
  std::swap(first.rack, second.rack);
  co_return;
}

Task<> FaultInjector::hang_disk() {
  draw_disk().stall(world_.draw_delay({5s, 30s}));
  co_return;
}

}  // namespace firn::sim
