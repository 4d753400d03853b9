// A deterministic, single-threaded simulation of hosts, a network and a metadata service.
//
//   sim::World world(/*seed=*/1);
//   sim::Process& process = world.add_process("server0");  // A Runtime; listens on "server0:PORT".
//   auto& server = process.create_object<StorageServer>(process, process.get_metadata_store(), ..);
//   ASSERT_TRUE(world.run(server.start()));
//   world.run_for(5s);
//   process.get_host().lose_power();  // Destroys `server`.
//
// Declare the world before every object that uses one of its processes.
#pragma once

#include <deque>
#include <string>

#include "simulation/sim/host.h"
#include "simulation/sim/metadata_service.h"
#include "simulation/sim/network.h"
#include "simulation/sim/scheduler.h"

namespace firn::sim {

class World : public Scheduler {
 public:
  explicit World(uint64_t seed = 1);
  ~World();

  Host& add_host(std::string name);
  // Adds a host and one process, both called `name`.
  Process& add_process(const std::string& name) {
    return add_host(site_prefix_ + name).add_process(site_prefix_ + name);
  }
  // Later processes have another metadata service, which get_metadata_service() then returns, and
  // their names start with `prefix`.
  void add_site(const std::string& prefix);
  // Returns null if no host is called `name`.
  Host* find_host(const std::string& name);
  std::deque<Host>& get_hosts() { return hosts_; }
  Network& get_network() { return network_; }
  MetadataService& get_metadata_service() { return metadata_services_.back(); }

 private:
  Network network_;
  std::deque<Host> hosts_;
  std::deque<MetadataService> metadata_services_;
  std::string site_prefix_;
};

}  // namespace firn::sim
