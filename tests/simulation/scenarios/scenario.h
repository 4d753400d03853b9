// A simulated cluster with one attached volume, for tests that name their faults.
#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/replica_audit.h"
#include "simulation/cluster/volume_client.h"
#include "simulation/sim/simulated_log.h"

namespace firn::sim {

inline constexpr uint32_t kSectorsPerMiB = kMiB / kSectorBytes;

template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  return result ? testing::AssertionSuccess()
                : testing::AssertionFailure() << result.error().message;
}

// Fails the test if the history of any volume violates a promise. FIRN_TEST_LOG=1 enables logging.
struct Scenario {
  // Production timing and limits, with extents of 256 KiB.
  static ClusterOptions get_default_options(size_t server_count);

  explicit Scenario(const ClusterOptions& options, uint64_t size_bytes = 4 * kMiB,
                    FlushMode flush_mode = FlushMode::Fast);
  ~Scenario();

  // Creates `client`'s volume and attaches it to agent0. Aborts if that fails.
  Guest& attach_new_volume(VolumeClient& client);
  Node& get_server(size_t index) { return cluster.get_node(Role::Server, index); }
  Node& get_agent(size_t index) { return cluster.get_node(Role::Agent, index); }
  // Waits for the requests in flight, reads the whole volume and saves it.
  testing::AssertionResult verify_and_sync(Guest& client_guest);
  // Writes and saves the whole volume, so that `guest` has the credit of a busy volume.
  testing::AssertionResult raise_credit();
  // Cuts the power of agent0, attaches to agent1 and compares the content with the history.
  testing::AssertionResult verify_recovery();
  testing::AssertionResult wait_until_repaired();
  // Returns the first problem with `code` that `firn status` would report.
  std::optional<ClusterProblem> find_problem(std::string_view code);

  World world;
  SimulatedLog log;
  Cluster cluster;
  VolumeClient volume;
  Guest& guest;
};

}  // namespace firn::sim
