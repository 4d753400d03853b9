#include "controller/unrecorded_clones.h"

#include <algorithm>

#include "base/threshold.h"
#include "controller/tombstone_archive.h"
#include "metadata/lost_column.h"
#include "volume/snapshot/snapshot_reader.h"

namespace firn {
namespace {

constexpr Threshold kParentConcurrency(16);

bool has_lost_column(const VolumeRecord& volume, const std::set<DiskId>& lost_disk_ids) {
  return std::ranges::any_of(volume.columns, [&](const ColumnMembership& column) {
    return is_column_lost(column, lost_disk_ids);
  });
}

Task<Result<std::vector<VolumeId>>> read_clone_ids(VolumeEnvironment environment,
                                                   VolumeRecord parent) {
  while (!environment.disks.get_disk_records().is_loaded()) {
    co_await environment.disks.get_disk_records().get_change_condition().wait();
  }
  SnapshotReader reader(environment, std::move(parent));
  const Result<void> opened = co_await reader.open();
  FIRN_CO_RETURN_IF_ERROR(opened);
  co_return reader.list_clone_ids();
}

}  // namespace

Task<Result<bool>> has_unrecorded_clone(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                                        VolumeRecord parent, Duration timeout) {
  DiskClient disks(runtime, metadata, rpc);
  const VolumeOptions options;
  WorkScheduler scheduler(runtime, options.work_slice);
  const VolumeEnvironment environment{runtime, metadata, disks, options, scheduler};
  const auto clone_ids =
      co_await run_with_timeout(runtime, timeout, read_clone_ids(environment, parent));
  FIRN_CO_RETURN_IF_ERROR(clone_ids);
  // A clone's record precedes its entry in the catalog, and its tombstone precedes the removal.
  const auto records = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  for (const VolumeId clone_id : *clone_ids) {
    if (std::ranges::count(*records, clone_id, &VolumeRecord::id) == 0) {
      const Result<bool> is_deleted = co_await is_volume_deleted(metadata, clone_id);
      FIRN_CO_RETURN_IF_ERROR(is_deleted);
      if (!*is_deleted) {
        co_return true;
      }
    }
  }
  co_return false;
}

Task<Result<std::vector<DeferredVolume>>> find_unrecorded_clones(Runtime& runtime,
                                                                 MetadataStore& metadata,
                                                                 RpcClient& rpc,
                                                                 std::set<DiskId> lost_disk_ids,
                                                                 Duration timeout) {
  auto parents = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(parents);
  const std::string prefix(kTombstonePrefix);
  const Result<KeyValueList> tombstones = co_await metadata.list(prefix);
  FIRN_CO_RETURN_IF_ERROR(tombstones);
  std::set<VolumeId> recorded_ids;
  for (const VolumeRecord& record : *parents) {
    recorded_ids.insert(record.id);
  }
  std::erase_if(*parents, [&](const VolumeRecord& record) {
    return !record.has_had_clones || has_tombstone(*tombstones, record.id) ||
           has_lost_column(record, lost_disk_ids);
  });

  std::vector<DeferredVolume> deferred;
  if (parents->empty()) {
    co_return deferred;
  }
  DiskClient disks(runtime, metadata, rpc);
  const VolumeOptions options;
  WorkScheduler scheduler(runtime, options.work_slice);
  const VolumeEnvironment environment{runtime, metadata, disks, options, scheduler};
  const auto check_parent = [&](size_t index) -> Task<Result<void>> {
    const VolumeRecord& parent = (*parents)[index];
    const auto clone_ids =
        co_await run_with_timeout(runtime, timeout, read_clone_ids(environment, parent));
    if (clone_ids) {
      for (const VolumeId clone_id : *clone_ids) {
        if (!recorded_ids.contains(clone_id) && !has_tombstone(*tombstones, clone_id)) {
          deferred.push_back(
              {clone_id, "", fmt::format("no responding disk has this clone of {}", parent.name)});
        }
      }
    } else if (clone_ids.error().code != ErrorCode::DataLoss &&
               clone_ids.error().code != ErrorCode::Corrupt) {
      deferred.push_back({parent.id, parent.name,
                          fmt::format("cannot list its clones: {}; start the controllers, so that "
                                      "they replace lost disks",
                                      clone_ids.error().message)});
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(parents->size(), kParentConcurrency.get(), check_parent);
  co_return deferred;
}

}  // namespace firn
