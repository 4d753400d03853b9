#include "controller/move_scheduler.h"

#include <algorithm>

namespace firn {
namespace {

// At most one disk in this many receives a rebalancing move at a time.
constexpr size_t kDisksPerRebalancingMove = 8;
// After an empty plan, the next check of the balance waits this many intervals.
constexpr int kFutilePlanDelayFactor = 10;
constexpr int kProbesPerRateSample = 10;
constexpr int kScansPerDomainCheck = 10;
// Leaves time for a widening, which removes a dependency on a server without a copy.
constexpr Duration kDependencyCheckInterval = 1min;

}  // namespace

MoveScheduler::MoveScheduler(ClusterContext& context, const DiskMonitor& monitor,
                             GarbageMonitor& garbage, RepairScheduler& repair)
    : context_(context), monitor_(monitor), garbage_(garbage), repair_(repair) {
  tasks_.spawn(run_moves());
  tasks_.spawn(run_rate_samples());
}

ControllerProgress MoveScheduler::get_progress() const {
  ControllerProgress progress{static_cast<uint32_t>(queued_moves_.size()),
                              0,
                              copied_bytes_per_second_,
                              {blocked_disk_ids_.begin(), blocked_disk_ids_.end()}};
  for (const Move& move : queued_moves_) {
    progress.queued_bytes += move.used_bytes;
  }
  return progress;
}

Task<> MoveScheduler::run_rate_samples() {
  const Duration interval = kProbesPerRateSample * context_.options.probe_interval;
  std::map<DiskId, uint64_t> counters;
  while (true) {
    co_await context_.runtime.sleep_for(interval);
    uint64_t copied_bytes = 0;
    for (const auto& [key, record] : context_.disks.get_records()) {
      if (const DiskStatus* status = monitor_.find_status(record.id)) {
        uint64_t& counter = counters.try_emplace(record.id, status->copied_bytes).first->second;
        copied_bytes += status->copied_bytes - std::min(counter, status->copied_bytes);
        counter = status->copied_bytes;
      }
    }
    copied_bytes_per_second_ =
        static_cast<uint64_t>(static_cast<double>(copied_bytes) / to_seconds(interval));
  }
}

Task<> MoveScheduler::run_moves() {
  const Duration interval = context_.options.reconcile_interval;
  while (true) {
    co_await context_.runtime.sleep_for(running_moves_.empty() ? interval : interval / 5);
    observe_disks();
    remove_finished_moves();
    // Garbage that is newer than the last sample would count as live data in both checks.
    if (was_imbalanced_ && !is_rebalancing_ && queued_moves_.empty() &&
        context_.runtime.get_time() >= next_check_time_) {
      co_await garbage_.refresh_accounts(/*lists_columns=*/false);
    }
    if (queued_moves_.empty() && is_plan_due()) {
      co_await compute_plan();
      observe_disks();
    }
    start_moves();
  }
}

void MoveScheduler::observe_disks() {
  std::set<DiskId> target_ids;
  std::set<DiskId> draining_ids;
  for (const auto& [key, record] : context_.disks.get_records()) {
    if (monitor_.get_condition(record.id) == DiskCondition::Healthy) {
      (record.draining ? draining_ids : target_ids).insert(record.id);
    }
  }
  std::erase_if(blocked_disk_ids_, [this](DiskId disk_id) {
    const DiskStatus* status = monitor_.find_status(disk_id);
    return status != nullptr && status->column_count == 0;
  });
  if (target_ids != target_ids_ || draining_ids != draining_ids_) {
    if (!std::ranges::includes(known_disk_ids_, target_ids)) {
      known_disk_ids_.insert(target_ids.begin(), target_ids.end());
      hold_end_times_.clear();
    }
    target_ids_ = std::move(target_ids);
    draining_ids_ = std::move(draining_ids);
    queued_moves_.clear();
    blocked_disk_ids_.clear();
    next_plan_time_ = {};
    next_dependency_check_time_ = context_.runtime.get_time() + kDependencyCheckInterval;
    dependent_volumes_.add_all_records();
    next_check_time_ = std::min(next_check_time_,
                                context_.runtime.get_time() + context_.options.rebalance_interval);
  }
}

void MoveScheduler::remove_finished_moves() {
  std::erase_if(running_moves_, [this](const Move& move) {
    if (!move.start.empty()) {
      return false;
    }
    const VolumeRecord* volume = context_.find_column_volume(move.volume_name, move.column_id);
    const ColumnMember* target = nullptr;
    if (volume != nullptr && volume->lifecycle == VolumeLifecycle::Ready && move.version != 0) {
      const ColumnMembership& membership = volume->columns[move.column_id.index];
      target = membership.find_member(move.target_id);
      if (membership.version < move.version ||
          (target != nullptr && target->state == MemberState::Joining)) {
        return false;
      }
    }
    if (target == nullptr || target->state != MemberState::Active) {
      next_plan_time_ = context_.runtime.get_time() + context_.options.retry_delay_max;
    }
    repair_.clear_move_source(move.column_id);
    return true;
  });
}

// An imbalance must be seen twice, so a burst that the cleaner undoes moves nothing.
bool MoveScheduler::is_plan_due() {
  const TimePoint now = context_.runtime.get_time();
  const Duration interval = context_.options.rebalance_interval;
  if (interval != 0s && !is_rebalancing_ && now >= next_check_time_) {
    next_check_time_ = now + interval;
    std::vector<PlacementDisk> disks;
    for (const DiskId disk_id : target_ids_) {
      if (const DiskStatus* status = monitor_.find_status(disk_id)) {
        disks.push_back({.capacity_bytes = status->capacity_bytes,
                         .load_bytes = monitor_.get_space(disk_id).get_occupied_bytes()});
      }
    }
    const bool is_imbalanced = needs_rebalancing(disks);
    is_rebalancing_ = std::exchange(was_imbalanced_, is_imbalanced) && is_imbalanced;
  }
  if (now >= next_dependency_check_time_) {
    next_dependency_check_time_ = now + kDependencyCheckInterval;
    has_server_dependency_ = !find_server_dependencies().empty();
  }
  const auto has_columns = [this](DiskId disk_id) {
    const DiskStatus* status = monitor_.find_status(disk_id);
    return status != nullptr && status->column_count != 0;
  };
  return now >= next_plan_time_ &&
         (std::ranges::any_of(draining_ids_, has_columns) ||
          (is_rebalancing_ && running_moves_.empty() && !has_running_repair()) ||
          has_separable_column() || has_server_dependency_);
}

std::map<VolumeId, std::set<uint32_t>> MoveScheduler::find_server_dependencies() {
  Topology topology(context_.list_disks());
  for (const auto& [key, disk] : context_.disks.get_records()) {
    if (target_ids_.contains(disk.id) && !monitor_.get_space(disk.id).is_full) {
      topology.add_usable_disk(disk, 0);
    }
  }
  std::map<VolumeId, std::set<uint32_t>> dependencies;
  for (const VolumeRecord* volume : dependent_volumes_.take_records()) {
    if (volume->lifecycle != VolumeLifecycle::Ready || volume->columns.size() == 1) {
      continue;
    }
    const std::optional<std::set<uint32_t>> servers = topology.find_avoidable_servers(*volume);
    if (servers && servers->empty()) {
      continue;
    }
    dependent_volumes_.add_record(*volume);
    if (servers) {
      dependencies[volume->id] = *servers;
    }
  }
  return dependencies;
}

// Members come to share a domain when a disk moves to another server, or rack labels change.
bool MoveScheduler::has_separable_column() {
  const TimePoint now = context_.runtime.get_time();
  if (now < next_domain_check_time_) {
    return false;
  }
  next_domain_check_time_ = now + kScansPerDomainCheck * context_.options.reconcile_interval;
  if (std::exchange(have_disks_changed_, false)) {
    unchecked_volumes_.add_all_records();
    dependent_volumes_.add_all_records();
  }
  std::optional<Topology> topology;
  std::vector<DiskId> disk_ids;
  bool is_separable = false;
  for (const VolumeRecord* volume : unchecked_volumes_.take_records()) {
    if (!topology) {
      topology.emplace(context_.list_disks());
    }
    for (const ColumnMembership& membership : volume->columns) {
      disk_ids.clear();
      std::ranges::transform(membership.members, std::back_inserter(disk_ids),
                             &ColumnMember::disk_id);
      if (topology->count_domains(disk_ids) < disk_ids.size()) {
        unchecked_volumes_.add_record(*volume);
        is_separable |= volume->lifecycle == VolumeLifecycle::Ready && is_movable(membership);
      }
    }
  }
  return is_separable;
}

// Moves that an earlier leader started count as repairs, because their sources are unknown.
bool MoveScheduler::has_running_repair() const {
  return repair_.get_joining_count() > running_moves_.size();
}

Task<> MoveScheduler::compute_plan() {
  const ControllerOptions& options = context_.options;
  std::vector<DiskId> disk_ids;
  std::ranges::merge(target_ids_, draining_ids_, std::back_inserter(disk_ids));
  co_await garbage_.refresh_accounts(/*lists_columns=*/true);
  next_plan_time_ = context_.runtime.get_time() + options.retry_delay_max;

  MovePlanInput input{.rebalances =
                          is_rebalancing_ && running_moves_.empty() && !has_running_repair()};
  if (std::exchange(has_server_dependency_, false)) {
    input.server_dependencies = find_server_dependencies();
  }
  std::erase_if(hold_end_times_,
                [this](const auto& entry) { return entry.second <= context_.runtime.get_time(); });
  for (const auto& [member, end_time] : hold_end_times_) {
    input.held_members.insert(input.held_members.end(), member);
  }
  const Topology topology(context_.list_disks());
  for (const DiskId disk_id : disk_ids) {
    const DiskRecord* disk = context_.find_disk(disk_id);
    if (disk != nullptr && draining_ids_.contains(disk_id)) {
      input.draining_ids.insert(disk_id);
    } else if (disk == nullptr || disk->in_maintenance) {
      continue;
    }
    input.disks.push_back(topology.describe_disk(*disk));
    input.live_bytes_limits[disk_id] = monitor_.get_space(disk_id).get_live_bytes_max();
    input.column_count_limits[disk_id] = monitor_.get_space(disk_id).column_count_max;
  }
  std::map<ColumnId, const Move*> running_moves;
  for (const Move& move : running_moves_) {
    running_moves[move.column_id] = &move;
  }
  std::map<VolumeId, const VolumeRecord*> volumes;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    if (volume.lifecycle == VolumeLifecycle::Ready) {
      volumes[volume.id] = &volume;
    }
  }
  for (const auto& [volume_id, volume] : volumes) {
    for (uint32_t index = 0; index < volume->columns.size(); ++index) {
      const ColumnMembership& membership = volume->columns[index];
      const ColumnId column_id{volume_id, index};
      const uint64_t live_bytes = garbage_.get_accounts().get_column_bytes(column_id);
      MovableColumn column{
          column_id, {}, live_bytes, volume->extent_blocks, !is_movable(membership)};
      column.open_bytes = garbage_.get_accounts().get_column_open_bytes(column_id);
      for (size_t member = 0; member < std::min(kReplicaCount, membership.members.size());
           ++member) {
        column.disk_ids.at(member) = membership.members[member].disk_id;
      }
      if (const auto move = running_moves.find(column_id); move != running_moves.end()) {
        std::ranges::replace(column.disk_ids, move->second->source_id, move->second->target_id);
        column.is_pinned = true;
      }
      input.columns.push_back(column);
    }
  }

  MovePlan plan = plan_moves(input);
  blocked_disk_ids_ = std::move(plan.blocked_disk_ids);
  const auto is_in_maintenance = [this](DiskId disk_id) {
    const DiskRecord* disk = context_.find_disk(disk_id);
    return disk != nullptr && disk->in_maintenance && !draining_ids_.contains(disk_id);
  };
  for (const MovableColumn& column : input.columns) {
    if (std::ranges::any_of(column.disk_ids, is_in_maintenance)) {
      std::ranges::copy_if(column.disk_ids,
                           std::inserter(blocked_disk_ids_, blocked_disk_ids_.end()),
                           [this](DiskId disk_id) { return draining_ids_.contains(disk_id); });
    }
  }
  for (const ColumnMove& move : plan.moves) {
    Move& queued = queued_moves_.emplace_back();
    static_cast<ColumnMove&>(queued) = move;
    queued.volume_name = volumes.at(move.column_id.volume_id)->name;
  }
  const TimePoint now = context_.runtime.get_time();
  if (!plan.moves.empty()) {
    constexpr std::array kPurposes{"separate failure domains", "drain disks", "rebalance disks"};
    spdlog::info("planned {} column moves to {}", plan.moves.size(),
                 kPurposes.at(std::to_underlying(plan.moves[0].reason)));
    next_plan_time_ = now + options.retry_delay_min;
  } else if (input.rebalances) {
    is_rebalancing_ = was_imbalanced_ = false;
    next_check_time_ = now + kFutilePlanDelayFactor * options.rebalance_interval;
  }
  if (plan.moves.empty() && !running_moves_.empty()) {
    next_plan_time_ = now + 4 * options.retry_delay_min;  // Their columns may need a second move.
  }
}

bool MoveScheduler::is_movable(const ColumnMembership& membership) const {
  return membership.members.size() == kReplicaCount &&
         std::ranges::all_of(membership.members, [this](const ColumnMember& member) {
           return member.state == MemberState::Active &&
                  monitor_.get_condition(member.disk_id) == DiskCondition::Healthy;
         });
}

// A disk takes part in one rebalancing move at a time, and none starts while repairs run.
void MoveScheduler::start_moves() {
  const ControllerOptions& options = context_.options;
  const bool is_repairing = has_running_repair();
  std::map<DiskId, uint32_t> move_counts;
  for (const Move& move : running_moves_) {
    ++move_counts[move.source_id];
    ++move_counts[move.target_id];
  }
  for (auto next = queued_moves_.begin();
       next != queued_moves_.end() && running_moves_.size() < options.copy_count_max;) {
    const auto move = next++;
    uint32_t& source_count = move_counts[move->source_id];
    uint32_t& target_count = move_counts[move->target_id];
    const bool may_start =
        move->reason != MoveReason::Rebalancing
            ? source_count < options.copies_per_source_max &&
                  target_count < options.copies_per_target_max
            : source_count + target_count == 0 && !is_repairing &&
                  running_moves_.size() <= target_ids_.size() / kDisksPerRebalancingMove;
    if (may_start) {
      ++source_count;
      ++target_count;
      if (move->reason == MoveReason::Rebalancing) {
        hold_end_times_[{move->column_id, move->target_id}] =
            context_.runtime.get_time() + kHoldIntervalCount * options.rebalance_interval;
      }
      running_moves_.splice(running_moves_.end(), queued_moves_, move);
      repair_.set_move_source(move->column_id, move->source_id);
      move->start.spawn(start_move(*move));
    }
  }
}

// The plan may be old, so this checks the move against the current record.
Task<> MoveScheduler::start_move(Move& move) {
  const Semaphore::Permit permit = co_await start_permits_.acquire();
  uint32_t version = 0;
  const std::function<Result<void>(VolumeRecord&)> add_target = [&](VolumeRecord& volume) {
    version = 0;
    const DiskRecord* target = context_.find_disk(move.target_id);
    if (volume.id != move.column_id.volume_id || volume.lifecycle != VolumeLifecycle::Ready ||
        volume.is_outdated || move.column_id.index >= volume.columns.size()) {
      return Result<void>();
    }
    ColumnMembership& membership = volume.columns[move.column_id.index];
    const auto is_conflicting = [&](const ColumnMember& member) {
      return member.disk_id != move.source_id &&
             repair_.is_same_domain(member.disk_id, move.target_id);
    };
    if (target != nullptr && target->accepts_new_columns() && is_movable(membership) &&
        membership.find_member(move.source_id) != nullptr &&
        std::ranges::none_of(membership.members, is_conflicting)) {
      membership.members.push_back({move.target_id, MemberState::Joining});
      ++membership.version;
    }
    version = membership.find_member(move.target_id) == nullptr ? 0 : membership.version;
    return Result<void>();
  };
  const Result<VolumeRecord> volume =
      co_await update_volume(context_.metadata, move.volume_name, add_target);
  if (volume && version != 0) {
    move.version = version;
    spdlog::info("volume {} column {}: moving from disk {} to disk {}", move.volume_name,
                 move.column_id.index, context_.describe_disk(move.source_id),
                 context_.describe_disk(move.target_id));
    repair_.verify_replica(move.column_id, move.target_id);
  }
}

}  // namespace firn
