#include "controller/cluster_context.h"

#include <limits>

namespace firn {

const DiskRecord* ClusterContext::find_disk(DiskId disk_id) const {
  const auto disk = disks_by_id_.find(disk_id);
  return disk == disks_by_id_.end() ? nullptr : disk->second;
}

const VolumeRecord* ClusterContext::find_volume(const std::string& name, VolumeId volume_id) const {
  const auto volume = volumes.get_records().find(name);
  return volume == volumes.get_records().end() || volume->second.id != volume_id ? nullptr
                                                                                 : &volume->second;
}

const VolumeRecord* ClusterContext::find_column_volume(const std::string& name,
                                                       ColumnId column_id) const {
  const VolumeRecord* volume = find_volume(name, column_id.volume_id);
  return volume != nullptr && column_id.index < volume->columns.size() ? volume : nullptr;
}

std::vector<DiskRecord> ClusterContext::list_disks() const {
  std::vector<DiskRecord> records;
  for (const auto& [key, record] : disks.get_records()) {
    records.push_back(record);
  }
  return records;
}

bool ClusterContext::shares_server(DiskId disk_id, const std::set<DiskId>& other_ids) const {
  return std::ranges::any_of(other_ids, [&](DiskId other_id) {
    const DiskRecord* disk = find_disk(disk_id);
    const DiskRecord* other = find_disk(other_id);
    return disk != nullptr && other != nullptr && disk->server_name == other->server_name;
  });
}

std::string ClusterContext::describe_disk(DiskId disk_id) const {
  const DiskRecord* disk = find_disk(disk_id);
  return disk == nullptr ? format_id(disk_id)
                         : fmt::format("{} ({})", disk->name, format_id(disk_id));
}

ReplicaTarget make_replica_target(const VolumeRecord& volume, uint32_t column_index,
                                  DiskId disk_id) {
  return {disk_id, {volume.id, column_index}, {volume.generation, volume.columns[column_index]}};
}

std::vector<ReplicaTarget> list_replica_targets(const VolumeRecord& volume,
                                                uint32_t first_column_index) {
  std::vector<ReplicaTarget> targets;
  for (uint32_t index = first_column_index; index < volume.columns.size(); ++index) {
    for (const ColumnMember& member : volume.columns[index].members) {
      targets.push_back(make_replica_target(volume, index, member.disk_id));
    }
  }
  return targets;
}

ReplicaTarget make_deletion_target(ColumnId column_id, DiskId disk_id) {
  return {disk_id, column_id, {std::numeric_limits<Generation>::max(), {}}};
}

}  // namespace firn
