#include "operations/daemon_list.h"

#include <map>

#include "metadata/record_store.h"

namespace firn {

Task<Result<std::vector<RegisteredDaemon>>> list_daemons(MetadataStore& metadata) {
  const auto controllers = co_await list_records<ControllerRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(controllers);
  const auto disks = co_await list_records<DiskRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const auto agents = co_await list_records<AgentRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  std::vector<RegisteredDaemon> daemons;
  for (const ControllerRecord& controller : *controllers) {
    daemons.push_back({"controller", controller.name, controller.address});
  }
  std::map<std::string, std::string> server_addresses;
  for (const DiskRecord& disk : *disks) {
    if (disk.state == DiskState::Up) {
      server_addresses[disk.server_name] = disk.address;
    } else if (disk.state != DiskState::Lost) {
      server_addresses.emplace(disk.server_name, disk.address);
    }
  }
  for (const auto& [name, address] : server_addresses) {
    daemons.push_back({"server", name, address});
  }
  for (const AgentRecord& agent : *agents) {
    if (!agent.shard_addresses.empty()) {
      daemons.push_back({"agent", agent.name, agent.shard_addresses.front()});
    }
  }
  co_return daemons;
}

}  // namespace firn
