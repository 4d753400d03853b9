#include "controller/column_auditor.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/threshold.h"
#include "controller/label_publisher.h"
#include "controller/placeholder_disk.h"
#include "controller/silent_domains.h"
#include "controller/tombstone_archive.h"
#include "metadata/outdated_record.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

// Bounds the listings in memory. One pass over the volume records serves a whole batch.
constexpr Threshold kBatchDiskCountMax(128, 2);
constexpr int kAuditsPerStalledCatchUp = 3;

}  // namespace

ColumnAuditor::ColumnAuditor(ClusterContext& context, const DiskMonitor& monitor,
                             RepairScheduler& repair)
    : context_(context), monitor_(monitor), repair_(repair) {
  tasks_.spawn(run_audits());
  tasks_.spawn(run_member_checks());
  tasks_.spawn(run_creation_checks());
}

std::vector<DiskRecord> ColumnAuditor::list_unaudited_disks(TimePoint start_time) const {
  std::vector<DiskRecord> records = context_.list_disks();
  std::erase_if(records, [&](const DiskRecord& record) {
    const auto disk = disks_.find(record.id);
    return record.state == DiskState::Lost ||
           (disk != disks_.end() && disk->second.audit_time >= start_time);
  });
  return records;
}

bool ColumnAuditor::may_hold_unrecorded_volume(DiskId disk_id) const {
  const auto disk = disks_.find(disk_id);
  if (disk == disks_.end() || !disk->second.audit_time) {
    // A write set spans two servers, so an audited disk has every volume of a single other server.
    return !list_unrecorded_volumes().empty() ||
           count_servers(list_unaudited_disks(TimePoint::min())) >= 2;
  }
  return std::ranges::any_of(disk->second.unrecorded_ids, [this](VolumeId volume_id) {
    return std::ranges::none_of(context_.volumes.get_records(),
                                [&](const auto& entry) { return entry.second.id == volume_id; });
  });
}

std::vector<VolumeId> ColumnAuditor::list_unrecorded_volumes() const {
  std::set<VolumeId> volume_ids;
  for (const auto& [disk_id, disk] : disks_) {
    if (!disk.unrecorded_ids.empty() && monitor_.find_status(disk_id) != nullptr) {
      volume_ids.insert(disk.unrecorded_ids.begin(), disk.unrecorded_ids.end());
    }
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    volume_ids.erase(volume.id);
  }
  return {volume_ids.begin(), volume_ids.end()};
}

std::vector<DiskRecord> ColumnAuditor::list_unseen_server_disks() const {
  std::set<std::string_view> running_server_names;
  std::vector<DiskRecord> silent_disks;
  for (const auto& [key, record] : context_.disks.get_records()) {
    const auto disk = disks_.find(record.id);
    if (monitor_.find_status(record.id) != nullptr) {
      running_server_names.insert(record.server_name);
    } else if (record.state != DiskState::Lost &&
               (disk == disks_.end() || !disk->second.audit_time)) {
      silent_disks.push_back(record);
    }
  }
  std::erase_if(silent_disks, [&](const DiskRecord& record) {
    return running_server_names.contains(record.server_name);
  });
  return silent_disks;
}

// The store may be an old copy that no running server recognizes.
Task<Result<void>> ColumnAuditor::check_no_hidden_volume() const {
  std::vector<DiskRecord> silent_disks = list_unseen_server_disks();
  if (silent_disks.size() < 2) {
    co_return {};
  }
  co_return co_await check_silent_domains(context_.metadata, context_.list_disks(),
                                          std::move(silent_disks));
}

Task<> ColumnAuditor::run_creation_checks() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.retry_delay_max);
    std::vector<DiskRecord> silent_disks = list_unseen_server_disks();
    creation_check_ = co_await check_no_hidden_volume();
    checked_disks_ = std::move(silent_disks);
  }
}

void ColumnAuditor::report_blocked_creations(ControllerProgress& progress) const {
  if (!creation_check_ && std::ranges::equal(checked_disks_, list_unseen_server_disks(), {},
                                             &DiskRecord::id, &DiskRecord::id)) {
    progress.blocked_operations.push_back(
        {.code = "creation_blocked",
         .message = "no volume can be created: " + creation_check_.error().message});
  }
}

Task<Result<void>> ColumnAuditor::check_name_unused(std::string name) const {
  const Result<bool> is_reserved = co_await is_name_reserved(context_.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(is_reserved);
  if (*is_reserved) {
    co_return make_error(ErrorCode::Unavailable,
                         "the disks may hold a volume '{}' that etcd does not record; run `firn "
                         "metadata rebuild` until it succeeds",
                         name);
  }
  if (unrecorded_names_.empty()) {
    co_return {};
  }
  const std::vector<VolumeId> volume_ids = list_unrecorded_volumes();
  for (const VolumeId volume_id : volume_ids) {
    const auto labeled = unrecorded_names_.find(volume_id);
    if (labeled == unrecorded_names_.end() || labeled->second != name) {
      continue;
    }
    // The audit may precede a creation, a deletion or a rebuild.
    FIRN_CO_RETURN_IF_ERROR(co_await check_volume_known(context_.metadata, name, volume_id));
  }
  co_return {};
}

// A controller that runs through a loss of the store can add a member from its outdated cache.
Task<> ColumnAuditor::run_member_checks() {
  std::pair<Revision, Revision> checked_revisions;
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.retry_delay_max);
    const std::pair revisions(context_.volumes.get_revision(), context_.disks.get_revision());
    if (std::exchange(checked_revisions, revisions) == revisions) {
      continue;
    }
    absl::flat_hash_set<DiskId> disk_ids;  // Never iterated.
    for (const auto& [key, disk] : context_.disks.get_records()) {
      disk_ids.insert(disk.id);
    }
    const auto has_unknown_member = [&](const ColumnMembership& column) {
      return std::ranges::any_of(column.members, [&](const ColumnMember& member) {
        return !disk_ids.contains(member.disk_id);
      });
    };
    std::vector<std::string> volume_names;
    for (const auto& [name, volume] : context_.volumes.get_records()) {
      if (volume.lifecycle == VolumeLifecycle::Ready &&
          std::ranges::any_of(volume.columns, has_unknown_member)) {
        volume_names.push_back(name);
        checked_revisions = {};
      }
    }
    for (const std::string& name : volume_names) {
      const Result<void> registered = co_await register_unknown_members(name);
      if (!registered) {
        break;
      }
    }
  }
}

Task<Result<void>> ColumnAuditor::register_unknown_members(std::string volume_name) {
  const Result<VolumeRecord> volume = co_await get_unchecked_volume(context_.metadata, volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  for (const ColumnMembership& column : volume->columns) {
    for (const ColumnMember& member : column.members) {
      if (context_.find_disk(member.disk_id) == nullptr) {
        const Result<void> registered =
            co_await register_placeholder_disk(context_.metadata, member.disk_id);
        FIRN_CO_RETURN_IF_ERROR(registered);
      }
    }
  }
  co_return {};
}

Task<> ColumnAuditor::run_audits() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
    std::vector<Listing> listings = select_due_disks();
    if (listings.empty()) {
      continue;
    }
    const auto run_step = [&](size_t index, bool is_listing) -> Task<Result<void>> {
      Listing& listing = listings[index];
      Task<Result<void>> step = is_listing ? list_columns(listing) : drop_orphan_columns(listing);
      const Result<void> result = co_await step;
      if (!result) {
        spdlog::warn("audit of disk {} failed: {}", context_.describe_disk(listing.disk_id),
                     result.error().message);
        disks_[listing.disk_id].due_time =
            context_.runtime.get_time() + context_.options.request_timeout;
        disks_[listing.disk_id].unrecorded_ids.merge(listing.unrecorded_ids);
        listing = {};
      }
      co_return {};
    };
    const std::function<Task<Result<void>>(size_t)> list = [&](size_t index) {
      return run_step(index, true);
    };
    const std::function<Task<Result<void>>(size_t)> drop = [&](size_t index) {
      return run_step(index, false);
    };
    const TimePoint start_time = context_.runtime.get_time();
    co_await run_in_parallel(listings.size(), listings.size(), list);
    std::vector<DiskId> listed_ids;
    std::ranges::transform(listings, std::back_inserter(listed_ids), &Listing::disk_id);
    const bool are_records_marked = co_await mark_outdated_records(listings);
    remove_member_columns(listings);
    co_await run_in_parallel(listings.size(), context_.options.metadata_concurrency, drop);
    for (const DiskId disk_id : listed_ids) {
      if (are_records_marked) {
        disks_[disk_id].audit_time = start_time;
      } else {
        request_audit(disk_id);
      }
    }
  }
}

std::vector<ColumnAuditor::Listing> ColumnAuditor::select_due_disks() {
  for (const DiskId disk_id : repair_.take_removed_members()) {
    request_audit(disk_id);
  }
  const TimePoint now = context_.runtime.get_time();
  const Revision revision = context_.volumes.get_revision();
  const bool is_rolled_back = revision < std::exchange(store_revision_, revision);
  // A disk that the store has lost registers again with the same incarnation.
  for (auto& [disk_id, disk] : disks_) {
    if (is_rolled_back || context_.find_disk(disk_id) == nullptr) {
      disk.audit_time.reset();
      disk.due_time = {};
    }
  }
  std::vector<Listing> listings;
  for (const auto& [key, record] : context_.disks.get_records()) {
    AuditedDisk& disk = disks_[record.id];
    const DiskStatus* status = monitor_.find_status(record.id);
    if (is_rolled_back || status == nullptr || !status->failure.empty()) {
      disk.due_time = disk.manifest_refresh_time = {};
      continue;
    }
    if (status->catching_up_column_count > 0 || repair_.has_catch_ups(record.id)) {
      disk.due_time = std::min(disk.due_time,
                               now + context_.options.retry_delay_max / kAuditsPerStalledCatchUp);
    }
    if (std::exchange(disk.incarnation, status->incarnation) != status->incarnation) {
      disk.due_time = {};
      disk.manifest_refresh_time = now + context_.options.audit_interval;
    }
    if (disk.due_time <= now) {
      listings.push_back({record.id});
    }
  }
  // The longest wait first, so that no disk starves while more are due than fit into a batch.
  std::ranges::stable_sort(
      listings, {}, [this](const Listing& listing) { return disks_[listing.disk_id].due_time; });
  listings.resize(std::min(listings.size(), kBatchDiskCountMax.get()));
  for (Listing& listing : listings) {
    AuditedDisk& disk = disks_[listing.disk_id];
    disk.due_time = now + context_.options.audit_interval;
    if (disk.manifest_refresh_time <= now) {
      disk.manifest_refresh_time = disk.due_time;
      listing.refreshes_manifests = true;
    }
  }
  return listings;
}

Task<Result<void>> ColumnAuditor::list_columns(Listing& listing) {
  const ListColumnsRequest request{listing.disk_id, listing.refreshes_manifests};
  auto reply =
      co_await context_.call_disk(listing.disk_id, request, context_.options.request_timeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  repair_.record_catch_ups(listing.disk_id, reply->columns);
  for (ColumnSummary& column : reply->columns) {
    listing.columns[column.column_id] = std::move(column.state);
  }
  co_return {};
}

// The cache may only lag, so a read that follows the listings decides. Returns false if a
// record could not be read or marked.
Task<bool> ColumnAuditor::mark_outdated_records(const std::vector<Listing>& listings) {
  std::map<VolumeId, const VolumeRecord*> records;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    records[volume.id] = &volume;
  }
  struct LaterState {
    ColumnId column_id;
    ColumnState state;
  };
  std::map<std::string, std::vector<LaterState>> later_states;  // By volume name.
  for (const Listing& listing : listings) {
    for (const auto& [column_id, state] : listing.columns) {
      const auto record = records.find(column_id.volume_id);
      if (record != records.end() && !record->second->is_outdated &&
          is_record_behind(*record->second, column_id.index, state.generation, state.membership)) {
        later_states[record->second->name].push_back({column_id, state});
      }
    }
  }
  bool is_complete = true;
  for (const auto& entry : later_states) {
    const auto mark_outdated = [&](VolumeRecord& record) -> Result<void> {
      for (const auto& [column_id, state] : entry.second) {
        record.is_outdated |=
            record.id == column_id.volume_id &&
            is_record_behind(record, column_id.index, state.generation, state.membership);
      }
      return {};
    };
    const auto marked =
        co_await update_unchecked_volume(context_.metadata, entry.first, mark_outdated);
    is_complete &= marked.has_value();
  }
  co_return is_complete;
}

// Leaves in `listings` the columns of which the cached records do not name the disk as a member.
void ColumnAuditor::remove_member_columns(std::vector<Listing>& listings) {
  std::map<DiskId, Listing*> listings_by_disk;
  for (Listing& listing : listings) {
    listings_by_disk[listing.disk_id] = &listing;
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    if (volume.lifecycle == VolumeLifecycle::Deleting) {
      continue;
    }
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      for (const ColumnMember& member : volume.columns[index].members) {
        const auto listing = listings_by_disk.find(member.disk_id);
        if (listing == listings_by_disk.end()) {
          continue;
        }
        const ColumnId column_id{volume.id, index};
        const auto column = listing->second->columns.extract(column_id);
        if (volume.lifecycle == VolumeLifecycle::Ready &&
            (!column || column.mapped().membership.version < volume.columns[index].version)) {
          repair_.verify_replica(column_id, member.disk_id);
        }
      }
    }
  }
}

Task<Result<void>> ColumnAuditor::drop_orphan_columns(Listing& listing) {
  Result<void> last_failure;
  for (const auto& [column_id, state] : listing.columns) {
    const Result<void> result = co_await drop_orphan_column(listing, column_id);
    if (!result) {
      last_failure = result;
    }
    if (has_error_code(result, ErrorCode::Timeout) ||
        has_error_code(result, ErrorCode::Unavailable)) {
      break;
    }
  }
  if (last_failure) {
    record_unrecorded_volumes(listing);
  }
  co_return last_failure;
}

Task<Result<void>> ColumnAuditor::read_unrecorded_name(DiskId disk_id, ColumnId column_id) {
  if (column_id.index >= kLabeledColumnCount || unrecorded_names_.contains(column_id.volume_id)) {
    co_return {};
  }
  const ListLabelsRequest request{disk_id, column_id};
  const auto page = co_await context_.call_disk(disk_id, request, context_.options.request_timeout);
  FIRN_CO_RETURN_IF_ERROR(page);
  if (!page->labels.empty()) {
    if (const auto record = decode_record<VolumeRecord>(page->labels.front().label.record);
        record && record->id == column_id.volume_id) {
      unrecorded_names_[record->id] = record->name;
    }
  }
  co_return {};
}

void ColumnAuditor::record_unrecorded_volumes(Listing& listing) {
  AuditedDisk& disk = disks_[listing.disk_id];
  for (const VolumeId volume_id : listing.unrecorded_ids) {
    if (!disk.unrecorded_ids.contains(volume_id)) {
      spdlog::warn("disk {} keeps volume {}, which has no record and is not known to be deleted",
                   context_.describe_disk(listing.disk_id), format_id(volume_id));
    }
  }
  disk.unrecorded_ids = std::move(listing.unrecorded_ids);
  if (!disk.unrecorded_ids.empty()) {  // The operator may discard them.
    disk.due_time =
        std::min(disk.due_time, context_.runtime.get_time() + context_.options.retry_delay_max);
  }
}

// Otherwise a rebuild of the metadata could find only a version in which the dropped copy is
// active.
Task<Result<void>> ColumnAuditor::install_membership(VolumeRecord volume, uint32_t column_index) {
  size_t installed_count = 0;
  for (const ColumnMember& member : volume.columns[column_index].members) {
    if (member.state == MemberState::Active &&
        monitor_.get_condition(member.disk_id) == DiskCondition::Healthy) {
      const HeartbeatRequest request{make_replica_target(volume, column_index, member.disk_id)};
      const Result<void> installed =
          co_await context_.call_replica(request, context_.options.request_timeout);
      if (installed && ++installed_count == 2) {
        co_return {};
      }
    }
  }
  co_return make_error(ErrorCode::Conflict,
                       "fewer than two members have the version of volume {} column {}",
                       volume.name, column_index);
}

// Drops a replica that an unfinished widening has created. A new version of the first column makes
// that attempt fail. The disk rejects the drop if a later attempt or a writer has used the replica.
Task<Result<void>> ColumnAuditor::drop_unused_column(VolumeRecord volume, ReplicaTarget listed) {
  const uint32_t version = listed.state.membership.version;
  bool is_unused = false;
  const auto abort_widening = [&](VolumeRecord& record) -> Result<void> {
    is_unused = record.id == volume.id && !record.is_outdated && listed.state.generation == 0 &&
                listed.column_id.index >= record.columns.size() &&
                record.columns.front().version >= version;
    if (is_unused && record.columns.front().version == version) {
      ++record.columns.front().version;
    }
    return {};
  };
  FIRN_CO_RETURN_IF_ERROR(co_await update_volume(context_.metadata, volume.name, abort_widening));
  if (!is_unused) {
    co_return {};
  }
  // A later attempt has at least this version, and other members.
  DropColumnRequest request{listed};
  request.target.state.membership = {.version = version + 1};
  co_return co_await context_.call_replica(request, context_.options.request_timeout);
}

// Decides from linearizable reads that follow the listing. If the disk joins the column after the
// read, it has a newer state and rejects the request, or has not yet received any data.
Task<Result<void>> ColumnAuditor::drop_orphan_column(Listing& listing, ColumnId column_id) {
  if (listing.unrecorded_ids.contains(column_id.volume_id)) {
    co_return {};
  }
  const DiskId disk_id = listing.disk_id;
  DropColumnRequest request{make_deletion_target(column_id, disk_id)};
  const Result<KeyValue> tombstone =
      co_await context_.metadata.get(get_tombstone_key(column_id.volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (!tombstone->value) {
    const auto& records = context_.volumes.get_records();
    const auto cached = std::ranges::find(records, column_id.volume_id,
                                          [](const auto& entry) { return entry.second.id; });
    if (cached == records.end()) {
      const Result<bool> is_archived =
          co_await is_volume_archived(context_.metadata, column_id.volume_id);
      FIRN_CO_RETURN_IF_ERROR(is_archived);
      if (*is_archived) {
        co_return co_await context_.call_replica(request, context_.options.request_timeout);
      }
      listing.unrecorded_ids.insert(column_id.volume_id);
      co_return co_await read_unrecorded_name(disk_id, column_id);
    }
    const Result<VolumeRecord> volume =
        co_await get_unchecked_volume(context_.metadata, cached->first);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (volume->id != column_id.volume_id || volume->is_outdated) {
      co_return {};
    }
    if (column_id.index >= volume->columns.size()) {
      const ReplicaTarget listed{disk_id, column_id, listing.columns.at(column_id)};
      co_return co_await drop_unused_column(*volume, listed);
    }
    const ColumnMembership& membership = volume->columns[column_id.index];
    if (membership.find_member(disk_id) != nullptr) {
      co_return {};
    }
    if (membership.count_members(MemberState::Active) < kReplicaCount) {
      // Neither the repair nor a deletion of the volume requests an audit of this disk.
      TimePoint& due_time = disks_[disk_id].due_time;
      due_time = std::min(due_time, context_.runtime.get_time() + context_.options.retry_delay_max);
      co_return {};
    }
    const Result<void> installed = co_await install_membership(*volume, column_id.index);
    FIRN_CO_RETURN_IF_ERROR(installed);
    request.target = make_replica_target(*volume, column_id.index, disk_id);
  }
  co_return co_await context_.call_replica(request, context_.options.request_timeout);
}

}  // namespace firn
