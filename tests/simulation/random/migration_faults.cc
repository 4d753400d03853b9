// Live migrations and rate limits, alone and together with the faults that matter most to them.
#include "metadata/record_store.h"
#include "simulation/cluster/migration.h"
#include "simulation/random/fault_injector.h"

namespace firn::sim {

Task<> FaultInjector::migrate_guest() {
  requests_.spawn(migrate_randomly(cluster_, draw_volume()));
  co_return;
}

Task<> FaultInjector::migrate_guest_during_fault() {
  static constexpr std::array kFaults{&FaultInjector::kill_agent,
                                      &FaultInjector::upgrade_agent,
                                      &FaultInjector::cut_agent_power,
                                      &FaultInjector::cut_agent_power_during_partition,
                                      &FaultInjector::attach_by_force,
                                      &FaultInjector::partition_links,
                                      &FaultInjector::lose_metadata_replies,
                                      &FaultInjector::stop_metadata_service};
  co_await migrate_guest();
  co_await cluster_.get_client().sleep_for(
      world_.draw_delay({0ms, world_.draw_boolean(0.7) ? 30ms : 1000ms}));
  const auto inject = kFaults[world_.draw_integer(0, kFaults.size() - 1)];
  co_await (this->*inject)();
}

// The migrated guest remembers writes that the source could not save.
Task<> FaultInjector::lose_migration_source() {
  VolumeClient& volume = draw_volume();
  Node& source = volume.get_guest()->get_agent();
  std::vector<std::pair<Host*, Host*>> links;
  links.reserve(cluster_.count_nodes(Role::Server));
  for (size_t index = 0; index < cluster_.count_nodes(Role::Server); ++index) {
    links.emplace_back(&source.get_host(), &cluster_.get_node(Role::Server, index).get_host());
  }
  requests_.spawn(migrate_randomly(cluster_, volume));
  co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, 30ms}));
  faults_.spawn(block_links(links, DelayRange{200ms, 1s}));
  volume.start_burst();
  co_await cluster_.get_client().sleep_for(world_.draw_delay({20ms, 200ms}));
  Cluster::cut_power(source);
  co_await restart_later(source);
}

// The limits are low enough to delay a burst of requests, and high enough for the liveness checks.
Task<> FaultInjector::change_rate_limits() {
  VolumeClient& volume = draw_volume();
  const RateLimits limits{
      .requests = {world_.draw_boolean(0.7) ? world_.draw_integer(50, 500) : 0},
      .bytes = {world_.draw_boolean(0.5) ? world_.draw_integer(2 * kMiB, 8 * kMiB) : 0}};
  const auto set_limits = [&](VolumeRecord& record) -> Result<void> {
    record.rate_limits = limits;
    return {};
  };
  const ReloadVolumeRequest request{volume.get_volume().name};
  co_await update_volume(cluster_.get_client().get_metadata_store(), request.name, set_limits);
  co_await cluster_.call(volume.get_guest()->get_agent(), request, 10s);
}

}  // namespace firn::sim
