#include "controller/column_counter.h"

namespace firn {

std::set<DiskId> find_overcommitted_disks(const std::vector<ColumnMembership>& columns,
                                          const std::function<size_t(DiskId)>& count_free_columns) {
  std::map<DiskId, size_t> column_counts;
  std::set<DiskId> disk_ids;
  for (const ColumnMembership& column : columns) {
    for (const ColumnMember& member : column.members) {
      if (++column_counts[member.disk_id] > count_free_columns(member.disk_id)) {
        disk_ids.insert(member.disk_id);
      }
    }
  }
  return disk_ids;
}

ColumnCounter::ColumnCounter(RecordCache<VolumeRecord>& volumes)
    : subscription_(volumes, [this](const VolumeRecord* previous, const VolumeRecord* current) {
        apply_change(previous, current);
      }) {}

size_t ColumnCounter::get_column_count(DiskId disk_id) const {
  const auto entry = column_counts_.find(disk_id);
  return entry == column_counts_.end() ? 0 : entry->second;
}

void ColumnCounter::add_pending_volume(const VolumeRecord& volume) {
  if (pending_columns_.emplace(volume.id, volume.columns).second) {
    add_columns(volume.columns, 1);
  }
}

void ColumnCounter::remove_pending_volume(VolumeId volume_id) {
  if (const auto pending = pending_columns_.extract(volume_id)) {
    add_columns(pending.mapped(), -1);
  }
}

void ColumnCounter::add_columns(const std::vector<ColumnMembership>& columns, int64_t increment) {
  for (const ColumnMembership& column : columns) {
    for (const ColumnMember& member : column.members) {
      column_counts_[member.disk_id] += increment;
    }
  }
}

void ColumnCounter::apply_change(const VolumeRecord* previous, const VolumeRecord* current) {
  if (previous != nullptr) {
    add_columns(previous->columns, -1);
  }
  if (current != nullptr) {
    add_columns(current->columns, 1);
    remove_pending_volume(current->id);
  }
}

}  // namespace firn
