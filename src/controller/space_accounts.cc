#include "controller/space_accounts.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/saturating.h"

namespace firn {
namespace {

// A volume, and the sums over its replicas on the listed disks.
struct VolumeAccount {
  const VolumeRecord& record;
  const VolumeSpace& space;
  uint64_t replica_count = 0;
  uint64_t occupied_bytes = 0;
  // By column, of the largest complete member. Empty if the volume states its columns' sizes.
  std::vector<std::optional<uint64_t>> member_bytes{};
};

using VolumeAccounts = std::unordered_map<VolumeId, VolumeAccount>;

DiskSpace make_unknown_space(uint64_t size_bytes) {
  return {.live_bytes = size_bytes, .unknown_bytes = size_bytes};
}

uint64_t get_stated_column_bytes(const VolumeSpace& space, size_t index) {
  return subtract_saturating(space.column_allocated_bytes[index], space.get_garbage_bytes(index));
}

// A volume and its disks answer at different times, and extents are deleted in between. So the
// sizes come from the volume alone, and the disk's `usage` only bounds them.
DiskSpace compute_replica_space(const VolumeAccount& volume, DiskId disk_id,
                                const ColumnUsage& usage) {
  const VolumeRecord& record = volume.record;
  const VolumeSpace& space = volume.space;
  const uint32_t index = usage.column_id.index;
  if (record.lifecycle == VolumeLifecycle::Deleting && !record.may_have_unrecorded_clones) {
    return {.pending_bytes = usage.used_bytes};
  }
  if (record.is_outdated || index >= record.columns.size()) {
    return make_unknown_space(usage.used_bytes);
  }
  const ColumnMember* member = record.columns[index].find_member(disk_id);
  if (member == nullptr) {
    return {.pending_bytes = usage.used_bytes};
  }
  if (!space.has_column_sizes(index)) {
    const uint64_t garbage_bytes = member->is_in_write_set() ? space.get_garbage_bytes(index) : 0;
    // An agent of commit 77667fd also counts the unallocated ends of its extents as garbage.
    const uint64_t occupied_bytes = std::max(subtract_saturating(usage.used_bytes, garbage_bytes),
                                             std::min(usage.used_bytes, space.mean_live_bytes));
    return has_current_sizes(record) ? DiskSpace{.live_bytes = occupied_bytes}
                                     : make_unknown_space(occupied_bytes);
  }
  const uint64_t occupied_bytes = std::min(usage.used_bytes, get_stated_column_bytes(space, index));
  const uint64_t live_bytes = std::min(occupied_bytes, space.column_live_bytes[index]);
  return {
      .live_bytes = live_bytes,
      .open_bytes = occupied_bytes - live_bytes,
      .pending_bytes = subtract_saturating(usage.used_bytes, space.column_allocated_bytes[index])};
}

// The record of a cleanly detached volume has only the sum of its written blocks. Returns the part
// of a replica's `occupied_bytes` that is assumed to be unwritten.
uint64_t estimate_detached_open_bytes(const VolumeAccount& volume, uint64_t occupied_bytes) {
  const VolumeRecord& record = volume.record;
  if (!has_current_sizes(record) || record.is_outdated || record.columns.empty() ||
      occupied_bytes == 0) {
    return 0;
  }
  const double written_bytes = static_cast<double>(record.stored_bytes) *
                               static_cast<double>(volume.replica_count) /
                               static_cast<double>(record.columns.size());
  const double written_fraction = written_bytes / static_cast<double>(volume.occupied_bytes);
  return static_cast<uint64_t>(static_cast<double>(occupied_bytes) *
                               std::max(1 - written_fraction, 0.0));
}

DiskSpace sum_replica_spaces(const VolumeAccounts& volumes, const SpaceAccounts::Disk& disk) {
  DiskSpace total{.used_bytes = disk.status->used_bytes};
  for (const ColumnUsage& usage : disk.status->column_usages) {
    const auto volume = volumes.find(usage.column_id.volume_id);
    if (volume == volumes.end()) {
      total.live_bytes += usage.used_bytes;
      total.unknown_bytes += usage.used_bytes;
      continue;
    }
    const DiskSpace space = compute_replica_space(volume->second, disk.id, usage);
    const uint64_t unwritten_bytes =
        estimate_detached_open_bytes(volume->second, space.live_bytes - space.unknown_bytes);
    total.live_bytes += space.live_bytes - unwritten_bytes;
    total.open_bytes += space.open_bytes + unwritten_bytes;
    total.pending_bytes += space.pending_bytes;
    total.unknown_bytes += space.unknown_bytes;
  }
  return total;
}

bool is_active_member(const VolumeRecord& record, uint32_t column_index, DiskId disk_id) {
  const ColumnMember* member = column_index < record.columns.size()
                                   ? record.columns[column_index].find_member(disk_id)
                                   : nullptr;
  return member != nullptr && member->state == MemberState::Active;
}

void add_replica_sizes(VolumeAccounts& volumes, const SpaceAccounts::Disk& disk) {
  for (const ColumnUsage& usage : disk.status->column_usages) {
    const auto entry = volumes.find(usage.column_id.volume_id);
    if (entry == volumes.end()) {
      continue;
    }
    VolumeAccount& volume = entry->second;
    const DiskSpace space = compute_replica_space(volume, disk.id, usage);
    volume.replica_count += space.pending_bytes == 0 ? 1 : 0;
    volume.occupied_bytes += space.get_occupied_bytes();
    // A member that is catching up may lack extents, or have those that a missed manifest deletes.
    if (const uint32_t index = usage.column_id.index;
        !volume.space.has_column_sizes(index) && disk.status->catching_up_column_count == 0 &&
        is_active_member(volume.record, index, disk.id)) {
      volume.member_bytes.resize(volume.record.columns.size());
      volume.member_bytes[index] =
          std::max(volume.member_bytes[index].value_or(0), space.get_occupied_bytes());
    }
  }
}

uint64_t compute_column_bytes(const VolumeAccount& volume, size_t index) {
  if (volume.space.has_column_sizes(index)) {
    return get_stated_column_bytes(volume.space, index);
  }
  return volume.member_bytes.empty()
             ? volume.space.mean_live_bytes
             : volume.member_bytes[index].value_or(volume.space.mean_live_bytes);
}

}  // namespace

VolumeSpace compute_volume_space(const VolumeRecord& record, const VolumeStatus* status) {
  VolumeSpace space;
  const size_t column_count = std::max<size_t>(record.columns.size(), 1);
  if (status != nullptr) {
    space.column_garbage_bytes = status->column_garbage_bytes;
    space.column_allocated_bytes = status->column_allocated_bytes;
    space.column_live_bytes = status->column_live_bytes;
  } else if (has_current_sizes(record)) {
    const bool is_freeable = record.garbage_bytes >= get_detached_garbage_bytes_min(record);
    space.column_garbage_bytes.assign(column_count,
                                      is_freeable ? record.garbage_bytes / column_count : 0);
  }
  const uint64_t garbage_bytes =
      std::reduce(space.column_garbage_bytes.begin(), space.column_garbage_bytes.end());
  const uint64_t stored_bytes = status != nullptr ? status->stored_bytes : record.stored_bytes;
  const uint64_t mapped_bytes = status != nullptr ? status->live_bytes : record.live_bytes;
  // The garbage includes the unwritten part of closed extents, which `stored_bytes` does not. The
  // mapped bytes omit snapshots, and include inherited data.
  space.mean_live_bytes =
      std::clamp(mapped_bytes, subtract_saturating(stored_bytes, garbage_bytes), stored_bytes) /
      column_count;
  return space;
}

SpaceAccounts::SpaceAccounts(std::span<const Volume> volumes, std::span<const Disk> disks) {
  VolumeAccounts accounts;
  for (const Volume& volume : volumes) {
    accounts.emplace(volume.record->id, VolumeAccount{*volume.record, volume.space});
  }
  for (const Disk& disk : disks) {
    add_replica_sizes(accounts, disk);
  }
  for (const Disk& disk : disks) {
    if (!disk.status->column_usages.empty()) {  // A server of an earlier release lists none.
      listed_disks_[disk.id] = sum_replica_spaces(accounts, disk);
    }
  }
  for (const auto& [record, space] : volumes) {
    const VolumeAccount& account = accounts.at(record->id);
    VolumeSizes& sizes = volumes_[record->id] = {space.mean_live_bytes, {}, {}};
    for (size_t index = 0; index < record->columns.size(); ++index) {
      sizes.column_bytes.push_back(compute_column_bytes(account, index));
      sizes.column_open_bytes.push_back(
          space.has_column_sizes(index)
              ? subtract_saturating(sizes.column_bytes.back(), space.column_live_bytes[index])
              : 0);
      for (const ColumnMember& member : record->columns[index].members) {
        if (space.get_garbage_bytes(index) > 0 && member.is_in_write_set()) {
          garbage_bytes_[member.disk_id] += space.get_garbage_bytes(index);
        }
      }
    }
  }
}

DiskSpace SpaceAccounts::get_disk_space(DiskId disk_id, const DiskStatus& status) const {
  DiskSpace space;
  // A disk that has less than the listing had occupied has lost a replica, or data was trimmed.
  if (const auto listed = listed_disks_.find(disk_id);
      listed != listed_disks_.end() && listed->second.get_occupied_bytes() <= status.used_bytes) {
    space = listed->second;
    const uint64_t gained_bytes = subtract_saturating(status.used_bytes, space.used_bytes);
    space.live_bytes += gained_bytes;
    space.unknown_bytes += gained_bytes;
  } else {
    const auto garbage = garbage_bytes_.find(disk_id);
    space = make_unknown_space(subtract_saturating(
        status.used_bytes, garbage == garbage_bytes_.end() ? 0 : garbage->second));
  }
  const bool has_reached_reserve = status.space_state == SpaceState::Full;
  space.used_bytes = status.used_bytes;
  space.column_count = status.column_count;
  space.column_count_max = status.column_count_max;
  space.usable_bytes =
      status.usable_bytes.value_or(has_reached_reserve ? status.used_bytes : status.capacity_bytes);
  space.is_full =
      space.get_occupied_bytes() + (has_reached_reserve ? 1 : 0) > space.get_live_bytes_max();
  return space;
}

uint64_t SpaceAccounts::get_column_bytes(ColumnId column_id) const {
  const auto volume = volumes_.find(column_id.volume_id);
  if (volume == volumes_.end()) {
    return 0;
  }
  const std::vector<uint64_t>& column_bytes = volume->second.column_bytes;
  return column_id.index < column_bytes.size() ? column_bytes[column_id.index] : 0;
}

uint64_t SpaceAccounts::get_column_open_bytes(ColumnId column_id) const {
  return get_column_bytes(column_id) == 0
             ? 0
             : volumes_.at(column_id.volume_id).column_open_bytes[column_id.index];
}

uint64_t SpaceAccounts::get_mean_live_bytes(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? 0 : volume->second.mean_live_bytes;
}

}  // namespace firn
