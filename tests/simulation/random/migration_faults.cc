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
