#include "volume/columns/full_member_excluder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "volume/columns/absence_check.h"

namespace firn {
namespace {

// Volumes free their garbage within this time, which may make space in the file system.
constexpr Duration kActiveMemberDelay = 10s;
// With less on the other members, the cluster is about to be full, and keeps its three copies.
constexpr float kPartnerFreeFractionMin = 0.1F;
constexpr Duration kRetryInterval = 1s;

bool has_full_file_system(const ColumnSet::Replica& replica) {
  return replica.space_grant.shared_bytes == 0 && replica.space_grant.backing_bytes == 0;
}

std::optional<SilentMembers> find_full_member(const ColumnSet& columns, uint32_t column_index,
                                              Duration wait_time) {
  const std::vector<ColumnSet::Replica>& write_set = columns.get_write_set(column_index);
  const auto full = std::ranges::find_if(write_set, has_full_file_system);
  const auto has_space = [&](const ColumnSet::Replica& replica) {
    return &replica == &*full ||
           (replica.is_operational() && replica.free_fraction >= kPartnerFreeFractionMin);
  };
  if (full == write_set.end() || !std::ranges::all_of(write_set, has_space)) {
    return std::nullopt;
  }
  ColumnMembership membership = columns.get_membership(column_index);
  const SilentMembers member{column_index, membership.version, {full->disk_id}};
  const bool is_due = wait_time >= kActiveMemberDelay ||
                      membership.find_member(full->disk_id)->state != MemberState::Active;
  return is_due && membership.mark_absent(full->disk_id) ? std::optional(member) : std::nullopt;
}

}  // namespace

void FullMemberExcluder::exclude_member(Duration wait_time) {
  if (!tasks_.empty() || !columns_.is_full()) {
    return;
  }
  for (uint32_t step = 0; step < columns_.size(); ++step) {
    const uint32_t index = (next_column_index_ + step) % columns_.size();
    if (std::optional<SilentMembers> member = find_full_member(columns_, index, wait_time)) {
      next_column_index_ = index + 1;
      tasks_.spawn(mark_absent(std::move(*member)));
      return;
    }
  }
}

Task<> FullMemberExcluder::mark_absent(SilentMembers member) {
  std::vector<SilentMembers> members;
  members.push_back(member);
  co_await remove_unsafe_absences(clock_, columns_, members);
  if (!members.empty()) {
    spdlog::warn("volume id {}: the file system under disk {} is full; marking its member absent",
                 format_id(columns_.get_column_id(0).volume_id), format_id(member.disk_ids[0]));
    co_await columns_.mark_absent(std::move(members));
  }
  co_await clock_.sleep_for(kRetryInterval);
}

}  // namespace firn
