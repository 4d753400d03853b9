#include "mirror/mirror_context.h"

#include "client/record_confirmation.h"
#include "metadata/agent_address.h"
#include "metadata/volume_identity.h"

namespace firn {

Task<VolumeEnvironment> MirrorContext::get_volume_environment() {
  if (!disks_) {
    disks_.emplace(runtime, metadata, data_rpc_);
  }
  while (!disks_->get_disk_records().is_loaded()) {
    co_await disks_->get_disk_records().get_change_condition().wait();
  }
  co_return VolumeEnvironment{runtime, metadata, *disks_, options_, scheduler_};
}

const VolumeRecord* MirrorContext::find_cached_volume(const std::string& name) {
  if (!volumes_) {
    volumes_.emplace(runtime, metadata);
  }
  const auto volume = volumes_->get_records().find(name);
  return volume == volumes_->get_records().end() ? nullptr : &volume->second;
}

Task<Result<std::string>> MirrorContext::find_agent_address(std::string agent_name,
                                                            std::string volume_name) {
  if (!agents_) {
    agents_.emplace(runtime, metadata);
  }
  const auto agent = agents_->get_records().find(agent_name);
  if (agent == agents_->get_records().end() || agent->second.shard_addresses.empty()) {
    co_return co_await firn::find_agent_address(metadata, agent_name, volume_name);
  }
  const std::vector<std::string>& addresses = agent->second.shard_addresses;
  co_return addresses[get_shard_index(volume_name, addresses.size())];
}

Task<Result<std::vector<VolumeRecord>>> MirrorContext::get_volumes(MirrorRecord mirror) {
  std::vector<VolumeRecord> volumes;
  for (const MirrorMember& member : mirror.volumes) {
    auto volume = co_await get_volume_for_recovery(runtime, metadata, rpc, member.name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    FIRN_CO_RETURN_IF_ERROR(check_volume_id(*volume, member.id));
    volumes.push_back(std::move(*volume));
  }
  co_return volumes;
}

}  // namespace firn
