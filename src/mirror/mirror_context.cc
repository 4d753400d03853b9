#include "mirror/mirror_context.h"

#include "client/record_confirmation.h"
#include "metadata/agent_address.h"
#include "metadata/lost_column.h"
#include "metadata/volume_identity.h"

namespace firn {

DiskClient& MirrorContext::get_disk_client() {
  if (!disks_) {
    disks_.emplace(runtime, metadata, data_rpc_);
  }
  return *disks_;
}

Task<VolumeEnvironment> MirrorContext::get_volume_environment() {
  DiskClient& disks = get_disk_client();
  while (!disks.get_disk_records().is_loaded()) {
    co_await disks.get_disk_records().get_change_condition().wait();
  }
  co_return VolumeEnvironment{runtime, metadata, disks, options_, scheduler_};
}

const std::map<std::string, VolumeRecord>& MirrorContext::get_cached_volumes() {
  if (!volumes_) {
    volumes_.emplace(runtime, metadata);
  }
  return volumes_->get_records();
}

const VolumeRecord* MirrorContext::find_cached_volume(const std::string& name) {
  const std::map<std::string, VolumeRecord>& volumes = get_cached_volumes();
  const auto volume = volumes.find(name);
  return volume == volumes.end() ? nullptr : &volume->second;
}

const DiskRecord* MirrorContext::find_cached_disk(DiskId disk_id) {
  const auto& disks = get_disk_client().get_disk_records().get_records();
  const auto disk = disks.find(format_id(disk_id));
  return disk == disks.end() ? nullptr : &disk->second;
}

bool MirrorContext::has_lost_column(const VolumeRecord& volume) {
  const auto is_lost = [&](const ColumnMembership& column) {
    std::set<DiskId> lost_ids;
    for (const ColumnMember& member : column.members) {
      if (const DiskRecord* disk = find_cached_disk(member.disk_id);
          disk != nullptr && disk->state == DiskState::Lost) {
        lost_ids.insert(member.disk_id);
      }
    }
    return is_column_lost(column, lost_ids);
  };
  return volume.lifecycle == VolumeLifecycle::Ready && !volume.is_outdated &&
         std::ranges::any_of(volume.columns, is_lost);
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
