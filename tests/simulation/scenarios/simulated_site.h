// One site of a mirror in a simulated world.
#pragma once

#include <array>

#include "metadata/mirror_records.h"
#include "metadata/record_store.h"
#include "mirror/mirror_catalog.h"
#include "mirror/mirror_service.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {

inline constexpr size_t kServiceCount = 2;

inline std::string get_volume_name(size_t index) {
  return fmt::format("volume{}", index);
}

// FIRN_SCENARIO_SEED selects other draws.
inline uint64_t get_mirror_seed(uint64_t parameter) {
  const char* text = std::getenv("FIRN_SCENARIO_SEED");
  return parameter + (text != nullptr ? 100 * std::stoull(text) : 0);
}

// A cluster, and two processes that each run a MirrorService, possibly at the same time.
struct SimulatedSite {
  SimulatedSite(World& world, const std::string& own_prefix, const std::string& other_prefix,
                const ClusterOptions& options = Scenario::get_default_options(4))
      : metadata_service((world.add_site(own_prefix), world.get_metadata_service())),
        cluster(world, options) {
    site = {.name = "remote", .bandwidth_limit = 1'000'000, .restore_rules = {{20, 3}}};
    site.connection.token = std::string(32, 't');
    for (size_t index = 0; index < kServiceCount; ++index) {
      services.push_back(&world.add_process(fmt::format("mirror{}", index)));
      site.connection.addresses.push_back(fmt::format("{}mirror{}:7420", other_prefix, index));
    }
    for (size_t index = 0; index < kServiceCount; ++index) {
      start_service(index);
    }
    world.run(cluster.wait_until_registered());
  }

  void start_service(size_t index) {
    Process& process = *services[index];
    process.kill();
    const auto load_sites = [this, &process] {
      std::vector<Site> sites{site};
      sites[0].connection.listen_address = process.get_name() + ":7420";
      sites.insert(sites.end(), other_sites.begin(), other_sites.end());
      return sites;
    };
    process.create_object<MirrorService>(
        process, process.get_metadata_store(),
        MirrorServiceOptions{
            cluster.get_client_credentials(), cluster.get_node(Role::Controller, 0).get_address(),
            cluster.get_options().volume, [this, index] { return leads[index]; }, load_sites});
  }

  MetadataStore& get_store() const { return cluster.get_client().get_metadata_store(); }
  std::optional<MirrorRecord> read_mirror(const std::string& name = get_volume_name(0)) const {
    const std::string key = get_record_key<MirrorRecord>(name);
    return decode_optional_record<MirrorRecord>(metadata_service.get_value(key)).value();
  }
  MirrorCatalog load_catalog(const std::string& volume_name) {
    World& world = cluster.get_world();
    MirrorContext context(cluster.get_client(), get_store(), cluster.get_client_credentials(), "",
                          cluster.get_options().volume);
    const VolumeRecord volume = world.run(get_volume(get_store(), volume_name)).value();
    return world.run(MirrorCatalog::load(context, {volume})).value();
  }
  // As `firn mirror status` computes it, if the first service leads.
  std::optional<BootTime> get_boot_time() const {
    return make_boot_time(services[0]->get_boot_id(), services[0]->get_time());
  }
  std::optional<Duration> get_lag() const { return read_mirror()->get_lag(get_boot_time()); }
  bool has_role(MirrorRole role) const { return read_mirror() && read_mirror()->role == role; }

  MetadataService& metadata_service;
  Cluster cluster;
  Site site;
  std::vector<Site> other_sites;
  std::vector<Process*> services;
  std::array<bool, kServiceCount> leads{true, false};
};

}  // namespace firn::sim
