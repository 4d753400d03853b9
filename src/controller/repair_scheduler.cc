#include "controller/repair_scheduler.h"

#include <algorithm>

#include "controller/partial_copy.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

// Scans that events request are at least `reconcile_interval` divided by this value apart.
constexpr int kScanRateFactor = 20;
// Limits the part of a pass in one scan, so that the thread keeps answering during a large rebuild.
constexpr size_t kColumnsPerScanMax = 1000;
// The caches that cover all volumes last one `reconcile_interval` longer for this many volumes.
constexpr size_t kVolumesPerCacheInterval = 400;
// One cause usually blocks many columns, and each has a message of its own.
constexpr size_t kReportedFailureCountMax = 16;

std::string describe_membership(const ClusterContext& context, const ColumnMembership& membership) {
  std::string text;
  for (const ColumnMember& member : membership.members) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", context.describe_disk(member.disk_id),
                        format_member_state(member.state));
  }
  return text;
}

// Returns whether the cache has the column versions of `volume`, or no longer has the volume.
bool is_cached(const ClusterContext& context, const VolumeRecord& volume) {
  const VolumeRecord* cached = context.find_volume(volume.name, volume.id);
  return cached == nullptr ||
         std::ranges::equal(cached->columns, volume.columns, std::greater_equal{},
                            &ColumnMembership::version, &ColumnMembership::version);
}

}  // namespace

RepairScheduler::RepairScheduler(ClusterContext& context, const DiskMonitor& monitor,
                                 GarbageMonitor& garbage)
    : context_(context),
      monitor_(monitor),
      garbage_(garbage),
      update_permits_(context.options.metadata_concurrency) {
  tasks_.spawn(run_scans());
  tasks_.spawn(forward_column_sizes());
}

void RepairScheduler::verify_replica(ColumnId column_id, DiskId disk_id) {
  columns_[column_id].replicas[disk_id].installed_version = 0;
  request_volume_scan(column_id.volume_id);
}

void RepairScheduler::record_catch_ups(DiskId disk_id, const std::vector<ColumnSummary>& columns) {
  for (const ColumnId column_id : planner_.record_catch_ups(disk_id, columns)) {
    verify_replica(column_id, disk_id);
  }
}

void RepairScheduler::report_blocked_repairs(ControllerProgress& progress) const {
  const ControllerOptions& options = context_.options;
  const TimePoint now = context_.runtime.get_time();
  // A request that has run for long is probably copying blocks.
  const auto keeps_failing = [&](const auto& work) {
    return work.retry_delay >= options.retry_delay_max &&
           now < work.retry_time + options.retry_delay_max;
  };
  std::vector<VolumeId>& waiting_ids = progress.space_waiting_volume_ids;
  size_t failure_count = 0;
  for (const auto& [column_id, column] : columns_) {
    if (column.lacks_space && (waiting_ids.empty() || waiting_ids.back() != column_id.volume_id)) {
      waiting_ids.push_back(column_id.volume_id);
    }
    const auto name = volume_names_.lower_bound({column_id.volume_id, ""});
    if (failure_count == kReportedFailureCountMax || name == volume_names_.end() ||
        name->first != column_id.volume_id) {
      continue;
    }
    ControllerProgress::BlockedOperation blocked{.code = "repair_failing",
                                                 .volume_name = name->second};
    for (const auto& [disk_id, replica] : column.replicas) {
      if (replica.state == MemberState::Joining && keeps_failing(replica)) {
        blocked.message = fmt::format(
            "the copy of column {} to disk {} keeps failing: {}; check the links between the "
            "servers "
            "of these disks, or run `firn disk replace DISK` for a faulty one",
            column_id.index, context_.describe_disk(disk_id), replica.last_error);
      }
      if (replica.state != MemberState::Absent) {
        blocked.disk_ids.push_back(disk_id);
      }
    }
    if (keeps_failing(column.survivor_proof)) {
      blocked.message = fmt::format(
          "the last working member of column {} is not trusted alone: {}; bring another member "
          "back, "
          "or run `firn disk declare-lost ID --yes` for each that is gone for good",
          column_id.index, column.survivor_proof.last_error);
    }
    if (!blocked.message.empty()) {
      progress.blocked_operations.push_back(std::move(blocked));
      ++failure_count;
    }
  }
}

void RepairScheduler::request_scan() {
  scan_requested_ = true;
  scan_condition_.notify_all();
}

void RepairScheduler::request_volume_scan(VolumeId volume_id) {
  named_volume_ids_.insert(volume_id);
  scan_condition_.notify_all();
}

Task<> RepairScheduler::run_scans() {
  while (true) {
    if (const bool is_due = context_.runtime.get_time() >= full_pass_time_;
        pass_volume_ids_.empty() && (is_due || scan_requested_)) {
      start_pass(is_due);
    }
    std::erase_if(updates_, [](const auto& entry) { return entry.second.empty(); });
    std::set<VolumeId> named_ids = std::exchange(named_volume_ids_, {});
    for (size_t column_count = 0; column_count < kColumnsPerScanMax && !pass_volume_ids_.empty();) {
      const VolumeId volume_id = pass_volume_ids_.extract(pass_volume_ids_.begin()).value();
      named_ids.erase(volume_id);
      column_count += rescan_volume(volume_id, is_full_pass_);
    }
    for (const VolumeId volume_id : named_ids) {
      rescan_volume(volume_id, false);
    }
    start_copies();

    co_await context_.runtime.sleep_for(context_.options.reconcile_interval / kScanRateFactor);
    if (!scan_requested_ && named_volume_ids_.empty() && pass_volume_ids_.empty()) {
      co_await context_.runtime.wait_until(scan_condition_, full_pass_time_);
    }
  }
}

Task<> RepairScheduler::forward_column_sizes() {
  while (true) {
    co_await garbage_.get_column_sizes_condition().wait();
    planner_.reset_copy_space();
    request_scan();
  }
}

// A column that needs work stays in `columns_`. Any other can come to need it only through a change
// of its record, or a disk that goes down or becomes replaceable.
void RepairScheduler::start_pass(bool is_full) {
  scan_requested_ = false;
  is_full_pass_ = is_full;
  for (auto column = columns_.begin(); column != columns_.end();
       column = columns_.upper_bound({column->first.volume_id, UINT32_MAX})) {
    pass_volume_ids_.insert(column->first.volume_id);
  }
  if (!is_full) {
    return;
  }
  const TimePoint now = context_.runtime.get_time();
  const Duration interval = context_.options.reconcile_interval;
  full_pass_time_ = now + interval;
  const auto previous_replaceable_ids =
      std::exchange(replaceable_ids_, monitor_.list_disks_in_condition(DiskCondition::Replaceable));
  const auto previous_down_ids =
      std::exchange(down_ids_, monitor_.list_disks_in_condition(DiskCondition::Missing));
  if (!std::ranges::includes(previous_replaceable_ids, replaceable_ids_) ||
      (down_ids_.size() > 1 && !std::ranges::includes(previous_down_ids, down_ids_))) {
    changed_volumes_.add_all_records();
  }
  for (const VolumeRecord* volume : changed_volumes_.take_records()) {
    pass_volume_ids_.insert(volume->id);
  }
  if (now >= topology_expiry_time_ || previous_replaceable_ids != replaceable_ids_) {
    scan_topology_.reset();
    update_topology_.reset();
    planner_.reset_caches();
    const size_t interval_count = 1 + (volume_names_.size() / kVolumesPerCacheInterval);
    topology_expiry_time_ = now + (interval * static_cast<int64_t>(interval_count));
  }
}

size_t RepairScheduler::rescan_volume(VolumeId volume_id, bool is_full) {
  ++scan_number_;
  copies_.erase(volume_id);
  // During a deletion, the volume has records under two names.
  for (auto entry = volume_names_.lower_bound({volume_id, ""});
       entry != volume_names_.end() && entry->first == volume_id; ++entry) {
    if (const VolumeRecord* volume = context_.find_volume(entry->second, volume_id);
        volume != nullptr && volume->lifecycle == VolumeLifecycle::Ready) {
      scan_volume(*volume, is_full);
    }
  }
  size_t column_count = 1;
  for (auto column = columns_.lower_bound({volume_id, 0});
       column != columns_.end() && column->first.volume_id == volume_id; ++column_count) {
    const bool has_expired = column->second.scan_number != scan_number_ ||
                             column->second.expiry_time < context_.runtime.get_time();
    column = has_expired ? columns_.erase(column) : std::next(column);
  }
  return column_count;
}

void RepairScheduler::scan_volume(const VolumeRecord& volume, bool is_full) {
  const auto is_settled = [this](const ColumnMember& member) {
    return member.state == MemberState::Active &&
           monitor_.get_condition(member.disk_id) < DiskCondition::Replaceable;
  };
  const auto is_down = [this](const ColumnMember& member) {
    return down_ids_.contains(member.disk_id);
  };
  bool needs_update = false;
  auto tracked = columns_.lower_bound({volume.id, 0});
  for (uint32_t index = 0; index < volume.columns.size(); ++index) {
    const ColumnId column_id{volume.id, index};
    const bool is_tracked = tracked != columns_.end() && tracked->first == column_id;
    if (is_tracked) {
      ++tracked;
    } else if (!is_full) {
      continue;
    }
    const ColumnMembership& membership = volume.columns[index];
    const bool is_complete = membership.members.size() >= kReplicaCount &&
                             std::ranges::all_of(membership.members, is_settled) &&
                             std::ranges::count_if(membership.members, is_down) < 2;
    if (is_complete && !is_tracked) {
      continue;
    }
    TrackedColumn& column = columns_[column_id];
    column.scan_number = scan_number_;
    track_members(membership, column);
    const bool has_work = std::ranges::any_of(column.replicas, [&](const auto& entry) {
      return entry.second.installed_version != membership.version || entry.second.lacks_column;
    });
    if (!is_complete || has_work) {
      column.expiry_time = context_.runtime.get_time() + 2 * context_.options.retry_delay_max;
    }
    install_state(volume, index, column);
    prove_survivor(volume, index, column);
    collect_copy(volume, index, column, copies_[volume.id]);
    if (!needs_update && !updates_.contains(volume.id)) {
      const ColumnPlan plan = planner_.plan_column(volume, index, scan_topology_);
      needs_update = plan.membership != membership;
      column.lacks_space = plan.lacks_space;
    }
  }
  if (needs_update) {
    updates_[volume.id].spawn(update_columns(volume.name, volume.id));
  }
}

void RepairScheduler::track_members(const ColumnMembership& membership, TrackedColumn& column) {
  for (const auto& [disk_id, replica] : column.replicas) {
    const ColumnMember* member = membership.find_member(disk_id);
    if (replica.state == MemberState::Joining &&
        (member == nullptr || !member->is_in_write_set())) {
      column.abandoned_target_ids.insert(disk_id);
    }
  }
  if (membership.count_members(MemberState::Joining) == 0) {
    column.abandoned_target_ids.clear();
  }
  std::erase_if(column.replicas,
                [&](const auto& entry) { return membership.find_member(entry.first) == nullptr; });
  for (const ColumnMember& member : membership.members) {
    TrackedReplica& replica = column.replicas[member.disk_id];
    if (member.state == MemberState::Absent && replica.state != MemberState::Absent) {
      replica.rejoin_time = context_.runtime.get_time() + replica.rejoin_delay;
      replica.rejoin_delay = context_.options.increase_retry_delay(replica.rejoin_delay);
    }
    if (std::exchange(replica.state, member.state) != member.state) {
      replica.failures = {};
    }
    replica.is_replacement &= member.state != MemberState::Active;
    const DiskStatus* status = monitor_.find_status(member.disk_id);
    const bool has_restarted =
        status != nullptr &&
        std::exchange(replica.incarnation, status->incarnation) != status->incarnation;
    if (const DiskCondition condition = monitor_.get_condition(member.disk_id);
        condition != DiskCondition::Healthy || has_restarted) {
      // The outage explains earlier failures, and the disk may return with other content.
      replica.rejoin_time = replica.retry_time = {};
      replica.rejoin_delay = replica.retry_delay = {};
      replica.installed_version = replica.copied_version = replica.survivor_copy_version = 0;
      if (member.is_in_write_set()) {
        for (auto& [disk_id, other] : column.replicas) {
          other.failures = {};
        }
      }
      if (condition >= DiskCondition::Missing) {
        replica.request.cancel();
        replica.is_copying = false;
      }
    }
  }
}

bool RepairScheduler::can_send(DiskId disk_id, const TrackedReplica& replica) const {
  return replica.request.empty() && replica.retry_time <= context_.runtime.get_time() &&
         monitor_.get_condition(disk_id) == DiskCondition::Healthy;
}

void RepairScheduler::install_state(const VolumeRecord& volume, uint32_t column_index,
                                    TrackedColumn& column) {
  const uint32_t version = volume.columns[column_index].version;
  // Writers learn the version from the other members, and then need the column on joining ones.
  const bool is_creation_pending = std::ranges::any_of(column.replicas, [&](const auto& entry) {
    const TrackedReplica& replica = entry.second;
    return replica.state == MemberState::Joining && replica.installed_version != version &&
           !replica.is_copying && replica.retry_delay == 0s &&
           monitor_.get_condition(entry.first) == DiskCondition::Healthy;
  });
  for (auto& [disk_id, replica] : column.replicas) {
    if (replica.installed_version != version && can_send(disk_id, replica) &&
        (replica.state == MemberState::Joining || !is_creation_pending)) {
      replica.request.spawn(
          send_state(replica, {.target = make_replica_target(volume, column_index, disk_id),
                               .reserve_bytes = context_.get_reserve_bytes(volume),
                               .volume_name = volume.name}));
    }
  }
}

void RepairScheduler::prove_survivor(const VolumeRecord& volume, uint32_t column_index,
                                     TrackedColumn& column) {
  const ColumnMembership& membership = volume.columns[column_index];
  const std::optional<DiskId> survivor_id = find_survivor(membership, [&](DiskId disk_id) {
    return planner_.observe_member({volume.id, column_index}, membership, disk_id);
  });
  if (!survivor_id) {
    column.survivor_proof.reset();
    return;
  }
  const ReplicaTarget target = make_replica_target(volume, column_index, *survivor_id);
  survivors_.request_proof(column.survivor_proof, target);
  // The column gives up its third member only if a promotion can follow at once.
  if (std::ranges::any_of(column.replicas, [&](const auto& entry) {
        return entry.second.state == MemberState::Joining &&
               entry.second.survivor_copy_version == membership.version;
      })) {
    survivors_.request_witness(column.survivor_proof, target);
  }
}

void RepairScheduler::collect_copy(const VolumeRecord& volume, uint32_t column_index,
                                   TrackedColumn& column, VolumeCopies& copies) {
  const ColumnMembership& membership = volume.columns[column_index];
  CopyCandidate candidate;
  for (const ColumnMember& member : membership.members) {
    if (member.state == MemberState::Active &&
        planner_.observe_member({volume.id, column_index}, membership, member.disk_id)
            .is_copy_source()) {
      candidate.source_ids.push_back(member.disk_id);
    }
  }
  // A promotion changes the version and so voids a second copy: one copy per column at a time.
  candidate.survivor = survivors_.find_proven_replica(column.survivor_proof, membership);
  candidate.permits_promotion =
      !candidate.survivor || (survivors_.find_witness(column.survivor_proof, membership) &&
                              column.is_promotion_prepared(membership.version));
  bool is_blocked =
      !candidate.survivor && !has_enough_sources(candidate.source_ids.size(),
                                                 membership.count_members(MemberState::Active));
  copies.joining_count += static_cast<size_t>(
      !is_blocked && std::ranges::any_of(membership.members, [this](const ColumnMember& member) {
        return member.state == MemberState::Joining &&
               monitor_.get_condition(member.disk_id) == DiskCondition::Healthy;
      }));
  for (const auto& [disk_id, replica] : column.replicas) {
    if (replica.is_copying) {
      copies.running_copies.push_back({{.disk_id = disk_id}, candidate.source_ids});
    }
    if (replica.state == MemberState::Joining) {
      copies.preparing_single_copy_count += static_cast<size_t>(
          !is_blocked && candidate.source_ids.size() == 1 && !replica.is_copying &&
          replica.installed_version != membership.version && replica.retry_delay == 0s &&
          monitor_.get_condition(disk_id) == DiskCondition::Healthy);
      is_blocked |=
          replica.is_copying || replica.copied_version == membership.version ||
          (!candidate.permits_promotion && replica.survivor_copy_version == membership.version);
      if (replica.installed_version == membership.version && can_send(disk_id, replica)) {
        candidate.target = make_replica_target(volume, column_index, disk_id);
      }
    }
  }
  if (!is_blocked && candidate.target.disk_id != 0) {
    copies.candidates.push_back(std::move(candidate));
  }
}

void RepairScheduler::start_copies() {
  const ControllerOptions& options = context_.options;
  absl::flat_hash_map<DiskId, uint32_t> target_counts;
  absl::flat_hash_map<DiskId, uint32_t> source_counts;
  size_t copy_count = 0;
  const auto count_copy = [&](const CopyCandidate& copy) {
    ++copy_count;
    ++target_counts[copy.target.disk_id];
    for (const DiskId source_id : copy.source_ids) {
      ++source_counts[source_id];
    }
  };
  std::vector<const CopyCandidate*> candidates;
  size_t preparing_single_copy_count = 0;
  joining_count_ = 0;
  for (const auto& [volume_id, copies] : copies_) {
    std::ranges::for_each(copies.running_copies, count_copy);
    for (const CopyCandidate& candidate : copies.candidates) {
      candidates.push_back(&candidate);
    }
    preparing_single_copy_count += copies.preparing_single_copy_count;
    joining_count_ += copies.joining_count;
  }
  std::ranges::stable_sort(
      candidates, {}, [](const CopyCandidate* candidate) { return candidate->source_ids.size(); });
  for (const CopyCandidate* candidate : candidates) {
    if (copy_count >= options.copy_count_max) {
      break;
    }
    const ReplicaTarget& target = candidate->target;
    const size_t reserved_count =
        candidate->source_ids.size() > 1 ? preparing_single_copy_count : 0;
    if (copy_count + reserved_count >= options.copy_count_max ||
        target_counts[target.disk_id] >= options.copies_per_target_max ||
        std::ranges::any_of(candidate->source_ids, [&](DiskId source_id) {
          return source_counts[source_id] >= options.copies_per_source_max;
        })) {
      continue;
    }
    count_copy(*candidate);
    // The next scan then lists the copy as running, and no longer as a candidate.
    named_volume_ids_.insert(target.column_id.volume_id);
    TrackedReplica& replica = columns_[target.column_id].replicas[target.disk_id];
    replica.request.spawn(
        send_copy(replica, target, candidate->survivor, candidate->permits_promotion));
  }
}

// Plans all columns again from a current record, and commits the changes together.
Task<> RepairScheduler::update_columns(std::string name, VolumeId volume_id) {
  Runtime& runtime = context_.runtime;
  Semaphore::Permit permit = co_await update_permits_.acquire();
  std::optional<VolumeRecord> previous;
  const std::function<Result<void>(VolumeRecord&)> mutate = [&](VolumeRecord& volume) {
    if (volume.is_outdated) {
      return check_record_current(volume);
    }
    if (volume.id == volume_id && volume.lifecycle == VolumeLifecycle::Ready) {
      if (!previous) {
        previous = volume;
      }
      for (uint32_t index = 0; index < volume.columns.size(); ++index) {
        volume.columns[index] = planner_.plan_column(volume, index, update_topology_).membership;
        planner_.record_joining_members({volume.id, index}, volume.columns[index]);
      }
    }
    return Result<void>();
  };
  const Result<VolumeRecord> volume = co_await update_volume(context_.metadata, name, mutate);
  permit = {};
  if (!volume) {
    spdlog::warn("cannot update the columns of volume {}: {}", name, volume.error().message);
    co_await runtime.sleep_for(context_.options.retry_delay_min);
    co_return;
  }

  const TimePoint deadline = runtime.get_time() + context_.options.request_timeout;
  while (!is_cached(context_, *volume) && runtime.get_time() < deadline) {
    co_await runtime.wait_until(context_.volumes.get_change_condition(), deadline);
  }
  if (previous && volume->id == volume_id) {
    handle_committed_update(*previous, *volume);
  }
  request_volume_scan(volume_id);
}

void RepairScheduler::handle_committed_update(const VolumeRecord& previous,
                                              const VolumeRecord& volume) {
  for (size_t index = 0; index < std::min(previous.columns.size(), volume.columns.size());
       ++index) {
    const ColumnMembership& membership = volume.columns[index];
    if (membership == previous.columns[index]) {
      continue;
    }
    spdlog::info("volume {} column {} version {}: {}", volume.name, index, membership.version,
                 describe_membership(context_, membership));
    for (const ColumnMember& member : previous.columns[index].members) {
      if (membership.find_member(member.disk_id) == nullptr) {
        removed_members_.push_back(member.disk_id);
      }
    }
    const ColumnId column_id{volume.id, static_cast<uint32_t>(index)};
    if (membership.version >= previous.columns[index].version + kWitnessVersionMargin &&
        membership.count_members(MemberState::Active) < kReplicaCount) {
      TrackedColumn& column = columns_[column_id];
      const bool is_consecutive = column.skipped_version == previous.columns[index].version;
      column.skip_count = is_consecutive ? column.skip_count + 1 : 1;
      column.skipped_version = membership.version;
    }
    for (const ColumnMember& member : membership.members) {
      if (previous.columns[index].find_member(member.disk_id) != nullptr) {
        continue;
      }
      columns_[column_id].replicas[member.disk_id].is_replacement = true;
      const auto is_abandoned = [this, column_id,
                                 disk_id = member.disk_id](const ColumnMembership& current) {
        const auto is_complete_source = [&](const ColumnMember& other) {
          const MemberObservation observation =
              planner_.observe_member(column_id, current, other.disk_id);
          return other.state == MemberState::Active && observation.is_copy_source() &&
                 !observation.is_catching_up;
        };
        // A healthy disk is replaceable only for lack of space.
        return monitor_.get_condition(disk_id) == DiskCondition::Healthy &&
               planner_.observe_member(column_id, current, disk_id).condition ==
                   DiskCondition::Replaceable &&
               std::ranges::count_if(current.members, is_complete_source) >= 2;
      };
      tasks_.spawn(watch_replacement(context_, volume.name, column_id, member.disk_id,
                                     membership.version, is_abandoned));
    }
  }
}

Task<> RepairScheduler::send_state(TrackedReplica& replica, CreateColumnRequest creation) {
  const bool is_joining = replica.state == MemberState::Joining;
  const ReplicaTarget& target = creation.target;
  const HeartbeatRequest heartbeat{target};
  const Duration timeout = context_.options.request_timeout;
  Task<Result<void>> call = is_joining ? context_.call_replica(creation, timeout)
                                       : context_.call_replica(heartbeat, timeout);
  const TimePoint request_time = context_.runtime.get_time();
  const Result<void> result = co_await call;
  replica.has_column |= result.has_value();
  if (result || (!is_joining && result.error().code == ErrorCode::UnknownColumn)) {
    replica.installed_version = target.state.membership.version;
    replica.lacks_column = !result;
    if (!is_joining) {
      replica.retry_delay = {};
    }
    request_volume_scan(target.column_id.volume_id);
  } else {
    handle_failure(replica, target, result.error(), request_time);
  }
}

Task<> RepairScheduler::send_copy(TrackedReplica& replica, ReplicaTarget target,
                                  std::optional<ProvenReplica> survivor, bool permits_promotion) {
  const CopyColumnRequest request{
      target, planner_.get_copy_space().needs_reserve(target.state.membership, target.disk_id),
      survivor};
  replica.is_copying = true;
  const TimePoint request_time = context_.runtime.get_time();
  const Result<void> result =
      co_await context_.call_replica(request, context_.options.transfer_timeout);
  replica.is_copying = false;
  if (result) {
    (permits_promotion ? replica.copied_version : replica.survivor_copy_version) =
        target.state.membership.version;
    replica.failures = {};
    replica.retry_delay = {};
  } else {
    handle_failure(replica, target, result.error(), request_time);
    // The cause may be that this member, or a source, has lost the column.
    for (auto& [disk_id, member] : columns_[target.column_id].replicas) {
      member.installed_version = 0;
    }
  }
  request_volume_scan(target.column_id.volume_id);
}

void RepairScheduler::handle_failure(TrackedReplica& replica, const ReplicaTarget& target,
                                     const Error& error, TimePoint request_time) {
  const TimePoint now = context_.runtime.get_time();
  if (error.code == ErrorCode::Fenced) {  // The record has changed; the cache is about to follow.
    replica.retry_time = now + context_.options.retry_delay_min;
    return;
  }
  if (error.code == ErrorCode::NoSpace && replica.state == MemberState::Joining) {
    replica.no_space_time = now + context_.options.retry_delay_max;
  }
  // A request that ran for long has probably copied blocks.
  if (replica.state == MemberState::Joining &&
      now - request_time < context_.options.retry_delay_max &&
      (error.code == ErrorCode::Unavailable || error.code == ErrorCode::Timeout)) {
    if (replica.failures.count++ == 0) {
      replica.failures.first_time = now;
    }
    replica.failures.last_time = now;
  } else {
    replica.failures = {};
  }
  replica.retry_delay = context_.options.increase_retry_delay(replica.retry_delay);
  replica.retry_time = now + replica.retry_delay;
  replica.last_error = error.message;
  spdlog::warn("repair of volume {} column {} on disk {} failed, retrying in {:g} s: {}",
               format_id(target.column_id.volume_id), target.column_id.index,
               context_.describe_disk(target.disk_id), to_seconds(replica.retry_delay),
               error.message);
}

}  // namespace firn
