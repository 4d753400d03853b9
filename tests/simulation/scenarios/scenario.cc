#include "simulation/scenarios/scenario.h"

#include <gmock/gmock.h>

#include <cstdlib>

namespace firn::sim {
namespace {

uint64_t get_world_seed() {
  const char* text = std::getenv("FIRN_SCENARIO_SEED");
  return text != nullptr ? std::stoull(text) : 1;
}

}  // namespace

ClusterOptions Scenario::get_default_options(size_t server_count) {
  ClusterOptions options{.server_count = server_count, .disk_bytes = kGiB};
  options.server.extent_blocks = 64;
  return options;
}

Scenario::Scenario(const ClusterOptions& options, uint64_t size_bytes, FlushMode flush_mode)
    : world(get_world_seed()),
      log(world,
          std::getenv("FIRN_TEST_LOG") != nullptr ? spdlog::level::debug : spdlog::level::critical),
      cluster(world, options),
      volume(cluster, {.name = "volume", .size_bytes = size_bytes, .flush_mode = flush_mode}),
      guest(attach_new_volume(volume)) {}

Scenario::~Scenario() {
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

Guest& Scenario::attach_new_volume(VolumeClient& client) {
  FIRN_CHECK(world.run(client.create_volume()));
  FIRN_CHECK(world.run(client.attach_volume(get_agent(0), false)));
  FIRN_CHECK(world.run(client.get_guest()->wait_until_idle(1s)));
  return *client.get_guest();
}

testing::AssertionResult Scenario::verify_and_sync(Guest& client_guest) {
  Result<void> result = world.run(client_guest.wait_until_idle(20s));
  if (result) {
    client_guest.submit_request({nbd::Command::Read, 0, client_guest.get_sector_count()});
    result = world.run(client_guest.wait_until_idle(20s));
  }
  return is_success(result ? world.run(client_guest.sync_volume()) : result);
}

testing::AssertionResult Scenario::raise_credit() {
  const testing::AssertionResult written = is_success(world.run(guest.write_sequentially(1s)));
  return written ? is_success(world.run(guest.sync_volume())) : written;
}

testing::AssertionResult Scenario::verify_recovery() {
  Cluster::cut_power(get_agent(0));
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  return successor ? verify_and_sync(**successor) : is_success(successor);
}

testing::AssertionResult Scenario::wait_until_repaired() {
  const auto audit = [this] { return audit_replicas(cluster); };
  return is_success(world.run(retry_until_success(cluster, 1min, audit)));
}

std::optional<ClusterProblem> Scenario::find_problem(std::string_view code) {
  const ClusterHealth health = world.run(cluster.get_health()).value();
  const auto problem = std::ranges::find(health.problems, code, &ClusterProblem::code);
  return problem == health.problems.end() ? std::nullopt : std::optional(*problem);
}

}  // namespace firn::sim
