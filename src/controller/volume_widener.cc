#include "controller/volume_widener.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/threshold.h"
#include "controller/column_counter.h"
#include "controller/extent_sizes.h"
#include "format/root.h"
#include "metadata/agent_address.h"
#include "rpc/control_messages.h"

namespace firn {
namespace {

constexpr Threshold kConcurrentRequestCountMax(256, 2);
constexpr Duration kRetryDelayMax = 1h;

using Step = std::function<Task<Result<void>>(size_t)>;

// Applies `mutate` unless the volume or one of its columns differs from `expected`.
Task<Result<VolumeRecord>> update_if_unchanged(MetadataStore& metadata, VolumeRecord expected,
                                               std::function<void(VolumeRecord&)> mutate) {
  const auto check_and_mutate = [&](VolumeRecord& record) -> Result<void> {
    if (record.id != expected.id || record.lifecycle != VolumeLifecycle::Ready ||
        record.is_outdated || record.columns != expected.columns) {
      return make_error(ErrorCode::Conflict, "its columns have changed meanwhile");
    }
    mutate(record);
    return {};
  };
  co_return co_await update_volume(metadata, expected.name, check_and_mutate);
}

std::vector<Copyset> describe_columns(const VolumeRecord& volume, const Topology& topology,
                                      const std::vector<PlacementDisk>& usable_disks,
                                      std::map<DiskId, PlacementDisk>& other_disks) {
  std::vector<Copyset> columns;
  for (const ColumnMembership& membership : volume.columns) {
    Copyset& column = columns.emplace_back();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const DiskId disk_id = membership.members[index].disk_id;
      const auto usable = std::ranges::find(usable_disks, disk_id, &PlacementDisk::id);
      column.at(index) =
          usable != usable_disks.end()
              ? &*usable
              : &other_disks.try_emplace(disk_id, topology.describe_disk({.id = disk_id}))
                     .first->second;
    }
  }
  return columns;
}

}  // namespace

VolumeWidener::VolumeWidener(ClusterContext& context, const DiskMonitor& monitor,
                             ColumnAuditor& auditor, const LabelPublisher& labels)
    : context_(context), monitor_(monitor), auditor_(auditor), labels_(labels) {
  if (context_.options.widening_interval != 0s) {
    tasks_.spawn(run_scans());
  }
  tasks_.spawn(run_releases());
}

void VolumeWidener::report_blocked_widenings(ControllerProgress& progress) const {
  for (const auto& [volume_id, backoff] : backoffs_) {
    const VolumeRecord* volume = context_.find_volume(backoff.volume_name, volume_id);
    if (!backoff.orphan_error.empty() && volume != nullptr &&
        volume->stripe_width < volume->stripe_width_max) {
      const std::string message = fmt::format(
          "a volume keeps its stripe width, because disks hold replicas of a widening that etcd "
          "has lost: {}; bring all disks back or declare them lost, and run `firn metadata "
          "rebuild` "
          "if a replica may be in use",
          backoff.orphan_error);
      progress.blocked_operations.push_back({.code = "widening_blocked",
                                             .message = message,
                                             .volume_name = volume->name,
                                             .degrades_health = false});
    }
  }
}

Task<> VolumeWidener::run_scans() {
  std::set<DiskId> previous_ids;
  std::string logged_message;
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.widening_interval);
    std::erase_if(backoffs_, [this](const auto& entry) {
      return entry.second.retry_time + kRetryDelayMax < context_.runtime.get_time();
    });
    std::vector<std::string> names;
    for (const auto& [name, volume] : context_.volumes.get_records()) {
      if (is_candidate(volume)) {
        names.push_back(name);
      }
    }
    if (names.empty()) {
      continue;
    }
    Topology topology = monitor_.build_topology();
    std::set<DiskId> usable_ids;
    for (const PlacementDisk& disk : topology.get_usable_disks()) {
      usable_ids.insert(disk.id);
    }
    // Disks that are added together should share columns, and cost one renewal.
    if (!std::ranges::includes(std::exchange(previous_ids, usable_ids), usable_ids)) {
      continue;
    }
    for (const std::string& name : names) {
      const Result<void> result = co_await widen_volume(name, topology);
      if (!result && result.error().message != logged_message) {
        logged_message = result.error().message;
        spdlog::warn("cannot widen volume {}: {}", name, logged_message);
      }
    }
  }
}

bool VolumeWidener::is_candidate(const VolumeRecord& volume) const {
  const auto is_healthy = [this](const ColumnMember& member) {
    return member.state == MemberState::Active &&
           monitor_.get_condition(member.disk_id) == DiskCondition::Healthy;
  };
  const auto is_whole = [&](const ColumnMembership& column) {
    return column.members.size() == kReplicaCount &&
           std::ranges::all_of(column.members, is_healthy);
  };
  const auto backoff = backoffs_.find(volume.id);
  return volume.stripe_width < volume.stripe_width_max &&
         volume.lifecycle == VolumeLifecycle::Ready && !volume.is_outdated &&
         !volume.is_retired() && volume.unlabeled_column_count == 0 &&
         (backoff == backoffs_.end() ||
          backoff->second.retry_time <= context_.runtime.get_time()) &&
         std::ranges::all_of(volume.columns, is_whole);
}

Task<Result<void>> VolumeWidener::widen_volume(std::string name, Topology& topology) {
  const auto& records = context_.volumes.get_records();
  const auto cached = records.find(name);
  if (cached == records.end() || !is_candidate(cached->second)) {
    co_return {};
  }
  const VolumeRecord volume = cached->second;
  std::vector<PlacementDisk> disks;
  std::ranges::copy_if(
      topology.get_usable_disks(), std::back_inserter(disks),
      [&](const PlacementDisk& disk) { return can_fill_disk(volume.extent_blocks, disk); });
  std::set<DiskId> member_ids;
  for (const ReplicaTarget& target : list_replica_targets(volume)) {
    if (!topology.has_disk(target.disk_id)) {
      co_return {};
    }
    member_ids.insert(target.disk_id);
  }
  Plan plan;
  std::set<DiskId> overcommitted_ids;
  do {
    std::erase_if(disks,
                  [&](const PlacementDisk& disk) { return overcommitted_ids.contains(disk.id); });
    std::set<DiskId> disk_ids = member_ids;
    std::ranges::transform(disks, std::inserter(disk_ids, disk_ids.end()), &PlacementDisk::id);
    plan = {std::min<uint32_t>(volume.stripe_width_max, disk_ids.size())};
    if (plan.stripe_width <= volume.stripe_width) {
      co_return {};
    }
    std::map<DiskId, PlacementDisk> other_disks;
    const std::optional<std::vector<Copyset>> copysets =
        place_added_columns(disks, describe_columns(volume, topology, disks, other_disks),
                            plan.stripe_width, volume.size_bytes, volume.id);
    if (!copysets) {
      co_return {};
    }
    std::ranges::transform(*copysets, std::back_inserter(plan.added_columns), make_membership);
    overcommitted_ids = find_overcommitted_disks(plan.added_columns, [this](DiskId disk_id) {
      return monitor_.get_space(disk_id).count_free_columns();
    });
  } while (!overcommitted_ids.empty());
  std::string orphan_error;
  const Result<void> added = co_await add_columns(volume, plan, orphan_error);
  if (!added) {
    Backoff& backoff = backoffs_[volume.id];
    backoff.volume_name = name;
    backoff.orphan_error = std::move(orphan_error);
    backoff.delay =
        increase_backoff(backoff.delay, context_.options.retry_delay_min, kRetryDelayMax);
    backoff.retry_time = context_.runtime.get_time() + backoff.delay;
    co_return added;
  }
  backoffs_.erase(volume.id);
  const size_t added_count = plan.added_columns.size();
  topology.add_volume_load(
      {.size_bytes = volume.size_bytes / (volume.columns.size() + added_count) * added_count,
       .columns = plan.added_columns});
  spdlog::info("volume {} has stripe_width={} and {} more columns", name, plan.stripe_width,
               added_count);
  co_return {};
}

// Each attempt gives all columns a version that no earlier attempt has used. So the replicas that a
// failed attempt leaves are older than any later column with their index, and the disks of the
// existing columns contradict a store that was rolled back across the attempt.
Task<Result<void>> VolumeWidener::add_columns(VolumeRecord volume, Plan plan,
                                              std::string& orphan_error) {
  const auto set_width = [&](VolumeRecord& record) { record.stripe_width = plan.stripe_width; };
  if (plan.added_columns.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await update_if_unchanged(context_.metadata, volume, set_width));
    co_return {};
  }
  FIRN_CO_RETURN_IF_ERROR(co_await install_states(volume));
  const uint32_t version =
      std::ranges::max(volume.columns, {}, &ColumnMembership::version).version + 1;
  const auto set_versions = [version](VolumeRecord& record) {
    for (ColumnMembership& column : record.columns) {
      column.version = version;
    }
  };
  const Result<VolumeRecord> reserved =
      co_await update_if_unchanged(context_.metadata, volume, set_versions);
  FIRN_CO_RETURN_IF_ERROR(reserved);
  FIRN_CO_RETURN_IF_ERROR(co_await install_states(*reserved));

  const auto append_columns = [&](VolumeRecord& record) {
    if (record.initial_column_count == 0) {
      record.initial_column_count = record.columns.size();
    }
    std::ranges::copy(plan.added_columns, std::back_inserter(record.columns));
    record.unlabeled_column_count = plan.added_columns.size();
    record.column_version_min = version;
    set_versions(record);
    set_width(record);
  };
  VolumeRecord widened = *reserved;
  append_columns(widened);
  Result<void> result = co_await create_replicas(widened, volume.columns.size());
  if (result) {
    const Result<VolumeRecord> appended =
        co_await update_if_unchanged(context_.metadata, *reserved, append_columns);
    result = appended ? Result<void>() : forward_error(appended);
  } else if (has_error_code(result, ErrorCode::Fenced)) {
    const Result<void> dropped = co_await drop_orphan_replicas(*reserved);
    if (!dropped) {
      orphan_error = dropped.error().message;
      result =
          make_error(ErrorCode::Fenced, "{}; cannot drop the replicas of an earlier widening: {}",
                     result.error().message, dropped.error().message);
    }
  }
  if (!result) {
    for (const ReplicaTarget& target : list_replica_targets(widened, volume.columns.size())) {
      auditor_.request_audit(target.disk_id);
    }
  }
  co_return result;
}

Task<Result<void>> VolumeWidener::install_states(const VolumeRecord& volume) {
  const std::vector<ReplicaTarget> targets = list_replica_targets(volume);
  const Step install = [&](size_t index) {
    return context_.call_replica(HeartbeatRequest{targets[index]},
                                 context_.options.request_timeout);
  };
  co_return co_await run_in_parallel(targets.size(), kConcurrentRequestCountMax.get(), install);
}

// Generation 0 shows that a replica is unused: a writer fences every column before it stores data.
Task<Result<void>> VolumeWidener::create_replicas(const VolumeRecord& widened,
                                                  uint32_t first_column_index) {
  const std::vector<ReplicaTarget> targets = list_replica_targets(widened, first_column_index);
  const Step create = [&](size_t index) {
    CreateColumnRequest request{targets[index], context_.get_reserve_bytes(widened)};
    request.target.state.generation = 0;
    request.root.emplace().bytes = encode_envelope(Root());
    return context_.call_replica(std::move(request), context_.options.request_timeout);
  };
  co_return co_await run_in_parallel(targets.size(), kConcurrentRequestCountMax.get(), create);
}

Task<Result<std::vector<ReplicaTarget>>> VolumeWidener::list_orphan_replicas(
    const VolumeRecord& volume) {
  std::vector<DiskRecord> disks = context_.list_disks();
  std::erase_if(disks, [](const DiskRecord& disk) { return disk.state == DiskState::Lost; });
  std::vector<ReplicaTarget> orphans;
  const Step list = [&](size_t index) -> Task<Result<void>> {
    const DiskId disk_id = disks[index].id;
    const ListColumnsRequest request{disk_id};
    const auto reply =
        co_await context_.call_disk(disk_id, request, context_.options.request_timeout);
    FIRN_CO_RETURN_IF_ERROR(reply);
    for (const ColumnSummary& column : reply->columns) {
      const Generation generation = column.state.generation;
      if (column.column_id.volume_id != volume.id ||
          column.column_id.index < volume.columns.size() || generation == 0) {
        continue;
      }
      if (column.used_bytes != 0 || generation >= volume.generation) {
        co_return make_error(
            ErrorCode::Conflict, "column {} on disk {} may be in use: used_bytes={} generation={}",
            column.column_id.index, context_.describe_disk(disk_id), column.used_bytes, generation);
      }
      orphans.push_back({disk_id, column.column_id, column.state});
    }
    co_return {};
  };
  FIRN_CO_RETURN_IF_ERROR(
      co_await run_in_parallel(disks.size(), context_.options.metadata_concurrency, list));
  co_return orphans;
}

// All members have installed the generation of `volume`, so a writer in the lower generation of an
// orphan can no longer commit a root. A later writer makes the disk reject the drop.
Task<Result<void>> VolumeWidener::drop_orphan_replicas(const VolumeRecord& volume) {
  const Result<std::vector<ReplicaTarget>> orphans = co_await list_orphan_replicas(volume);
  FIRN_CO_RETURN_IF_ERROR(orphans);
  // A root can count a column that has no extent, but its writer has fenced that column.
  for (const ReplicaTarget& orphan : *orphans) {
    const FenceRequest request{.target = orphan, .accepts_uncompared = true};
    const auto reply =
        co_await context_.call_disk(orphan.disk_id, request, context_.options.request_timeout);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->status.newer_state || reply->writer) {
      co_return make_error(ErrorCode::Conflict, "a writer may have fenced column {} on disk {}",
                           orphan.column_id.index, context_.describe_disk(orphan.disk_id));
    }
  }
  // An attempt of another controller changes the record before it creates a replica.
  const auto keep_record = [](VolumeRecord& /*record*/) {};
  FIRN_CO_RETURN_IF_ERROR(co_await update_if_unchanged(context_.metadata, volume, keep_record));
  for (const ReplicaTarget& orphan : *orphans) {
    DropColumnRequest request{orphan};
    request.target.state.membership = {.version = orphan.state.membership.version + 1};
    FIRN_CO_RETURN_IF_ERROR(
        co_await context_.call_replica(request, context_.options.request_timeout));
    backoffs_.erase(volume.id);
  }
  co_return {};
}

Task<> VolumeWidener::run_releases() {
  const RecordSelection<VolumeRecord> widened(context_.volumes, [](const VolumeRecord& volume) {
    return volume.initial_column_count != 0 && !volume.is_outdated;
  });
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
    std::vector<VolumeRecord> volumes;
    std::map<VolumeId, size_t> notified_counts;
    for (const auto& [name, record] : widened.get_records()) {
      const VolumeRecord& volume = *record;
      const size_t notified_count = notified_counts[volume.id] = notified_column_counts_[volume.id];
      if (volume.unlabeled_column_count != 0 ? labels_.is_column_count_stored(volume)
                                             : notified_count != volume.columns.size()) {
        volumes.push_back(volume);
      }
    }
    notified_column_counts_ = std::move(notified_counts);
    const Step advance = [&](size_t index) -> Task<Result<void>> {
      const VolumeRecord& volume = volumes[index];
      Task<Result<void>> step =
          volume.unlabeled_column_count != 0 ? release_columns(volume) : notify_agent(volume);
      co_await step;
      co_return {};
    };
    co_await run_in_parallel(volumes.size(), context_.options.metadata_concurrency, advance);
  }
}

Task<Result<void>> VolumeWidener::release_columns(VolumeRecord volume) {
  const auto release = [](VolumeRecord& record) {
    record.unlabeled_column_count = 0;
    // Every writer that uses the columns installs this version, which a rolled-back record lacks.
    ++record.columns.front().version;
  };
  FIRN_CO_RETURN_IF_ERROR(co_await update_if_unchanged(context_.metadata, volume, release));
  co_return {};
}

// An attachment that starts later uses all columns from the start.
Task<Result<void>> VolumeWidener::notify_agent(VolumeRecord volume) {
  if (volume.is_attached()) {
    const Result<std::string> address =
        co_await find_agent_address(context_.metadata, volume.attachment->agent_name, volume.name);
    FIRN_CO_RETURN_IF_ERROR(address);
    const ReloadVolumeRequest request{volume.name};
    const Result<EmptyReply> reply = co_await run_with_timeout(
        context_.runtime, context_.options.missing_timeout, context_.rpc.call(*address, request));
    FIRN_CO_RETURN_IF_ERROR(reply);
  }
  notified_column_counts_[volume.id] = volume.columns.size();
  co_return {};
}

}  // namespace firn
