#include "controller/tombstone_collector.h"

#include <algorithm>

#include "controller/tombstone_archive.h"
#include "controller/volume_events.h"
#include "metadata/rebuild_state.h"

namespace firn {

TombstoneCollector::TombstoneCollector(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_collections());
}

Task<> TombstoneCollector::run_collections() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.audit_interval);
    const Result<void> collected = co_await collect_tombstones();
    if (!collected) {
      spdlog::info("keeping the tombstones of deleted volumes: {}", collected.error().message);
    }
    if (const Result<void> removed = co_await collect_volume_events(context_); !removed) {
      spdlog::info("keeping the keys under {}: {}", kVolumeEventPrefix, removed.error().message);
    }
  }
}

Task<Result<void>> TombstoneCollector::collect_tombstones() {
  const std::string prefix(kTombstonePrefix);
  Result<KeyValueList> listing = co_await context_.metadata.list(prefix);
  FIRN_CO_RETURN_IF_ERROR(listing);
  FIRN_CO_RETURN_IF_ERROR(co_await delete_recreated_records(*listing));
  // The interval lets requests that were in flight during a deletion reach their disks.
  const Revision revision_max = std::exchange(previous_revision_, listing->revision);
  std::vector<KeyValue>& entries = listing->entries;
  std::ranges::stable_sort(entries, std::greater{}, &KeyValue::revision);
  Tombstones tombstones;
  for (size_t index = context_.options.kept_tombstone_count; index < entries.size(); ++index) {
    const Result<VolumeId> volume_id = parse_id(entries[index].key.substr(prefix.size()));
    if (volume_id && entries[index].revision <= revision_max) {
      tombstones[*volume_id] = entries[index].revision;
    }
  }
  if (tombstones.empty()) {
    co_return {};
  }
  FIRN_CO_RETURN_IF_ERROR(co_await exclude_stored_volumes(tombstones));
  std::set<VolumeId> volume_ids;
  for (const auto& [volume_id, revision] : tombstones) {
    volume_ids.insert(volume_id);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await archive_volume_ids(context_.metadata, volume_ids));
  const std::optional<std::string> deletion;
  for (const auto& [volume_id, revision] : tombstones) {
    const Result<Revision> removed = co_await context_.metadata.compare_and_swap(
        get_tombstone_key(volume_id), revision, deletion);
    FIRN_CO_RETURN_IF_ERROR(removed);
  }
  co_return {};
}

// A rebuild's write with an unknown outcome can create a record again after its deletion.
Task<Result<void>> TombstoneCollector::delete_recreated_records(const KeyValueList& tombstones) {
  std::map<std::string, VolumeId> recreated_ids;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    if (volume.lifecycle != VolumeLifecycle::Deleting && !volume.is_retired() &&
        has_tombstone(tombstones, volume.id)) {
      recreated_ids[name] = volume.id;
    }
  }
  for (const auto& entry : recreated_ids) {
    const auto mark_deleting = [&](VolumeRecord& volume) -> Result<void> {
      if (volume.id == entry.second) {
        volume.lifecycle = VolumeLifecycle::Deleting;
      }
      return {};
    };
    const auto marked = co_await update_volume(context_.metadata, entry.first, mark_deleting);
    FIRN_CO_RETURN_IF_ERROR(marked);
  }
  co_return {};
}

Task<Result<void>> TombstoneCollector::exclude_stored_volumes(Tombstones& tombstones) {
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_rebuilding);
  if (*is_rebuilding) {
    co_return make_error(ErrorCode::Busy, "the rebuild of the metadata is incomplete");
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    tombstones.erase(volume.id);
    // A parent releases a deleted clone on the evidence of its tombstone.
    if (volume.has_had_clones && volume.reclaim_request_count != 0) {
      co_return make_error(ErrorCode::Busy, "volume {} may still have to release clones", name);
    }
  }
  const auto disks = co_await list_records<DiskRecord>(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const std::function<Task<Result<void>>(size_t)> list = [&](size_t index) -> Task<Result<void>> {
    const DiskRecord& disk = (*disks)[index];
    if (disk.state == DiskState::Lost) {
      co_return {};
    }
    const ListColumnsRequest request{disk.id};
    const auto reply =
        co_await context_.call_disk(disk.id, request, context_.options.request_timeout);
    FIRN_CO_RETURN_IF_ERROR(reply);
    for (const ColumnSummary& column : reply->columns) {
      tombstones.erase(column.column_id.volume_id);
    }
    co_return {};
  };
  co_return co_await run_in_parallel(disks->size(), context_.options.metadata_concurrency, list);
}

}  // namespace firn
