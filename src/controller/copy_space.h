// Decides whether a disk can hold a copy of a column beside its other columns. A copy that does not
// fit would fill the disk, and so stop the writes of every column on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <set>

#include "controller/space_accounts.h"

namespace firn {

// The occupied bytes that each disk has once all of its joining members are complete. A joining
// member thus reserves the size of its column, under any leader, for as long as it is recorded.
class CopySpace {
 public:
  // Returns nothing for a disk without a status.
  using DiskSpaceFunction = std::function<std::optional<DiskSpace>(DiskId)>;

  // `accounts` must outlive this object.
  CopySpace(std::span<const VolumeRecord* const> volumes, const SpaceAccounts& accounts,
            DiskSpaceFunction get_disk_space);

  // `disk_id` is a joining or absent member of `membership`, or no member. True for a disk without
  // a status. `is_replacement` means that the member has never been active.
  bool can_hold_column(ColumnId column_id, const ColumnMembership& membership, DiskId disk_id,
                       bool is_replacement) const;
  // Whether the disk can create another replica, besides those of its joining members.
  bool has_free_column(DiskId disk_id) const;
  // Whether the joining member `disk_id` and an active one both exceed kLiveFillMax.
  bool needs_reserve(const ColumnMembership& membership, DiskId disk_id) const;
  // Counts the column on those joining members of `membership` that do not have it yet.
  void add_joining_members(ColumnId column_id, const ColumnMembership& membership);

 private:
  uint64_t get_live_bytes(DiskId disk_id) const;
  // Of the fullest active member besides `disk_id`. Omits the copies that it receives, or each copy
  // would justify the others.
  double get_partner_fill(const ColumnMembership& membership, DiskId disk_id) const;

  const SpaceAccounts& accounts_;
  DiskSpaceFunction get_disk_space_;
  absl::flat_hash_map<DiskId, uint64_t> live_bytes_;  // Never iterated.
  absl::flat_hash_map<DiskId, double> active_fills_;  // Without the joining members.
  // The least get_partner_fill() of a disk's columns. Up to it, the disk limits none of them.
  absl::flat_hash_map<DiskId, double> partner_fills_;
  absl::flat_hash_map<DiskId, uint32_t> column_counts_;  // Of the members in any state.
  std::set<std::pair<ColumnId, DiskId>> joining_members_;
};

}  // namespace firn
