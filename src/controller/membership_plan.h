// The controller's rules for changing the members of one column, as a pure function.
//
// Invariants of every change:
// - A member becomes active only through a copy at the current version.
// - An active member is demoted only while two other active members are healthy.
// - A lost member is removed, unless no other active member would remain.
// - The write set keeps at least two members.
// - A replaced member stays in the record, and so keeps its data, until three others are active.
//   The exception is a replacement that was never active and ran out of space
//   (docs/internals/repair.md).
// - A joining member beside three active ones is a move. It may share a failure domain with one of
//   them, and its promotion removes one of them, so no change makes active members share a domain.
// - A column with a survivor gets one joining member outside the survivor's domain, at once. The
//   other active members stay until its promotion, so the column never rests on one disk.
// - Once that copy is made and has a witness, two changes prepare its promotion. The third active
//   member becomes absent, or it would be a quorum with the witness in an older etcd. Each change
//   skips kWitnessVersionMargin, so that the witness rejects a writer from a lost history of etcd.
//   That history may have one skip that the witness has not seen.
// - If active members do share a domain, because a disk or a rack label has changed, a move removes
// one of those.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace firn {

// Bounds the absent members that failed replacements leave behind.
inline constexpr size_t kMemberCountMax = 6;

inline constexpr uint32_t kWitnessVersionMargin = 1024;
inline constexpr uint32_t kWitnessSkipCount = 2;

// In order of severity.
enum class DiskCondition : uint8_t {
  Healthy,       // Its latest probe succeeded.
  Unknown,       // No recent answer, but no evidence that justifies an action.
  Missing,       // Within its grace period.
  Replaceable,   // Failed, or missing beyond its grace period.
  DeclaredLost,  // DiskState::Lost.
};

struct MemberObservation {
  DiskCondition condition = DiskCondition::Unknown;
  bool lacks_column = false;    // It answered ErrorCode::UnknownColumn.
  bool may_rejoin = false;      // An absent member has shown that it completes disk writes.
  bool copied = false;          // CopyColumn succeeded at the current version.
  bool is_catching_up = false;  // It has not finished the comparison after a restart.
  bool is_stalled = false;      // That comparison has exceeded its time at the current version.
  bool is_failing = false;      // It is joining and healthy, but its copy fails persistently.
  bool is_in_maintenance = false;
  bool is_proven = false;  // As a survivor, it may be the only source of a copy at this version.
  // The survivor has all that this member has stored, and the promotion is not prepared yet.
  bool is_preparing_witness = false;
  double removal_priority = 0;  // Among working members, a move removes the one with the highest.

  bool is_copy_source() const { return condition == DiskCondition::Healthy && !lacks_column; }
};

struct PlanEnvironment {
  std::function<MemberObservation(DiskId)> observe_member;
  std::function<bool(DiskId, DiskId)> is_same_domain;
  // Returns a disk that is no member and shares no failure domain with the given partners.
  std::function<std::optional<DiskId>(const ColumnMembership&, const std::vector<DiskId>&)>
      choose_replacement;
  // Likewise, and avoids the servers of the healthy members that are not active.
  std::function<std::optional<DiskId>(const ColumnMembership&, const std::vector<DiskId>&)>
      choose_alternative;
};

// A copy lists two active members, or the only one.
bool has_enough_sources(size_t source_count, size_t active_count);

// Returns the column's survivor: its only active member that works, while all others are down.
std::optional<DiskId> find_survivor(const ColumnMembership& membership,
                                    const std::function<MemberObservation(DiskId)>& observe_member);

// Returns the next membership, or `current` if there is nothing to change.
ColumnMembership plan_membership(const ColumnMembership& current,
                                 const PlanEnvironment& environment);

}  // namespace firn
