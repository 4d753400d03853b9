#include "controller/membership_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"

namespace firn {
namespace {

using enum MemberState;
using enum DiskCondition;
using Members = std::vector<ColumnMember>;

// Disks 1 and 11 share a failure domain. A disk without an observation is healthy.
class MembershipPlanTest : public testing::Test {
 protected:
  static bool is_same_domain(DiskId first, DiskId second) { return first % 10 == second % 10; }

  MemberObservation observe_member(DiskId disk_id) const {
    return observations_.contains(disk_id) ? observations_.at(disk_id) : MemberObservation{Healthy};
  }

  ColumnMembership compute_plan(const ColumnMembership& current) {
    const auto choose_spare = [this](const ColumnMembership& membership,
                                     const std::vector<DiskId>& partner_ids) {
      const auto spare = std::ranges::find_if(spare_ids_, [&](DiskId disk_id) {
        return membership.find_member(disk_id) == nullptr &&
               observe_member(disk_id).condition == Healthy &&
               std::ranges::none_of(partner_ids,
                                    [&](DiskId id) { return is_same_domain(id, disk_id); });
      });
      return spare == spare_ids_.end() ? std::nullopt : std::optional(*spare);
    };
    ColumnMembership next = plan_membership(
        current, {[this](DiskId id) { return observe_member(id); }, is_same_domain, choose_spare});
    EXPECT_EQ(next.version, current.version + (next.members == current.members ? 0 : 1));
    return next;
  }

  Members plan_members(const Members& members) { return compute_plan({1, members}).members; }

  void check_invariants(const ColumnMembership& current, const ColumnMembership& next) const {
    const size_t active_count = next.count_members(Active);
    const size_t write_set_size = active_count + next.count_members(Joining);
    ASSERT_GE(active_count, 1);
    ASSERT_TRUE(write_set_size == 2 || write_set_size == 3);
    ASSERT_LE(next.members.size(), kMemberCountMax);
    for (const ColumnMember& member : next.members) {
      const ColumnMember* previous = current.find_member(member.disk_id);
      if (member.state == Active && (previous == nullptr || previous->state != Active)) {
        ASSERT_TRUE(previous != nullptr && previous->state == Joining &&
                    observe_member(member.disk_id).copied);
      }
      for (const ColumnMember& other : next.members) {
        ASSERT_FALSE(&other != &member && other.is_in_write_set() && member.is_in_write_set() &&
                     is_same_domain(other.disk_id, member.disk_id));
      }
    }
    for (const ColumnMember& previous : current.members) {
      const ColumnMember* member = next.find_member(previous.disk_id);
      if (previous.state == Active && (member == nullptr || member->state != Active) &&
          observe_member(previous.disk_id).condition != DeclaredLost) {
        ASSERT_GE(active_count, 2);
        ASSERT_TRUE(member != nullptr || active_count == 3);
      }
    }
  }

  std::map<DiskId, MemberObservation> observations_;
  std::vector<DiskId> spare_ids_{11, 4, 5};
  const Members all_active_{{1, Active}, {2, Active}, {3, Active}};
};

TEST_F(MembershipPlanTest, MoveRemovesItsSourceInsteadOfAMissingMemberInMaintenance) {
  observations_[1] = {.condition = Healthy, .removal_priority = 3};
  observations_[2] = {.condition = Missing, .is_in_maintenance = true};
  observations_[4] = {.condition = Healthy, .copied = true};
  EXPECT_EQ(plan_members({{1, Active}, {2, Active}, {3, Active}, {4, Joining}}),
            (Members{{2, Active}, {3, Active}, {4, Active}}));
}

TEST_F(MembershipPlanTest, LeavesAMissingMemberAloneDuringItsGracePeriod) {
  observations_[3] = {Missing};
  EXPECT_EQ(plan_members(all_active_), all_active_);
  const Members one_absent{{1, Active}, {2, Active}, {3, Absent}};
  EXPECT_EQ(plan_members(one_absent), one_absent);
}

TEST_F(MembershipPlanTest, KeepsAReplacedMemberUntilThreeOthersAreActive) {
  observations_[3] = {Replaceable};
  const Members joining = plan_members(all_active_);
  EXPECT_EQ(joining, (Members{{1, Active}, {2, Active}, {3, Absent}, {4, Joining}}));
  EXPECT_EQ(plan_members(joining), joining);
  observations_[4] = {.condition = Healthy, .copied = true};
  EXPECT_EQ(plan_members(joining), (Members{{1, Active}, {2, Active}, {4, Active}}));
}

TEST_F(MembershipPlanTest, RejoinsAnAbsentMemberOnlyAfterItCompletesAWrite) {
  const Members one_absent{{1, Active}, {2, Active}, {3, Absent}};
  EXPECT_EQ(plan_members(one_absent), one_absent);
  observations_[3] = {.condition = Healthy, .may_rejoin = true};
  EXPECT_EQ(plan_members(one_absent), (Members{{1, Active}, {2, Active}, {3, Joining}}));
}

TEST_F(MembershipPlanTest, RejoinsAnActiveMemberThatLacksTheColumn) {
  observations_[2] = {.condition = Healthy, .lacks_column = true};
  EXPECT_EQ(plan_members(all_active_), (Members{{1, Active}, {2, Joining}, {3, Active}}));
  observations_[3] = {Unknown};
  EXPECT_EQ(plan_members(all_active_), all_active_);
}

TEST_F(MembershipPlanTest, RejoinsAStalledMemberOnlyBesideTwoThatHaveCaughtUp) {
  observations_[2] = {.condition = Healthy, .is_catching_up = true, .is_stalled = true};
  EXPECT_EQ(plan_members(all_active_), (Members{{1, Active}, {2, Joining}, {3, Active}}));
  observations_[3] = {.condition = Healthy, .is_catching_up = true};
  EXPECT_EQ(plan_members(all_active_), all_active_);
}

TEST_F(MembershipPlanTest, ReplacesAJoiningMemberThatDies) {
  observations_[4] = {Missing};
  EXPECT_EQ(plan_members({{1, Active}, {2, Active}, {4, Joining}}),
            (Members{{1, Active}, {2, Active}, {4, Absent}, {5, Joining}}));
}

TEST_F(MembershipPlanTest, NeedsTheOperatorToLeaveOneActiveMember) {
  const Members two_active{{1, Active}, {2, Active}, {3, Absent}};
  observations_[2] = {Replaceable};
  observations_[3] = {.condition = Healthy, .may_rejoin = true};
  EXPECT_EQ(plan_members(two_active), two_active);
  observations_[2] = {DeclaredLost};
  EXPECT_EQ(plan_members(two_active), (Members{{1, Active}, {3, Joining}, {4, Joining}}));
}

TEST_F(MembershipPlanTest, KeepsTwoDisksInTheWriteSetWithoutReplacements) {
  spare_ids_.clear();
  observations_[2] = observations_[3] = {DeclaredLost};
  const Members blocked = plan_members(all_active_);
  EXPECT_EQ(blocked, (Members{{1, Active}, {2, Joining}}));
  EXPECT_EQ(plan_members(blocked), blocked);
  spare_ids_ = {12};
  EXPECT_EQ(plan_members(blocked), (Members{{1, Active}, {12, Joining}}));
}

TEST_F(MembershipPlanTest, NeverRemovesTheLastActiveMember) {
  observations_[1] = {DeclaredLost};
  const Members one_active{{1, Active}, {2, Joining}};
  EXPECT_EQ(plan_members(one_active), one_active);
}

TEST_F(MembershipPlanTest, KeepsInvariantsAndConvergesAfterRandomFaults) {
  spare_ids_ = {1, 2, 3, 4, 5, 11, 12, 13, 14, 15};
  size_t healed_count = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SeededRandom random(seed);
    observations_.clear();
    ColumnMembership membership{1, all_active_};
    for (int step = 0; step < 60; ++step) {
      const bool has_faults = step < 50;
      for (const DiskId disk_id : spare_ids_) {
        if (observe_member(disk_id).condition == DeclaredLost) {
          continue;
        }
        observations_[disk_id] = {Healthy, false, true, true};
        if (has_faults && random.generate_below(3) == 0) {
          const uint64_t condition = random.generate_below(40) == 0 ? 4 : random.generate_below(4);
          observations_[disk_id] = {static_cast<DiskCondition>(condition),
                                    random.generate_below(3) == 0, random.generate_below(2) == 0,
                                    random.generate_below(2) == 0};
        }
      }
      if (has_faults && random.generate_below(3) == 0) {
        membership.mark_absent(spare_ids_[random.generate_below(spare_ids_.size())]);
      }
      const ColumnMembership next = compute_plan(membership);
      ASSERT_NO_FATAL_FAILURE(check_invariants(membership, next));
      membership = next;
    }
    std::set<DiskId> domains;
    for (const DiskId disk_id : spare_ids_) {
      if (observe_member(disk_id).condition == Healthy) {
        domains.insert(disk_id % 10);
      }
    }
    if (domains.size() >= 3 && std::ranges::any_of(membership.members, [&](const auto& member) {
          return member.state == Active && observe_member(member.disk_id).condition == Healthy;
        })) {
      ASSERT_EQ(membership.count_members(Active), 3);
      ASSERT_EQ(membership.members.size(), 3);
      ++healed_count;
    }
  }
  EXPECT_GT(healed_count, 400);
}

TEST_F(MembershipPlanTest, MoveRemovesAMemberThatSharesADomain) {
  observations_[2] = {.condition = Healthy, .removal_priority = 1};
  observations_[11] = {.condition = Healthy, .removal_priority = 0.5};
  observations_[3] = {.condition = Healthy, .copied = true};
  EXPECT_EQ(plan_members({{1}, {11}, {2}, {3, Joining}}), (Members{{1}, {2}, {3}}));
}

TEST_F(MembershipPlanTest, AbortsAMoveIntoADomainWithTwoActiveMembers) {
  for (const bool is_copied : {false, true}) {
    observations_[21] = {.condition = Healthy, .copied = is_copied};
    EXPECT_EQ(plan_members({{1}, {11}, {2}, {21, Joining}}), (Members{{1}, {11}, {2}}));
  }
  EXPECT_EQ(plan_members({{1}, {2}, {3}, {21, Joining}}), (Members{{2}, {3}, {21}}));
}

}  // namespace
}  // namespace firn
