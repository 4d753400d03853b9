#include "controller/space_breakdown.h"

#include <algorithm>
#include <unordered_map>

namespace firn {
namespace {

struct VolumeAccount {
  const VolumeReport* report = nullptr;
  VolumeSpace space;
  // Over the replicas on the responding disks.
  uint64_t replica_count = 0;
  uint64_t occupied_bytes = 0;
};

using VolumeAccounts = std::unordered_map<VolumeId, VolumeAccount>;

DiskSpace make_unknown_space(uint64_t size_bytes) {
  return {.live_bytes = size_bytes, .unknown_bytes = size_bytes};
}

// A volume and its disks answer at different times, and extents are deleted in between. So the
// sizes come from the volume alone, and the disk's `usage` only bounds them.
DiskSpace compute_replica_space(const VolumeAccount& volume, const DiskRecord& disk,
                                const ColumnUsage& usage) {
  const VolumeRecord& record = volume.report->record;
  const uint32_t index = usage.column_id.index;
  if (record.lifecycle == VolumeLifecycle::Deleting && !record.may_have_unrecorded_clones) {
    return {.pending_bytes = usage.used_bytes};
  }
  if (record.is_outdated || index >= record.columns.size()) {
    return make_unknown_space(usage.used_bytes);
  }
  const ColumnMember* member = record.columns[index].find_member(disk.id);
  if (member == nullptr) {
    return {.pending_bytes = usage.used_bytes};
  }
  const uint64_t garbage_bytes = volume.space.get_garbage_bytes(index);
  const std::optional<VolumeStatus>& status = volume.report->status;
  if (!status ||
      index >= std::min(status->column_allocated_bytes.size(), status->column_live_bytes.size())) {
    // An agent of commit 77667fd also counts the unallocated ends of its extents as garbage.
    const uint64_t occupied_bytes = std::max(
        subtract_saturating(usage.used_bytes, member->is_in_write_set() ? garbage_bytes : 0),
        std::min(usage.used_bytes, volume.space.column_live_bytes));
    return has_current_sizes(record) ? DiskSpace{.live_bytes = occupied_bytes}
                                     : make_unknown_space(occupied_bytes);
  }
  const uint64_t allocated_bytes = status->column_allocated_bytes[index];
  const uint64_t occupied_bytes =
      std::min(usage.used_bytes, subtract_saturating(allocated_bytes, garbage_bytes));
  const uint64_t live_bytes = std::min(occupied_bytes, status->column_live_bytes[index]);
  return {.live_bytes = live_bytes,
          .open_bytes = occupied_bytes - live_bytes,
          .pending_bytes = subtract_saturating(usage.used_bytes, allocated_bytes)};
}

// The record of a cleanly detached volume has only the sum of its written blocks. Returns the part
// of a replica's `occupied_bytes` that is assumed to be unwritten.
uint64_t estimate_detached_open_bytes(const VolumeAccount& volume, uint64_t occupied_bytes) {
  const VolumeRecord& record = volume.report->record;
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

DiskSpace sum_replica_spaces(const VolumeAccounts& volumes, const DiskReport& disk) {
  DiskSpace total;
  for (const ColumnUsage& usage : disk.status->column_usages) {
    const auto volume = volumes.find(usage.column_id.volume_id);
    if (volume == volumes.end()) {
      total.live_bytes += usage.used_bytes;
      total.unknown_bytes += usage.used_bytes;
      continue;
    }
    const DiskSpace space = compute_replica_space(volume->second, disk.record, usage);
    const uint64_t unwritten_bytes =
        estimate_detached_open_bytes(volume->second, space.live_bytes - space.unknown_bytes);
    total.live_bytes += space.live_bytes - unwritten_bytes;
    total.open_bytes += space.open_bytes + unwritten_bytes;
    total.pending_bytes += space.pending_bytes;
    total.unknown_bytes += space.unknown_bytes;
  }
  DiskSpace space =
      compute_disk_space(*disk.status, disk.status->used_bytes - total.get_occupied_bytes());
  space.live_bytes = total.live_bytes;
  space.open_bytes = total.open_bytes;
  space.pending_bytes = total.pending_bytes;
  space.unknown_bytes = total.unknown_bytes;
  return space;
}

void add_replica_sizes(VolumeAccounts& volumes, const DiskReport& disk) {
  for (const ColumnUsage& usage : disk.status->column_usages) {
    if (const auto entry = volumes.find(usage.column_id.volume_id); entry != volumes.end()) {
      VolumeAccount& volume = entry->second;
      const DiskSpace space = compute_replica_space(volume, disk.record, usage);
      volume.replica_count += space.pending_bytes == 0 ? 1 : 0;
      volume.occupied_bytes += space.get_occupied_bytes();
    }
  }
}

}  // namespace

void compute_disk_spaces(ClusterHealth& cluster) {
  VolumeAccounts volumes;
  DiskGarbage garbage;
  for (const VolumeReport& volume : cluster.volumes) {
    VolumeSpace space =
        compute_volume_space(volume.record, volume.status ? &*volume.status : nullptr);
    add_disk_garbage(volume.record, space, garbage);
    volumes[volume.record.id] = {&volume, std::move(space)};
  }
  for (const DiskReport& disk : cluster.disks) {
    if (disk.status) {
      add_replica_sizes(volumes, disk);
    }
  }
  for (DiskReport& disk : cluster.disks) {
    if (!disk.status) {
      disk.space = {};
    } else if (disk.status->column_usages.empty()) {  // As from a server of an earlier release.
      disk.space = compute_disk_space(*disk.status, garbage[disk.record.id]);
      disk.space.unknown_bytes = disk.space.live_bytes;
    } else {
      disk.space = sum_replica_spaces(volumes, disk);
    }
  }
}

}  // namespace firn
