#include "controller/column_auditor.h"

#include <algorithm>

namespace firn {
namespace {

// Bounds the listings in memory. One pass over the volume records serves a whole batch.
constexpr size_t kBatchDiskCountMax = 128;

}  // namespace

ColumnAuditor::ColumnAuditor(ClusterContext& context, const DiskMonitor& monitor,
                             RepairScheduler& repair)
    : context_(context), monitor_(monitor), repair_(repair) {
  tasks_.spawn(run_audits());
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
    co_await run_in_parallel(listings.size(), listings.size(), list);
    remove_member_columns(listings);
    co_await run_in_parallel(listings.size(), context_.options.metadata_concurrency, drop);
  }
}

std::vector<ColumnAuditor::Listing> ColumnAuditor::select_due_disks() {
  for (const DiskId disk_id : repair_.take_removed_members()) {
    request_audit(disk_id);
  }
  const TimePoint now = context_.runtime.get_time();
  std::vector<Listing> listings;
  for (const auto& [key, record] : context_.disks.get_records()) {
    AuditedDisk& disk = disks_[record.id];
    const DiskStatus* status = monitor_.find_status(record.id);
    if (status == nullptr || !status->failure.empty()) {
      disk.due_time = {};
    } else if ((disk.due_time <= now || disk.incarnation != status->incarnation) &&
               listings.size() < kBatchDiskCountMax) {
      disk = {status->incarnation, now + context_.options.audit_interval};
      listings.push_back({record.id});
    }
  }
  return listings;
}

Task<Result<void>> ColumnAuditor::list_columns(Listing& listing) {
  const ListColumnsRequest request{listing.disk_id};
  auto reply =
      co_await context_.call_disk(listing.disk_id, request, context_.options.request_timeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  for (ColumnSummary& column : reply->columns) {
    listing.columns[column.column_id] = std::move(column.state);
  }
  co_return {};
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

Task<Result<void>> ColumnAuditor::drop_orphan_columns(const Listing& listing) {
  Result<void> last_failure;
  for (const auto& [column_id, state] : listing.columns) {
    const Result<void> result = co_await drop_orphan_column(listing.disk_id, column_id);
    if (!result) {
      last_failure = result;
    }
    if (has_error_code(result, ErrorCode::Timeout) ||
        has_error_code(result, ErrorCode::Unavailable)) {
      break;
    }
  }
  co_return last_failure;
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

// Decides from linearizable reads that follow the listing. If the disk joins the column after the
// read, it has a newer state and rejects the request, or has not yet received any data.
Task<Result<void>> ColumnAuditor::drop_orphan_column(DiskId disk_id, ColumnId column_id) {
  DropColumnRequest request{make_deletion_target(column_id, disk_id)};
  const Result<KeyValue> tombstone =
      co_await context_.metadata.get(get_tombstone_key(column_id.volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (!tombstone->value) {
    const auto& records = context_.volumes.get_records();
    const auto cached = std::ranges::find(records, column_id.volume_id,
                                          [](const auto& entry) { return entry.second.id; });
    if (cached == records.end()) {
      spdlog::warn("disk {} keeps column {} of volume {}, which has no record and was not deleted",
                   context_.describe_disk(disk_id), column_id.index,
                   format_id(column_id.volume_id));
      co_return {};
    }
    const Result<VolumeRecord> volume = co_await get_volume(context_.metadata, cached->first);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (volume->id != column_id.volume_id || column_id.index >= volume->columns.size()) {
      co_return {};
    }
    const ColumnMembership& membership = volume->columns[column_id.index];
    if (membership.find_member(disk_id) != nullptr ||
        membership.count_members(MemberState::Active) < kReplicaCount) {
      co_return {};
    }
    const Result<void> installed = co_await install_membership(*volume, column_id.index);
    FIRN_CO_RETURN_IF_ERROR(installed);
    request.target = make_replica_target(*volume, column_id.index, disk_id);
  }
  co_return co_await context_.call_replica(request, context_.options.request_timeout);
}

}  // namespace firn
