#include "simulation/sim/world.h"

#include <algorithm>

namespace firn::sim {

World::World(uint64_t seed) : Scheduler(seed), network_(*this) {
  add_site("");
}

void World::add_site(const std::string& prefix) {
  site_prefix_ = prefix;
  metadata_services_.emplace_back(add_host(prefix + "metadata"));
}

World::~World() {
  for (Host& host : hosts_) {
    host.kill_processes();
  }
  discard_events();
}

Host& World::add_host(std::string name) {
  FIRN_CHECK(find_host(name) == nullptr);
  return hosts_.emplace_back(*this, std::move(name));
}

Host* World::find_host(const std::string& name) {
  const auto host = std::ranges::find(hosts_, name, &Host::get_name);
  return host == hosts_.end() ? nullptr : &*host;
}

}  // namespace firn::sim
