#include "controller/volume_manager.h"
#include "controller/silent_domains.h"

#include <algorithm>

#include "base/saturating.h"
#include "base/threshold.h"
#include "client/project_growth_store.h"
#include "controller/deletion_check.h"
#include "controller/extent_sizes.h"
#include "controller/label_publisher.h"
#include "controller/placeholder_disk.h"
#include "controller/snapshot_metadata.h"
#include "controller/volume_size.h"
#include "format/root.h"
#include "metadata/outdated_record.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

constexpr Threshold kConcurrentRequestCountMax(256, 2);

Result<void> validate_request(const CreateVolumeRequest& request) {
  FIRN_RETURN_IF_ERROR(validate_name("volume", request.name));
  FIRN_RETURN_IF_ERROR(validate_rate_limits(request.rate_limits));
  return validate_volume_size(request.size_bytes);
}

// The source of a clone may be renamed between two requests.
std::pair<VolumeId, SnapshotId> get_origin_ids(const std::optional<CloneOrigin>& origin) {
  return origin ? std::pair(origin->volume_id, origin->snapshot_id)
                : std::pair<VolumeId, SnapshotId>();
}

Result<void> check_deletable(const VolumeRecord& record) {
  if (record.is_attached()) {
    return make_error(ErrorCode::Conflict,
                      "volume '{0}' is attached to {1}; run `firn volume detach {0}` first",
                      record.name, record.attachment->agent_name);
  }
  if (!record.snapshot_attachments.empty()) {
    const SnapshotAttachmentRecord& reader = record.snapshot_attachments[0];
    return make_error(
        ErrorCode::Conflict,
        "snapshot '{0}@{1}' is attached to {2}; run `firn volume detach {0}@{1}` first",
        record.name, reader.snapshot_name, reader.agent_name);
  }
  return check_record_current(record);
}

// `layers` is null, or the cache of place_columns() for `all_disks`.
Result<VolumeRecord> place_volume(const CreateVolumeRequest& request,
                                  std::span<const PlacementDisk> all_disks,
                                  std::vector<CopysetLayer>* layers, Runtime& runtime) {
  const std::vector<PlacementDisk> subset =
      select_disks_of_similar_extents(all_disks, request.stripe_width);
  // `layers` point into `all_disks`.
  const bool uses_all_disks = subset.size() == all_disks.size();
  const std::span<const PlacementDisk> disks = uses_all_disks ? all_disks : subset;
  const auto default_width =
      static_cast<uint32_t>(std::min<size_t>(kDefaultStripeWidth, disks.size()));
  VolumeRecord volume{
      .name = request.name,
      .id = std::max<VolumeId>(runtime.generate_random(), 1),
      .size_bytes = request.size_bytes,
      .stripe_width = request.stripe_width != 0 ? request.stripe_width : default_width,
      .layout_seed = runtime.generate_random(),
      .extent_blocks = UINT32_MAX,
      .flush_mode = request.flush_mode,
      .rate_limits = request.rate_limits};
  if (request.importing) {
    volume.import.emplace();
  }
  volume.origin = request.origin;
  volume.set_project({request.project, request.project_id});
  volume.labels = request.labels;
  volume.stripe_width_max = request.stripe_width != 0 ? request.stripe_width : kDefaultStripeWidth;
  const auto columns = place_columns(disks, volume.stripe_width, volume.size_bytes, volume.id,
                                     uses_all_disks ? layers : nullptr);
  FIRN_RETURN_IF_ERROR(columns);
  for (const Copyset& copyset : *columns) {
    volume.columns.push_back(make_membership(copyset));
    for (const PlacementDisk* disk : copyset) {
      volume.extent_blocks = std::min(volume.extent_blocks, disk->extent_blocks);
    }
  }
  return volume;
}

// Omits one disk after another until each has room for the columns that the volume puts on it.
Result<VolumeRecord> place_volume_within_column_limits(
    const CreateVolumeRequest& request, Topology& topology, std::vector<CopysetLayer>& layers,
    const std::function<size_t(DiskId)>& count_free_columns, Runtime& runtime) {
  const std::span<const PlacementDisk> all_disks = topology.get_usable_disks();
  Result<VolumeRecord> volume = place_volume(request, all_disks, &layers, runtime);
  std::vector<PlacementDisk> disks(all_disks.begin(), all_disks.end());
  while (volume) {
    const std::set<DiskId> overcommitted_ids =
        find_overcommitted_disks(volume->columns, count_free_columns);
    if (overcommitted_ids.empty()) {
      topology.add_volume_load(*volume);
      break;
    }
    if (std::erase_if(disks, [&](const PlacementDisk& disk) {
          return count_free_columns(disk.id) == 0;
        }) == 0) {
      // The last disk of a failure domain goes last: a narrower volume may fit on it.
      disks.erase(std::ranges::max_element(disks, {}, [&](const PlacementDisk& disk) {
        return overcommitted_ids.contains(disk.id)
                   ? std::ranges::count(disks, disk.domain, &PlacementDisk::domain)
                   : 0;
      }));
    }
    volume = place_volume(request, disks, nullptr, runtime);
  }
  return volume;
}

std::vector<DiskId> list_other_member_ids(const ColumnMembership& membership, DiskId disk_id) {
  std::vector<DiskId> disk_ids;
  std::ranges::transform(membership.members, std::back_inserter(disk_ids), &ColumnMember::disk_id);
  std::erase(disk_ids, disk_id);
  return disk_ids;
}

// Asks the disks themselves, because the monitor may not have probed them yet.
Task<Result<bool>> have_columns(ClusterContext& context, const std::vector<DiskRecord>& disks) {
  size_t responding_count = 0;
  bool has_column = false;
  const std::function<Task<Result<void>>(size_t)> probe = [&](size_t index) -> Task<Result<void>> {
    if (disks[index].state == DiskState::Up) {
      const ProbeDiskRequest request{disks[index].id};
      const Result<DiskStatus> status =
          co_await run_with_timeout(context.runtime, context.options.missing_timeout / 2,
                                    context.rpc.call(disks[index].address, request));
      responding_count += status ? 1 : 0;
      has_column |= status && status->column_count != 0;
    }
    co_return {};
  };
  co_await run_in_parallel(disks.size(), kConcurrentRequestCountMax.get(), probe);
  if (!has_column && responding_count < kReplicaCount - 1) {
    co_return make_error(ErrorCode::Unavailable, "only {} disks respond; see `firn disk list`",
                         responding_count);
  }
  co_return has_column;
}

// A member can go down after the placement. The first column has the label, and so the name.
Result<void> check_domain_count(const VolumeRecord& volume, const std::vector<DiskRecord>& disks) {
  std::vector<DiskId> disk_ids;
  for (const ColumnMember& member : volume.columns.front().members) {
    if (member.is_in_write_set()) {
      disk_ids.push_back(member.disk_id);
    }
  }
  if (Topology(disks).count_domains(disk_ids) < kReplicaCount &&
      !permits_two_domain_creation(disks)) {
    return make_error(
        ErrorCode::Unavailable,
        "a new volume of this cluster needs working disks in {} failure domains; start "
        "the servers that `firn status` names, or declare their disks lost",
        kReplicaCount);
  }
  return {};
}

}  // namespace

Result<void> check_same_parameters(const VolumeRecord& volume, const CreateVolumeRequest& request) {
  if (!volume.is_in_project({request.project, request.project_id})) {
    return make_error(ErrorCode::AlreadyExists,
                      "the volume name '{}' is in use in another project; choose another name",
                      volume.name);
  }
  if (volume.lifecycle == VolumeLifecycle::Deleting) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is being deleted; try again when `firn volume list` omits it",
                      volume.name);
  }
  if (volume.size_bytes != request.size_bytes ||
      get_origin_ids(volume.origin) != get_origin_ids(request.origin) ||
      volume.flush_mode != request.flush_mode ||
      (request.stripe_width != 0 && volume.stripe_width != request.stripe_width)) {
    return make_error(ErrorCode::AlreadyExists,
                      "volume '{}' already exists with size {} bytes, stripe width {} and flush "
                      "mode {}; choose another name, or delete it first",
                      volume.name, volume.size_bytes, volume.stripe_width,
                      volume.flush_mode == FlushMode::Fast ? "fast" : "durable");
  }
  if (volume.rate_limits != request.rate_limits || volume.labels != request.labels) {
    return make_error(ErrorCode::AlreadyExists,
                      "volume '{}' already exists with other rate limits or labels; change them "
                      "with `firn volume set`",
                      volume.name);
  }
  return {};
}

VolumeManager::VolumeManager(ClusterContext& context, const DiskMonitor& monitor,
                             ColumnAuditor& auditor, SnapshotCoordinator& snapshots)
    : context_(context), monitor_(monitor), auditor_(auditor), snapshots_(snapshots) {
  tasks_.spawn(resume_transitions());
}

Task<Result<EmptyReply>> VolumeManager::create_volume(CreateVolumeRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_request(request));
  Semaphore::Permit permit = co_await request_permits_.acquire();
  Result<VolumeRecord> volume = co_await write_new_record(request);
  permit = {};
  FIRN_CO_RETURN_IF_ERROR(volume);
  FIRN_CO_RETURN_IF_ERROR(check_record_current(*volume));
  FIRN_CO_RETURN_IF_ERROR(check_same_parameters(*volume, request));
  if (volume->lifecycle == VolumeLifecycle::Creating) {
    const std::shared_ptr<std::string> refusal = transitions_[volume->id].refusal;
    const Result<void> finished = co_await wait_for_transition(*volume);
    FIRN_CO_RETURN_IF_ERROR(finished);
    const Result<VolumeRecord> current = co_await get_volume(context_.metadata, request.name);
    if (has_error_code(current, ErrorCode::NotFound) || (current && current->id != volume->id)) {
      co_return make_error(ErrorCode::Conflict, "cannot create volume '{}': {}", request.name,
                           refusal->empty() ? "it was deleted during its creation" : *refusal);
    }
    FIRN_CO_RETURN_IF_ERROR(current);
  }
  co_return EmptyReply();
}

// The snapshot has every disk that registered before the call.
auto VolumeManager::get_placement_snapshot() -> Task<Result<std::shared_ptr<PlacementSnapshot>>> {
  const uint64_t earlier_listing_count = listing_count_;
  const Semaphore::Permit permit = co_await listing_permit_.acquire();
  if (!placement_snapshot_ || placement_snapshot_->listing_number <= earlier_listing_count) {
    ++listing_count_;
    const auto disks = co_await list_records<DiskRecord>(context_.metadata);
    FIRN_CO_RETURN_IF_ERROR(disks);
    co_await monitor_.wait_for_registered_disks(*disks);
    auto snapshot = std::make_shared<PlacementSnapshot>(
        PlacementSnapshot{listing_count_, monitor_.build_topology(*disks)});
    if (permits_two_domain_creation(*disks)) {
      monitor_.add_unavailable_domain(snapshot->topology, *disks);
    }
    // Fewer disks hold no new volume, and say too little about a store that may be a lost one.
    if (snapshot->topology.get_usable_disks().size() >= kReplicaCount) {
      const auto probe = [&] { return have_columns(context_, *disks); };
      const Result<void> available = co_await check_names_available(context_.metadata, probe);
      FIRN_CO_RETURN_IF_ERROR(available);
      FIRN_CO_RETURN_IF_ERROR(co_await auditor_.check_no_hidden_volume());
    }
    placement_snapshot_ = std::move(snapshot);
  }
  co_return placement_snapshot_;
}

// Returns the existing record instead, if there is one.
Task<Result<VolumeRecord>> VolumeManager::write_new_record(CreateVolumeRequest request) {
  // This read precedes check_names_available(), so that a loss of the store after that check cannot
  // make the name of an existing volume appear unused.
  auto existing = co_await find_record<VolumeRecord>(context_.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  if (*existing) {
    co_return std::move(**existing);
  }
  if (request.origin) {
    const VolumeRecord parent{.name = request.origin->volume_name, .id = request.origin->volume_id};
    FIRN_CO_RETURN_IF_ERROR(co_await check_volume_exists(context_.metadata, parent));
  }
  const auto snapshot = co_await get_placement_snapshot();
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  FIRN_CO_RETURN_IF_ERROR(co_await auditor_.check_name_unused(request.name));
  // Concurrent creations in a project would make each other repeat the check of the quota.
  Semaphore::Permit permit;
  if (!request.project.empty()) {
    permit = co_await project_permits_.try_emplace(request.project, 1).first->second.acquire();
  }
  VolumeId placed_id = 0;
  const RecordMutation<VolumeRecord> mutate =
      [&](std::optional<VolumeRecord>& record) -> Result<void> {
    if (!record) {
      column_counter_.remove_pending_volume(placed_id);
      Result<VolumeRecord> volume = place_volume_within_column_limits(
          request, (*snapshot)->topology, (*snapshot)->layers,
          [this](DiskId disk_id) { return count_free_columns(disk_id); }, context_.runtime);
      FIRN_RETURN_IF_ERROR(volume);
      column_counter_.add_pending_volume(*volume);
      record = std::move(*volume);
      unused_volume_ids_.erase(std::exchange(placed_id, record->id));
      unused_volume_ids_.insert(placed_id);
    }
    return {};
  };
  ProjectGrowthStore store(context_.runtime, context_.metadata, context_.rpc);
  auto record = co_await update_record<VolumeRecord>(store, request.name, mutate);
  if (!record || (*record)->id != placed_id) {
    unused_volume_ids_.erase(placed_id);
    column_counter_.remove_pending_volume(placed_id);
  }
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return std::move(**record);
}

Result<void> VolumeManager::check_deletion_allowed(const VolumeRecord& record) const {
  if (record.lifecycle == VolumeLifecycle::Creating && !unused_volume_ids_.contains(record.id)) {
    return make_error(
        ErrorCode::Unavailable,
        "volume '{}' is being created, and the disks have not yet confirmed that it holds "
        "no data; start the servers that `firn status` names, or declare their disks lost",
        record.name);
  }
  return check_deletable(record);
}

Task<Result<EmptyReply>> VolumeManager::delete_volume(DeleteVolumeRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", request.name));
  Semaphore::Permit permit = co_await request_permits_.acquire();
  const Result<VolumeRecord> volume = co_await get_volume(context_.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  FIRN_CO_RETURN_IF_ERROR(check_volume_id(*volume, request.volume_id.value_or(volume->id)));
  FIRN_CO_RETURN_IF_ERROR(check_volume_project(*volume, request.required_project));
  FIRN_CO_RETURN_IF_ERROR(check_deletion_allowed(*volume));
  Result<DeletionCheck> check = DeletionCheck::AwaitsDisks;
  if (volume->lifecycle != VolumeLifecycle::Deleting) {
    check = co_await verify_record_before_deletion(context_, monitor_, *volume);
    FIRN_CO_RETURN_IF_ERROR(check);
    if (*check == DeletionCheck::Unreadable && volume->lifecycle == VolumeLifecycle::Ready &&
        !auditor_.list_unrecorded_volumes().empty()) {
      co_return make_error(ErrorCode::Unavailable,
                           "the disks hold a volume without a record, and those of volume '{}' "
                           "cannot show whether it is a clone; run `firn metadata rebuild` first",
                           volume->name);
    }
  }
  const RecordMutation<VolumeRecord> mutate =
      [&](std::optional<VolumeRecord>& record) -> Result<void> {
    if (!record || record->id != volume->id) {
      return {};
    }
    FIRN_RETURN_IF_ERROR(check_volume_project(*record, request.required_project));
    FIRN_RETURN_IF_ERROR(check_deletion_allowed(*record));
    if (record->lifecycle == VolumeLifecycle::Ready) {
      // No writer may change the memberships after they are copied to a retired record.
      ++record->generation;
      record->may_have_unrecorded_clones = *check == DeletionCheck::AwaitsDisks;
    }
    record->lifecycle = VolumeLifecycle::Deleting;
    return {};
  };
  const auto record = co_await update_record<VolumeRecord>(context_.metadata, request.name, mutate);
  FIRN_CO_RETURN_IF_ERROR(record);
  permit = {};
  // A running creation task may have read the record before this change.
  if (const auto transition = transitions_.find(volume->id); transition != transitions_.end()) {
    transition->second.task.cancel();
  }
  const Result<void> finished = co_await wait_for_transition(*volume);
  FIRN_CO_RETURN_IF_ERROR(finished);
  co_return EmptyReply();
}

Task<> VolumeManager::resume_transitions() {
  const RecordSelection<VolumeRecord> unfinished(context_.volumes, [](const VolumeRecord& volume) {
    return volume.lifecycle != VolumeLifecycle::Ready;
  });
  while (true) {
    std::erase_if(transitions_, [](const auto& entry) { return entry.second.task.empty(); });
    for (const auto& [name, volume] : unfinished.get_records()) {
      start_transition(name, volume->id);
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

void VolumeManager::start_transition(const std::string& name, VolumeId volume_id) {
  if (Transition& transition = transitions_[volume_id]; transition.task.empty()) {
    transition.task.spawn(run_transition(name, volume_id, transition));
  }
}

Task<Result<void>> VolumeManager::wait_for_transition(VolumeRecord volume) {
  start_transition(volume.name, volume.id);
  const TimePoint deadline = context_.runtime.get_time() + context_.options.create_timeout;
  while (transitions_.contains(volume.id) && !transitions_[volume.id].task.empty()) {
    if (context_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::Timeout,
                           "the operation on volume '{}' has not finished after {:g} s and "
                           "continues in the background: {}",
                           volume.name, to_seconds(context_.options.create_timeout),
                           transitions_[volume.id].last_error);
    }
    co_await context_.runtime.wait_until(transition_finished_, deadline);
  }
  co_return {};
}

Task<> VolumeManager::run_transition(std::string name, VolumeId volume_id, Transition& transition) {
  while (true) {
    Result<bool> finished = false;
    {
      Semaphore::Permit permit = co_await transition_permits_.acquire();
      while (finished && !*finished) {
        finished = co_await advance_transition(name, volume_id, permit);
      }
    }
    if (finished) {
      transition_finished_.notify_all();
      co_return;
    }
    if (transition.last_error != finished.error().message) {
      transition.last_error = finished.error().message;
      spdlog::warn("volume {} waits: {}", name, transition.last_error);
    }
    // However many transitions fail, together they repeat as often as the permitted number would.
    const auto group_count =
        static_cast<int64_t>(divide_rounding_up(transitions_.size(), kRunningTransitionCountMax));
    co_await context_.runtime.sleep_for(
        std::min(context_.options.retry_delay_min * group_count, context_.options.retry_delay_max));
  }
}

Task<Result<bool>> VolumeManager::advance_transition(std::string name, VolumeId volume_id,
                                                     Semaphore::Permit& permit) {
  const auto record = co_await find_record<VolumeRecord>(context_.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::optional<VolumeRecord>& volume = *record;
  if (!volume || volume->id != volume_id || volume->lifecycle != VolumeLifecycle::Creating) {
    unused_volume_ids_.erase(volume_id);
  }
  if (!volume || volume->id != volume_id) {
    column_counter_.remove_pending_volume(volume_id);  // The cache may never get the record.
  }
  if (!volume || volume->id != volume_id || volume->lifecycle == VolumeLifecycle::Ready) {
    co_return true;
  }
  Result<void> result;
  if (volume->lifecycle == VolumeLifecycle::Deleting) {
    result = co_await finish_deletion(*volume);
  } else if (volume->is_outdated) {
    unused_volume_ids_.erase(volume_id);
    result = check_record_current(*volume);
  } else if (unused_volume_ids_.contains(volume_id)) {
    result = co_await finish_creation(*volume, permit);
  } else {
    result = co_await confirm_volume_unused(*volume);
  }
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return false;
}

// The audits mark the record as outdated if any disk has a later state of the volume. A write set
// spans two servers, so one server cannot hide that. Nor can any number if two members answer.
Task<Result<void>> VolumeManager::confirm_volume_unused(VolumeRecord volume) {
  std::optional<TimePoint>& request_time = transitions_[volume.id].audit_request_time;
  // The audits compare the disks with the cache.
  if (const VolumeRecord* cached = context_.find_volume(volume.name, volume.id);
      cached == nullptr || *cached != volume) {
    request_time.reset();
    co_return make_error(ErrorCode::Unavailable, "the controller has not yet received the record");
  }
  if (!request_time) {
    request_time = context_.runtime.get_time();
    for (const DiskRecord& disk : context_.list_disks()) {
      auditor_.request_audit(disk.id);
    }
  }
  const std::vector<DiskRecord> unaudited_disks = auditor_.list_unaudited_disks(*request_time);
  const Result<ReplicaSurvey> survey =
      co_await survey_monitored_replicas(context_, monitor_, volume);
  FIRN_CO_RETURN_IF_ERROR(survey);
  const bool are_all_down = std::ranges::all_of(unaudited_disks, [this](const DiskRecord& disk) {
    return monitor_.get_condition(disk.id) > DiskCondition::Unknown;
  });
  if (count_servers(unaudited_disks) >= 2 && !(survey->has_confirmed_column && are_all_down)) {
    co_return make_error(
        ErrorCode::Unavailable,
        "disks of {} servers, such as {}, have not confirmed that the volume holds no "
        "data; start them, or declare them lost",
        count_servers(unaudited_disks), unaudited_disks.front().name);
  }
  request_time.reset();
  unused_volume_ids_.insert(volume.id);
  co_return {};
}

Task<Result<void>> VolumeManager::finish_creation(VolumeRecord volume, Semaphore::Permit& permit) {
  // A record that was placed just before a loss of the store may name a disk that never returns.
  std::set<DiskId> unregistered_ids;
  for (const ReplicaTarget& target : list_replica_targets(volume)) {
    if (context_.find_disk(target.disk_id) == nullptr) {
      const auto disk =
          co_await find_record<DiskRecord>(context_.metadata, format_id(target.disk_id));
      FIRN_CO_RETURN_IF_ERROR(disk);
      if (!*disk) {
        unregistered_ids.insert(target.disk_id);
      }
    }
  }
  std::set<DiskId> failing_ids;
  for (const auto& [disk_id, end_time] : transitions_[volume.id].exclusion_end_times) {
    if (context_.runtime.get_time() < end_time) {
      failing_ids.insert(disk_id);
    }
  }
  VolumeRecord next = volume;
  replace_dead_members(next, unregistered_ids, failing_ids);
  replace_refused_members(next, transitions_[volume.id]);
  const bool keeps_members = next == volume;
  // A clone waits for its parent's agent, which may hang. That must delay no other volume.
  if (next.origin) {
    permit = {};
  }
  const Result<Buffer> root = co_await get_first_root(next);
  if (next.origin && root) {
    permit = co_await transition_permits_.acquire();
  }
  if (has_error_code(root, ErrorCode::NotFound) ||
      has_error_code(root, ErrorCode::InvalidArgument)) {
    spdlog::error("cannot create volume {}: {}", volume.name, root.error().message);
    *transitions_[volume.id].refusal = root.error().message;
    next.lifecycle = VolumeLifecycle::Deleting;
  } else if (keeps_members) {
    FIRN_CO_RETURN_IF_ERROR(root);
    FIRN_CO_RETURN_IF_ERROR(check_domain_count(volume, context_.list_disks()));
    std::vector<ReplicaTarget> targets = list_replica_targets(volume);
    std::erase_if(targets, [](const ReplicaTarget& target) {
      return !target.state.membership.find_member(target.disk_id)->is_in_write_set();
    });
    // One read that follows these timestamps replaces a read by each disk.
    std::vector<std::optional<DiskTimestamp>> timestamps;
    for (const ReplicaTarget& target : targets) {
      const DiskStatus* status = monitor_.find_status(target.disk_id);
      timestamps.push_back(status != nullptr ? status->probe_timestamp : std::nullopt);
    }
    const auto current = co_await find_record<VolumeRecord>(context_.metadata, volume.name);
    FIRN_CO_RETURN_IF_ERROR(current);
    if (*current != volume) {
      co_return {};
    }
    const std::function<Task<Result<void>>(size_t)> create = [&](size_t index) {
      return create_replica(volume, targets[index], *root, timestamps[index]);
    };
    const Result<void> created =
        co_await run_in_parallel(targets.size(), kConcurrentRequestCountMax.get(), create);
    FIRN_CO_RETURN_IF_ERROR(created);
    next.lifecycle = VolumeLifecycle::Ready;
    unused_volume_ids_.erase(volume.id);
  }
  const RecordMutation<VolumeRecord> mutate = [&](std::optional<VolumeRecord>& record) {
    if (record == volume) {
      record = next;
    }
    return Result<void>();
  };
  const auto record = co_await update_record<VolumeRecord>(context_.metadata, volume.name, mutate);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return {};
}

Task<Result<Buffer>> VolumeManager::get_first_root(VolumeRecord& volume) {
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_project(context_.metadata, volume.get_project()));
  if (volume.origin) {
    const Result<SnapshotState> parent = co_await snapshots_.add_clone(volume);
    FIRN_CO_RETURN_IF_ERROR(parent);
    volume.live_bytes = parent->clone_live_bytes;
    co_return parent->clone_root;
  }
  co_return encode_envelope(Root{.volume_id = volume.id});
}

Task<Result<void>> VolumeManager::create_replica(const VolumeRecord& volume, ReplicaTarget target,
                                                 Buffer root,
                                                 std::optional<DiskTimestamp> verified_after) {
  CreateColumnRequest request{target, context_.get_reserve_bytes(volume)};
  request.volume_name = volume.name;
  request.verified_after = verified_after;
  request.root.emplace().bytes = std::move(root);
  if (target.column_id.index < kLabeledColumnCount) {
    request.label = make_volume_label(volume, 0);
  }
  const TimePoint request_time = context_.runtime.get_time();
  const Result<void> result =
      co_await context_.call_replica(request, context_.options.request_timeout);
  Transition& transition = transitions_[volume.id];
  if (monitor_.get_condition(target.disk_id) == DiskCondition::Healthy &&
      (has_error_code(result, ErrorCode::Unavailable) ||
       has_error_code(result, ErrorCode::Timeout))) {
    const TimePoint now = context_.runtime.get_time();
    const TimePoint first_time =
        transition.first_failure_times.try_emplace(target.disk_id, now).first->second;
    if (request_time > first_time && now - first_time >= context_.options.missing_timeout) {
      transition.exclusion_end_times[target.disk_id] = now + context_.options.create_timeout;
    }
  } else {
    transition.first_failure_times.erase(target.disk_id);
    transition.exclusion_end_times.erase(target.disk_id);
  }
  if (has_error_code(result, ErrorCode::NoSpace)) {
    transition.refused_replicas.emplace(target.column_id.index, target.disk_id);
  } else {
    transition.refused_replicas.erase({target.column_id.index, target.disk_id});
  }
  if (!result) {
    co_return make_error(result.error().code, "disk {}: {}", context_.describe_disk(target.disk_id),
                         result.error().message);
  }
  co_return {};
}

size_t VolumeManager::count_free_columns(DiskId disk_id) const {
  const DiskStatus* status = monitor_.find_status(disk_id);
  return subtract_saturating(status != nullptr ? status->column_count_max : UINT32_MAX,
                             column_counter_.get_column_count(disk_id));
}

// A repair, or columns without a record, can take the room that the placement has counted on.
void VolumeManager::replace_refused_members(VolumeRecord& volume,
                                            const Transition& transition) const {
  std::optional<Topology> topology;
  std::map<DiskId, size_t> added_counts;
  const auto has_room = [&](DiskId disk_id) {
    return added_counts[disk_id] < count_free_columns(disk_id);
  };
  for (const auto& [column_index, disk_id] : transition.refused_replicas) {
    if (column_index >= volume.columns.size()) {
      break;
    }
    ColumnMembership& membership = volume.columns[column_index];
    const auto member = std::ranges::find(membership.members, disk_id, &ColumnMember::disk_id);
    if (member == membership.members.end() ||
        monitor_.get_space(disk_id).count_free_columns() != 0) {
      continue;
    }
    if (!topology) {
      topology = monitor_.build_topology(monitor_.list_disks_for_repair());
    }
    if (const auto replacement_id = topology->assign_replacement(
            volume, membership, list_other_member_ids(membership, disk_id), has_room)) {
      member->disk_id = *replacement_id;
      ++added_counts[*replacement_id];
      ++membership.version;
    }
  }
}

// A volume that is being created has no data, so a replacement is active at once. Without
// one, a member that is down stays absent while the other two work, and joins when it returns.
void VolumeManager::replace_dead_members(VolumeRecord& volume,
                                         const std::set<DiskId>& unregistered_ids,
                                         const std::set<DiskId>& failing_ids) const {
  // A server that answers probes may be unable to read the record, which a creation can require.
  const auto is_accepted = [&](DiskId disk_id) {
    return !context_.shares_server(disk_id, failing_ids);
  };
  const auto is_down = [this](const ColumnMember& member) {
    return monitor_.get_condition(member.disk_id) >= DiskCondition::Missing;
  };
  std::optional<Topology> topology;
  for (ColumnMembership& membership : volume.columns) {
    const ColumnMembership previous = membership;
    for (ColumnMember& member : membership.members) {
      if (!is_down(member) && !unregistered_ids.contains(member.disk_id) &&
          is_accepted(member.disk_id)) {
        continue;
      }
      const std::vector<DiskId> partner_ids = list_other_member_ids(membership, member.disk_id);
      if (!topology) {
        topology = monitor_.build_topology(monitor_.list_disks_for_repair());
      }
      if (const auto disk_id =
              topology->assign_replacement(volume, membership, partner_ids, is_accepted)) {
        member.disk_id = *disk_id;
      }
    }
    const bool has_two_working_members = std::ranges::count_if(membership.members, is_down) == 1;
    for (ColumnMember& member : membership.members) {
      member.state =
          has_two_working_members && is_down(member) ? MemberState::Absent : MemberState::Active;
    }
    membership.version += membership == previous ? 0 : 1;
  }
}

Task<Result<void>> VolumeManager::finish_deletion(VolumeRecord volume) {
  const Result<bool> retired = co_await snapshots_.retire_if_needed(volume);
  FIRN_CO_RETURN_IF_ERROR(retired);
  if (*retired) {
    co_return {};
  }
  const std::optional<std::string> tombstone = volume.name;
  const Result<Revision> revision =
      co_await context_.metadata.compare_and_swap(get_tombstone_key(volume.id), 0, tombstone);
  if (!has_error_code(revision, ErrorCode::Conflict)) {
    FIRN_CO_RETURN_IF_ERROR(revision);
  }
  const Result<void> requested = co_await request_parent_reclaim(context_.metadata, volume);
  FIRN_CO_RETURN_IF_ERROR(requested);
  const std::vector<ReplicaTarget> targets = list_replica_targets(volume);
  std::vector<bool> dropped(targets.size());
  const std::function<Task<Result<void>>(size_t)> drop = [&](size_t index) -> Task<Result<void>> {
    const Result<void> result = co_await drop_replica(targets[index]);
    dropped[index] = result.has_value();
    co_return {};
  };
  co_await run_in_parallel(targets.size(), kConcurrentRequestCountMax.get(), drop);
  const RecordMutation<VolumeRecord> mutate = [&](std::optional<VolumeRecord>& record) {
    if (record && record->id == volume.id) {
      record.reset();
    }
    return Result<void>();
  };
  const auto record = co_await update_record<VolumeRecord>(context_.metadata, volume.name, mutate);
  FIRN_CO_RETURN_IF_ERROR(record);
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!dropped[index]) {
      auditor_.request_audit(targets[index].disk_id);
    }
  }
  spdlog::info("deleted volume {} ({})", volume.name, format_id(volume.id));
  co_return {};
}

Task<Result<void>> VolumeManager::drop_replica(ReplicaTarget target) {
  if (monitor_.get_condition(target.disk_id) != DiskCondition::Healthy) {
    co_return make_error(ErrorCode::Unavailable, "disk {} is down", format_id(target.disk_id));
  }
  const DropColumnRequest request{make_deletion_target(target.column_id, target.disk_id)};
  co_return co_await context_.call_replica(request, context_.options.missing_timeout / 2);
}

}  // namespace firn
