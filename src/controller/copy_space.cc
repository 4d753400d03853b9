#include "controller/copy_space.h"

#include <algorithm>

namespace firn {
namespace {

// A member may exceed its limit by this fraction of the usable bytes, so that the variation of the
// sizes ends no copy.
constexpr double kMemberFillTolerance = 0.03;
// The space that a disk reports and the sum of its columns' sizes are from different times.
constexpr double kMeasuredFillTolerance = 0.01;
// The reserve is at most a third of the usable bytes, unless a file system limits them.
constexpr double kActiveFillMax = 4.0 / 3;

}  // namespace

CopySpace::CopySpace(std::span<const VolumeRecord* const> volumes, const SpaceAccounts& accounts,
                     DiskSpaceFunction get_disk_space)
    : accounts_(accounts), get_disk_space_(std::move(get_disk_space)) {
  absl::flat_hash_map<DiskId, uint64_t> active_bytes;
  for (const VolumeRecord* volume : volumes) {
    for (uint32_t index = 0; index < volume->columns.size(); ++index) {
      const ColumnId column_id{volume->id, index};
      const uint64_t column_bytes = accounts_.get_column_bytes(column_id);
      for (const ColumnMember& member : volume->columns[index].members) {
        column_counts_[member.disk_id] += member.state == MemberState::Joining ? 0 : 1;
        if (member.state == MemberState::Active) {
          live_bytes_[member.disk_id] += column_bytes;
          active_bytes[member.disk_id] += column_bytes;
        }
      }
      add_joining_members(column_id, volume->columns[index]);
    }
  }
  for (const auto& [disk_id, bytes] : active_bytes) {
    if (const uint64_t usable_bytes = get_disk_space_(disk_id).value_or(DiskSpace()).usable_bytes) {
      active_fills_[disk_id] = static_cast<double>(bytes) / static_cast<double>(usable_bytes);
    }
  }
  for (const VolumeRecord* volume : volumes) {
    for (const ColumnMembership& membership : volume->columns) {
      for (const ColumnMember& member : membership.members) {
        if (member.state == MemberState::Active) {
          double& fill = partner_fills_.try_emplace(member.disk_id, kActiveFillMax).first->second;
          fill = std::min(fill, get_partner_fill(membership, member.disk_id));
        }
      }
    }
  }
}

void CopySpace::add_joining_members(ColumnId column_id, const ColumnMembership& membership) {
  for (const ColumnMember& member : membership.members) {
    if (member.state == MemberState::Joining &&
        joining_members_.emplace(column_id, member.disk_id).second) {
      live_bytes_[member.disk_id] += accounts_.get_column_bytes(column_id);
      ++column_counts_[member.disk_id];
    }
  }
}

uint64_t CopySpace::get_live_bytes(DiskId disk_id) const {
  const auto entry = live_bytes_.find(disk_id);
  return entry == live_bytes_.end() ? 0 : entry->second;
}

double CopySpace::get_partner_fill(const ColumnMembership& membership, DiskId disk_id) const {
  double fill_max = 0;
  for (const ColumnMember& member : membership.members) {
    const auto entry = active_fills_.find(member.disk_id);
    if (member.state == MemberState::Active && member.disk_id != disk_id &&
        entry != active_fills_.end()) {
      fill_max = std::max(fill_max, entry->second);
    }
  }
  return std::min(fill_max, kActiveFillMax);
}

bool CopySpace::has_free_column(DiskId disk_id) const {
  const DiskSpace space = get_disk_space_(disk_id).value_or(DiskSpace());
  const auto entry = column_counts_.find(disk_id);
  return space.count_free_columns() > 0 &&
         (entry == column_counts_.end() || entry->second < space.column_count_max);
}

bool CopySpace::needs_reserve(const ColumnMembership& membership, DiskId disk_id) const {
  return get_partner_fill(membership, disk_id) > kLiveFillMax &&
         get_live_bytes(disk_id) >
             get_disk_space_(disk_id).value_or(DiskSpace()).get_live_bytes_max();
}

bool CopySpace::can_hold_column(ColumnId column_id, const ColumnMembership& membership,
                                DiskId disk_id, bool is_replacement) const {
  const std::optional<DiskSpace> space = get_disk_space_(disk_id);
  if (!space) {
    return true;
  }
  const auto usable_bytes = static_cast<double>(space->usable_bytes);
  const uint64_t column_bytes = accounts_.get_column_bytes(column_id);
  const uint64_t live_bytes = get_live_bytes(disk_id) +
                              (joining_members_.contains({column_id, disk_id}) ? 0 : column_bytes);
  // On a full cluster, the copy may take only space that no column of the disk could use. With a
  // tolerance, copies to each other's partners would fill all disks in steps.
  const auto partner_fill = partner_fills_.find(disk_id);
  const double fill_max = std::max(
      kLiveFillMax,
      std::min(get_partner_fill(membership, disk_id),
               partner_fill == partner_fills_.end() ? kActiveFillMax : partner_fill->second));
  if (membership.find_member(disk_id) == nullptr) {
    // The disk may also hold replicas that no write set includes.
    return has_free_column(disk_id) && static_cast<double>(live_bytes) / usable_bytes <= fill_max &&
           static_cast<double>(space->get_occupied_bytes() + column_bytes) / usable_bytes <=
               fill_max + (fill_max > kLiveFillMax ? kMeasuredFillTolerance : 0);
  }
  // One that returns may also become as full as it was. The used bytes of a replacement grow with
  // its copy, so they are no limit.
  const double bytes_max = std::max(fill_max * usable_bytes,
                                    is_replacement ? 0 : static_cast<double>(space->used_bytes));
  return static_cast<double>(live_bytes) <= bytes_max + (kMemberFillTolerance * usable_bytes);
}

}  // namespace firn
