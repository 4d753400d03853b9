#include "controller/repair_planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace firn {
namespace {

// Removal priorities. That of any other member is its fill, from 0 to 1.
constexpr double kMaintenancePriority = -1;
constexpr double kDrainingPriority = 2;
constexpr double kMoveSourcePriority = 3;
// A target is replaced after this many failures, if they span `retry_delay_max`.
constexpr uint32_t kTargetFailureCountMin = 3;

}  // namespace

std::vector<ColumnId> RepairPlanner::record_catch_ups(DiskId disk_id,
                                                      const std::vector<ColumnSummary>& columns) {
  const TimePoint now = context_.runtime.get_time();
  const std::map<ColumnId, CatchUp> previous = std::move(catch_ups_[disk_id]);
  catch_ups_.erase(disk_id);
  std::vector<ColumnId> stalled_ids;
  for (const ColumnSummary& column : columns) {
    if (!column.catching_up) {
      continue;
    }
    CatchUp& catch_up = catch_ups_[disk_id][column.column_id];
    catch_up = {column.state.membership.version, now};
    if (const auto entry = previous.find(column.column_id);
        entry != previous.end() && entry->second.version == catch_up.version) {
      catch_up.start_time = entry->second.start_time;
    }
    catch_up.is_stalled = now - catch_up.start_time >= context_.options.retry_delay_max;
    if (catch_up.is_stalled) {
      stalled_ids.push_back(column.column_id);
    }
  }
  return stalled_ids;
}

bool RepairPlanner::is_catching_up(ColumnId column_id, DiskId disk_id) const {
  const auto listed = catch_ups_.find(disk_id);
  return listed != catch_ups_.end() && listed->second.contains(column_id);
}

CopySpace& RepairPlanner::get_copy_space() const {
  if (copy_space_) {
    return *copy_space_;
  }
  std::vector<const VolumeRecord*> volumes;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    volumes.push_back(&volume);
  }
  return copy_space_.emplace(volumes, garbage_.get_accounts(), [this](DiskId disk_id) {
    return monitor_.find_status(disk_id) == nullptr ? std::nullopt
                                                    : std::optional(monitor_.get_space(disk_id));
  });
}

// A second copy matters more than the writes that it may stop.
bool RepairPlanner::has_space_for_copy(ColumnId column_id, const ColumnMembership& membership,
                                       DiskId disk_id) const {
  const ColumnMember* member = membership.find_member(disk_id);
  const auto column = columns_.find(column_id);
  const TrackedReplica* replica =
      column != columns_.end() && column->second.replicas.contains(disk_id)
          ? &column->second.replicas.at(disk_id)
          : nullptr;
  // The disk would refuse to create the replica.
  if (member == nullptr
          ? !get_copy_space().has_free_column(disk_id)
          : member->state == MemberState::Absent && replica != nullptr && replica->lacks_column &&
                monitor_.get_space(disk_id).count_free_columns() == 0) {
    return false;
  }
  const auto holds_copy = [this](const ColumnMember& other) {
    return other.state == MemberState::Active &&
           monitor_.get_condition(other.disk_id) < DiskCondition::Missing;
  };
  if ((member != nullptr && member->state == MemberState::Active) ||
      std::ranges::count_if(membership.members, holds_copy) < 2) {
    return true;
  }
  // The mean of an earlier sample may be far below the size of this column.
  if (member == nullptr && !garbage_.has_column_sizes()) {
    garbage_.request_column_sizes();
    return false;
  }
  // Writes may be waiting for the end of a copy that has outgrown its disk.
  if (const DiskStatus* status = monitor_.find_status(disk_id);
      member != nullptr && member->state == MemberState::Joining && status != nullptr &&
      status->space_state == SpaceState::Full) {
    garbage_.request_column_sizes();
  }
  return get_copy_space().can_hold_column(column_id, membership, disk_id,
                                          replica != nullptr && replica->is_replacement);
}

MemberObservation RepairPlanner::observe_member(ColumnId column_id,
                                                const ColumnMembership& membership,
                                                DiskId disk_id) const {
  const uint32_t version = membership.version;
  MemberObservation observation{monitor_.get_condition(disk_id)};
  const DiskRecord* disk = context_.find_disk(disk_id);
  const auto source = move_sources_.find(column_id);
  if (source != move_sources_.end() && source->second == disk_id) {
    observation.removal_priority = kMoveSourcePriority;
  } else if (disk != nullptr && disk->draining) {
    observation.removal_priority = kDrainingPriority;
  } else if (disk != nullptr && disk->in_maintenance) {
    observation.removal_priority = kMaintenancePriority;
  } else if (const DiskStatus* status = monitor_.find_status(disk_id)) {
    observation.removal_priority =
        static_cast<double>(monitor_.get_space(disk_id).get_occupied_bytes()) /
        static_cast<double>(std::max<uint64_t>(status->capacity_bytes, 1));
  }
  observation.is_in_maintenance = disk != nullptr && disk->in_maintenance;
  if (is_catching_up(column_id, disk_id)) {
    const CatchUp& catch_up = catch_ups_.at(disk_id).at(column_id);
    observation.is_catching_up = true;
    observation.is_stalled = catch_up.is_stalled && catch_up.version == version;
  }
  const auto column = columns_.find(column_id);
  if (column == columns_.end() || !column->second.replicas.contains(disk_id)) {
    return observation;
  }
  const TrackedReplica& replica = column->second.replicas.at(disk_id);
  const TimePoint now = context_.runtime.get_time();
  if (observation.condition == DiskCondition::Healthy && replica.copied_version != version &&
      (now < replica.no_space_time || !has_space_for_copy(column_id, membership, disk_id))) {
    observation.condition = DiskCondition::Replaceable;
  }
  observation.lacks_column = replica.lacks_column;
  const auto survivor = survivors_.find_proven_replica(column->second.survivor_proof, membership);
  observation.is_proven = survivor && survivor->disk_id == disk_id;
  observation.is_preparing_witness =
      !column->second.is_promotion_prepared(version) &&
      survivors_.find_witness(column->second.survivor_proof, membership) == disk_id;
  // Installing a version takes a disk sync, which a stalled disk does not complete.
  observation.may_rejoin = replica.installed_version == version && now >= replica.rejoin_time;
  observation.copied = replica.copied_version == version;
  // A move keeps no record of its earlier targets, so it could discard partial copies without end.
  const FailureSeries& failures = replica.failures;
  observation.is_failing =
      failures.count >= kTargetFailureCountMin &&
      failures.last_time - failures.first_time >= context_.options.retry_delay_max &&
      !replica.is_copying &&
      (!replica.has_column || survivor ||
       membership.count_members(MemberState::Active) < kReplicaCount);
  return observation;
}

bool RepairPlanner::is_same_domain(DiskId first_id, DiskId second_id) const {
  if (!domain_topology_ || !domain_topology_->has_disk(first_id) ||
      !domain_topology_->has_disk(second_id)) {
    domain_topology_.emplace(monitor_.list_disks_for_repair());
  }
  return domain_topology_->is_same_domain(first_id, second_id);
}

ColumnPlan RepairPlanner::plan_column(const VolumeRecord& volume, uint32_t column_index,
                                      std::optional<Topology>& topology) const {
  const ColumnMembership& membership = volume.columns[column_index];
  const auto get_topology = [&]() -> Topology& {
    if (!topology) {
      CopysetCounter copysets;
      for (const auto& [name, record] : context_.volumes.get_records()) {
        copysets.add_volume(record);
      }
      topology.emplace(monitor_.build_topology(monitor_.list_disks_for_repair()))
          .set_copyset_count(copysets.get_count());
    }
    return *topology;
  };
  bool has_full_candidate = false;
  const auto choose_disk = [&](const ColumnMembership& next, const std::vector<DiskId>& partner_ids,
                               const std::set<DiskId>& failed_ids) {
    const auto is_accepted = [&](DiskId disk_id) {
      if (context_.shares_server(disk_id, failed_ids)) {
        return false;
      }
      const bool has_space = has_space_for_copy({volume.id, column_index}, next, disk_id);
      has_full_candidate |= !has_space && garbage_.has_column_sizes();
      return has_space;
    };
    return get_topology().assign_replacement(volume, next, partner_ids, is_accepted);
  };
  // A plan asks for each member many times.
  absl::InlinedVector<std::pair<DiskId, MemberObservation>, kMemberCountMax> observations;
  const PlanEnvironment environment{
      [&](DiskId disk_id) {
        for (const auto& [observed_id, observation] : observations) {
          if (observed_id == disk_id) {
            return observation;
          }
        }
        return observations
            .emplace_back(disk_id, observe_member({volume.id, column_index}, membership, disk_id))
            .second;
      },
      [&](DiskId first_id, DiskId second_id) { return is_same_domain(first_id, second_id); },
      [&](const ColumnMembership& next, const std::vector<DiskId>& partner_ids) {
        return choose_disk(next, partner_ids, {});
      },
      [&](const ColumnMembership& next, const std::vector<DiskId>& partner_ids) {
        std::set<DiskId> failed_ids;
        for (const ColumnMember& member : next.members) {
          if (member.state != MemberState::Active &&
              monitor_.get_condition(member.disk_id) == DiskCondition::Healthy) {
            failed_ids.insert(member.disk_id);
          }
        }
        // A move removes its earlier targets from the membership. They are retried last.
        if (const auto column = columns_.find({volume.id, column_index});
            column != columns_.end() && !column->second.abandoned_target_ids.empty()) {
          std::set<DiskId> avoided_ids = column->second.abandoned_target_ids;
          avoided_ids.insert(failed_ids.begin(), failed_ids.end());
          if (const std::optional<DiskId> disk_id = choose_disk(next, partner_ids, avoided_ids)) {
            return disk_id;
          }
        }
        return choose_disk(next, partner_ids, failed_ids);
      }};
  ColumnMembership next = plan_membership(membership, environment);
  // A healthy disk is replaceable only for lack of space.
  const auto is_full_member = [&](const ColumnMember& member) {
    return monitor_.get_condition(member.disk_id) == DiskCondition::Healthy &&
           environment.observe_member(member.disk_id).condition == DiskCondition::Replaceable;
  };
  const bool lacks_space =
      next.members.size() - next.count_members(MemberState::Absent) < kReplicaCount &&
      (has_full_candidate || std::ranges::any_of(next.members, is_full_member));
  return {std::move(next), lacks_space};
}

void RepairPlanner::reset_caches() {
  domain_topology_.reset();
  reset_copy_space();
}

void RepairPlanner::record_joining_members(ColumnId column_id, const ColumnMembership& membership) {
  if (copy_space_) {
    copy_space_->add_joining_members(column_id, membership);
  }
}

}  // namespace firn
