// Columns of which no complete copy remains.
#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "metadata/records.h"

namespace firn {

// Also true for a column without members, which a rebuild of the metadata can record.
inline bool is_column_lost(const ColumnMembership& column, const std::set<DiskId>& lost_disk_ids) {
  return std::ranges::none_of(column.members, [&](const ColumnMember& member) {
    return member.state == MemberState::Active && !lost_disk_ids.contains(member.disk_id);
  });
}

template <typename DiskRecords>
std::set<DiskId> list_lost_disk_ids(const DiskRecords& disks) {
  std::set<DiskId> disk_ids;
  for (const DiskRecord& disk : disks) {
    if (disk.state == DiskState::Lost) {
      disk_ids.insert(disk.id);
    }
  }
  return disk_ids;
}

inline std::string describe_lost_column(const std::string& volume_name, size_t column_index) {
  return fmt::format(
      "every disk with a complete copy of column {} of volume {} was declared lost; copy what is "
      "readable with `firn volume salvage`",
      column_index, volume_name);
}

}  // namespace firn
