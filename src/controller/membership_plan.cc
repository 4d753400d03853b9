#include "controller/membership_plan.h"

#include <algorithm>
#include <tuple>

#include "controller/copysets.h"

namespace firn {
namespace {

constexpr size_t kWriteSetSizeMin = 2;
// The higher versions remain for other changes, and for rebuilds of the metadata.
constexpr uint32_t kSkippingVersionMax = UINT32_MAX / 2;

class MembershipPlanner {
 public:
  MembershipPlanner(const ColumnMembership& current, const PlanEnvironment& environment)
      : current_(current), next_(current), environment_(environment) {}

  ColumnMembership compute_plan() {
    promote_copied_members();
    if (count_members(MemberState::Active, &MembershipPlanner::is_retained) == 0) {
      return current_;  // Only lost disks hold the data; the record keeps naming them.
    }
    demote_members();
    abort_conflicting_moves();
    const size_t source_count = count_members(MemberState::Active, &MembershipPlanner::is_source);
    if (has_enough_sources(source_count, next_.count_members(MemberState::Active))) {
      rejoin_absent_members();
      add_replacements();
      replace_failing_member();
    } else if (const std::optional<DiskId> survivor_id = find_proven_survivor()) {
      add_survivor_partner(*survivor_id);
      replace_failing_member();
      prepare_promotion(*survivor_id);
    }
    restore_write_set();
    remove_absent_members();
    if (next_.members != current_.members) {
      ++next_.version;
    }
    return next_;
  }

 private:
  DiskCondition get_condition(const ColumnMember& member) const {
    return environment_.observe_member(member.disk_id).condition;
  }
  bool is_retained(const ColumnMember& member) const {
    return get_condition(member) != DiskCondition::DeclaredLost;
  }
  bool is_source(const ColumnMember& member) const {
    return environment_.observe_member(member.disk_id).is_copy_source();
  }

  bool is_preparing_witness(const ColumnMember& member) const {
    return environment_.observe_member(member.disk_id).is_preparing_witness;
  }

  bool is_complete_source(const ColumnMember& member) const {
    return is_source(member) && !environment_.observe_member(member.disk_id).is_catching_up;
  }

  size_t count_members(MemberState state,
                       bool (MembershipPlanner::*predicate)(const ColumnMember&) const) const {
    return std::ranges::count_if(next_.members, [&](const ColumnMember& member) {
      return member.state == state && (this->*predicate)(member);
    });
  }

  std::vector<DiskId> get_write_set() const {
    std::vector<DiskId> disk_ids;
    for (const ColumnMember& member : next_.members) {
      if (member.is_in_write_set()) {
        disk_ids.push_back(member.disk_id);
      }
    }
    return disk_ids;
  }

  bool has_room(const std::vector<DiskId>& partner_ids, const ColumnMember& member) const {
    return partner_ids.size() < kReplicaCount &&
           std::ranges::none_of(
               partner_ids,
               [&](DiskId partner_id) {
                 return environment_.is_same_domain(partner_id, member.disk_id);
               });
  }

  bool was_in_state(const ColumnMember& member, MemberState state) const {
    const ColumnMember* previous = current_.find_member(member.disk_id);
    return previous != nullptr && previous->state == state;
  }

  bool is_active_in_domain(const ColumnMember& member, const ColumnMember& joining) const {
    return member.state == MemberState::Active &&
           environment_.is_same_domain(member.disk_id, joining.disk_id);
  }

  bool has_domain_conflict(const ColumnMember& member) const {
    return std::ranges::any_of(next_.members, [&](const ColumnMember& other) {
      return other.disk_id != member.disk_id && is_active_in_domain(other, member);
    });
  }

  bool lacks_sources() const {
    return !has_enough_sources(count_members(MemberState::Active, &MembershipPlanner::is_source),
                               next_.count_members(MemberState::Active));
  }

  // Its promotion removes one active member if there are three, and none otherwise. A column that
  // lacks sources takes its second copy in the domain of any member that is no source.
  bool would_share_domain(const ColumnMember& joining) const {
    const bool ignores_non_sources = lacks_sources();
    const bool is_move = next_.count_members(MemberState::Active) >= kReplicaCount;
    return std::ranges::count_if(next_.members, [&](const ColumnMember& member) {
             return is_active_in_domain(member, joining) &&
                    (!ignores_non_sources || is_source(member));
           }) > (is_move ? 1 : 0);
  }

  bool replaces_member(const ColumnMember& joining) const {
    return next_.count_members(MemberState::Active) >= kReplicaCount ||
           has_domain_conflict(joining);
  }

  ColumnMember& select_moved_member(const ColumnMember& joining) {
    return *std::ranges::max_element(next_.members, {}, [&](const auto& member) {
      const MemberObservation observation = environment_.observe_member(member.disk_id);
      const DiskCondition condition =
          observation.is_in_maintenance && observation.condition == DiskCondition::Missing
              ? DiskCondition::Unknown
              : std::max(observation.condition, DiskCondition::Unknown);
      return std::tuple(member.state == MemberState::Active, is_active_in_domain(member, joining),
                        condition, observation.lacks_column, has_domain_conflict(member),
                        observation.removal_priority);
    });
  }

  // Makes room for `joining` among the active members. Fails if no other would work then.
  bool remove_moved_member(const ColumnMember& joining) {
    ColumnMember& moved = select_moved_member(joining);
    moved.state = MemberState::Absent;
    if (count_members(MemberState::Active, &MembershipPlanner::is_source) == 0) {
      moved.state = MemberState::Active;
    }
    return moved.state == MemberState::Absent;
  }

  void promote_copied_members() {
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Joining &&
          environment_.observe_member(member.disk_id).copied && is_source(member) &&
          !would_share_domain(member) &&
          (!replaces_member(member) || remove_moved_member(member))) {
        member.state = MemberState::Active;
      }
    }
  }

  // A column that has lost a member, or has two in the target's domain, needs a copy in another.
  void abort_conflicting_moves() {
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Joining && would_share_domain(member)) {
        member.state = MemberState::Absent;
      }
    }
  }

  void demote_members() {
    const bool has_two_sources =
        count_members(MemberState::Active, &MembershipPlanner::is_source) >= kWriteSetSizeMin;
    const bool has_two_complete_sources =
        count_members(MemberState::Active, &MembershipPlanner::is_complete_source) >=
        kWriteSetSizeMin;
    for (ColumnMember& member : next_.members) {
      const MemberObservation observation = environment_.observe_member(member.disk_id);
      const bool is_joining = member.state == MemberState::Joining;
      const bool is_demotable = member.state == MemberState::Active && has_two_sources;
      if (observation.condition == DiskCondition::DeclaredLost ||
          (observation.condition == DiskCondition::Replaceable &&
           (is_joining || (is_demotable && has_two_complete_sources))) ||
          (observation.condition == DiskCondition::Missing && is_joining)) {
        member.state = MemberState::Absent;
      } else if (is_demotable && (observation.lacks_column ||
                                  (observation.is_stalled && has_two_complete_sources))) {
        member.state = MemberState::Joining;
      }
    }
  }

  void rejoin_absent_members() {
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Absent && get_condition(member) == DiskCondition::Healthy &&
          environment_.observe_member(member.disk_id).may_rejoin &&
          has_room(get_write_set(), member)) {
        member.state = MemberState::Joining;
      }
    }
  }

  // An absent member is awaited for its grace period, unless it failed while joining or the column
  // has only one copy.
  bool is_awaited(const ColumnMember& member) const {
    const DiskCondition condition = get_condition(member);
    if (condition == DiskCondition::Missing) {
      return next_.count_members(MemberState::Active) > 1 &&
             !was_in_state(member, MemberState::Joining);
    }
    return condition == DiskCondition::Healthy || condition == DiskCondition::Unknown;
  }

  void add_replacements() {
    std::vector<DiskId> partner_ids = get_write_set();
    for (const ColumnMember& member : next_.members) {
      if (member.state == MemberState::Absent && is_awaited(member) &&
          has_room(partner_ids, member)) {
        partner_ids.push_back(member.disk_id);
      }
    }
    while (partner_ids.size() < kReplicaCount) {
      const std::optional<DiskId> disk_id = environment_.choose_replacement(next_, partner_ids);
      if (!disk_id) {
        return;
      }
      partner_ids.push_back(*disk_id);
      next_.members.push_back({*disk_id, MemberState::Joining});
    }
  }

  std::optional<DiskId> find_proven_survivor() const {
    const std::optional<DiskId> disk_id = find_survivor(next_, environment_.observe_member);
    return disk_id && environment_.observe_member(*disk_id).is_proven ? disk_id : std::nullopt;
  }

  // Prefers an absent member, which has most of the data, and then a domain that leaves room for
  // the member that is most likely to return.
  void add_survivor_partner(DiskId survivor_id) {
    const auto is_in_other_domain = [&](const ColumnMember& member) {
      return !environment_.is_same_domain(member.disk_id, survivor_id);
    };
    for (ColumnMember& member : next_.members) {
      // The promotion of this move would replace the survivor.
      if (member.state == MemberState::Joining && !is_in_other_domain(member)) {
        member.state = MemberState::Absent;
      }
    }
    if (next_.count_members(MemberState::Joining) > 0) {
      return;
    }
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Absent && get_condition(member) == DiskCondition::Healthy &&
          is_in_other_domain(member)) {
        member.state = MemberState::Joining;
        return;
      }
    }
    const ColumnMember& awaited =
        *std::ranges::min_element(next_.members, {}, [&](const auto& member) {
          return std::tuple(member.disk_id == survivor_id || member.state != MemberState::Active,
                            get_condition(member),
                            !environment_.observe_member(member.disk_id).is_in_maintenance);
        });
    std::optional<DiskId> disk_id =
        environment_.choose_replacement(next_, {survivor_id, awaited.disk_id});
    if (!disk_id) {
      disk_id = environment_.choose_replacement(next_, {survivor_id});
    }
    if (disk_id) {
      next_.members.push_back({*disk_id, MemberState::Joining});
    }
  }

  // Leaves the survivor and its witness as the only active members.
  void prepare_promotion(DiskId survivor_id) {
    if (next_.members != current_.members || next_.version > kSkippingVersionMax ||
        count_members(MemberState::Active, &MembershipPlanner::is_preparing_witness) == 0) {
      return;
    }
    next_.version += kWitnessVersionMargin;
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Active && member.disk_id != survivor_id &&
          !is_preparing_witness(member)) {
        member.state = MemberState::Absent;
      }
    }
  }

  // A target may answer the controller but not reach a source or the metadata store. It is retried
  // if no other disk can take its place. kMemberCountMax bounds the attempts if a source is at
  // fault.
  void replace_failing_member() {
    const auto joining =
        std::ranges::find(next_.members, MemberState::Joining, &ColumnMember::state);
    const std::optional<DiskId> survivor_id = find_proven_survivor();
    if (next_.members != current_.members || next_.count_members(MemberState::Joining) != 1 ||
        next_.members.size() >= kMemberCountMax ||
        !environment_.observe_member(joining->disk_id).is_failing ||
        (!survivor_id &&
         count_members(MemberState::Active, &MembershipPlanner::is_complete_source) <
             kWriteSetSizeMin)) {
      return;
    }
    std::vector<DiskId> partner_ids = get_write_set();
    std::erase(partner_ids, joining->disk_id);
    if (survivor_id) {
      partner_ids.assign(1, *survivor_id);
    } else if (partner_ids.size() >= kReplicaCount) {
      std::erase(partner_ids, select_moved_member(*joining).disk_id);
    }
    if (const std::optional<DiskId> disk_id = environment_.choose_alternative(next_, partner_ids)) {
      joining->state = MemberState::Absent;
      next_.members.push_back({*disk_id, MemberState::Joining});
    }
  }

  // Without a replacement, a dead disk stays as a joining member: the column then takes no writes,
  // instead of storing them on one disk.
  void restore_write_set() {
    for (ColumnMember& member : next_.members) {
      if (member.state == MemberState::Absent && !was_in_state(member, MemberState::Absent) &&
          get_write_set().size() < kWriteSetSizeMin) {
        member.state = MemberState::Joining;
      }
    }
  }

  void remove_absent_members() {
    const bool is_complete = next_.count_members(MemberState::Active) >= kReplicaCount;
    // From the end, because the latest members hold the least data.
    for (size_t index = next_.members.size(); index-- > 0;) {
      const ColumnMember& member = next_.members[index];
      if (member.state == MemberState::Absent &&
          (is_complete || !is_retained(member) || next_.members.size() > kMemberCountMax)) {
        next_.members.erase(next_.members.begin() + static_cast<ptrdiff_t>(index));
      }
    }
  }

  const ColumnMembership& current_;
  ColumnMembership next_;
  const PlanEnvironment& environment_;
};

}  // namespace

bool has_enough_sources(size_t source_count, size_t active_count) {
  return source_count >= std::clamp<size_t>(active_count, 1, 2);
}

std::optional<DiskId> find_survivor(
    const ColumnMembership& membership,
    const std::function<MemberObservation(DiskId)>& observe_member) {
  std::optional<DiskId> survivor_id;
  for (const ColumnMember& member : membership.members) {
    if (member.state != MemberState::Active) {
      continue;
    }
    const MemberObservation observation = observe_member(member.disk_id);
    if (observation.condition == DiskCondition::Unknown ||
        (observation.is_copy_source() && std::exchange(survivor_id, member.disk_id))) {
      return std::nullopt;
    }
  }
  return membership.count_members(MemberState::Active) > 1 ? survivor_id : std::nullopt;
}

ColumnMembership plan_membership(const ColumnMembership& current,
                                 const PlanEnvironment& environment) {
  return MembershipPlanner(current, environment).compute_plan();
}

}  // namespace firn
