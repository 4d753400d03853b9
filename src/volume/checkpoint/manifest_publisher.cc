#include "volume/checkpoint/manifest_publisher.h"

#include <algorithm>

#include "base/backoff.h"

namespace firn {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kRetryIntervalMin = 200ms;
constexpr Duration kRetryIntervalMax = 30s;
constexpr Duration kCollectCost = 30ns;
constexpr Duration kUpdateCost = 150ns;
constexpr Duration kSendCost = 30ns;
constexpr Duration kMemberPollInterval = 10ms;
constexpr double kUrgentFreeFractionMax = 0.25;

// False if the disk has left the write set, or is silent while space is scarce.
bool is_member_awaited(const ColumnSet& columns, uint32_t column_index, DiskId disk_id,
                       TimePoint now) {
  const std::vector<ColumnSet::Replica>& write_set = columns.get_write_set(column_index);
  const auto replica = std::ranges::find(write_set, disk_id, &ColumnSet::Replica::disk_id);
  return replica != write_set.end() &&
         (columns.get_space_offer().mean_free_fraction >= kUrgentFreeFractionMax ||
          !columns.is_silent(*replica, now));
}

}  // namespace

Task<> ManifestPublisher::publish(GenerationStamp stamp) {
  const ExtentTable::ManifestChanges table_changes = store_.extents.take_manifest_changes();
  const ExtentId horizon = store_.writer.get_allocator().get_next_extent_id();
  std::vector<ColumnChanges> changes(columns_.size());
  for (const ExtentTable::RemovedExtent& extent : table_changes.removed_extents) {
    changes[extent.column_index].removed_ids.push_back(extent.id);
    if (work_.add_cost(kCollectCost)) {
      co_await work_.wait_for_slice();
    }
  }
  for (const uint32_t index : table_changes.changed_indexes) {
    if (const Extent& extent = store_.extents.get(index);
        extent.exists && !store_.extents.is_inherited(extent) && extent.id < horizon) {
      changes[extent.column_index].extents.push_back(
          {extent.id, extent.nonce, extent.kind, extent.stored_blocks});
    }
    if (work_.add_cost(kCollectCost)) {
      co_await work_.wait_for_slice();
    }
  }
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    ColumnProgress& column = columns_[index];
    const auto row_count =
        std::ssize(changes[index].extents) + std::ssize(changes[index].removed_ids);
    if (row_count == 0 && column.base_stamp) {
      continue;
    }
    co_await update_manifest(column, changes[index], stamp, horizon);
    if (!std::exchange(column.sender_running, true)) {
      senders_.spawn(send_manifests(index));
    }
    if (work_.add_cost(kColumnRequestCost + (row_count * kSendCost))) {
      co_await work_.wait_for_slice();
    }
  }
}

Task<> ManifestPublisher::update_manifest(ColumnProgress& column, const ColumnChanges& changes,
                                          GenerationStamp stamp, ExtentId horizon) {
  column.is_updating = true;
  // A delta is a single request.
  if (!column.base_stamp ||
      column.change_stamps.size() + changes.extents.size() + changes.removed_ids.size() >
          store_.environment.options.manifest_page_row_count) {
    column.base_stamp = stamp;
    column.change_stamps.clear();
  }
  const auto record_change = [&](ExtentId extent_id) {
    if (column.base_stamp != stamp) {
      column.change_stamps[extent_id] = stamp;
    }
    return work_.add_cost(kUpdateCost);
  };
  for (const ExtentId extent_id : changes.removed_ids) {
    column.manifest.extents.erase(extent_id);
    if (record_change(extent_id)) {
      co_await work_.wait_for_slice();
    }
  }
  for (const ManifestExtent& extent : changes.extents) {
    column.manifest.put_extent(extent);
    if (record_change(extent.extent_id)) {
      co_await work_.wait_for_slice();
    }
  }
  column.manifest.stamp = stamp;
  column.manifest.horizon = horizon;
  column.is_updating = false;
  column.awaiting_first_attempt = true;
  column.manifest_replaced.notify_all();
}

Task<> ManifestPublisher::wait_until_sent() {
  while (std::ranges::any_of(columns_, &ColumnProgress::awaiting_first_attempt)) {
    co_await attempt_finished_.wait();
  }
}

Task<> ManifestPublisher::wait_until_updated(ColumnProgress& column) {
  while (column.is_updating) {
    co_await column.manifest_replaced.wait();
  }
}

std::optional<ManifestDelta> ManifestPublisher::build_delta(const ColumnProgress& column) {
  const IndexedManifest& manifest = column.manifest;
  if (column.base_stamp == manifest.stamp) {
    return std::nullopt;
  }
  ManifestDelta delta{*column.base_stamp, {manifest.stamp, manifest.horizon}};
  for (const auto& [extent_id, change_stamp] : column.change_stamps) {
    if (const ManifestExtent* extent = manifest.find_extent(extent_id)) {
      delta.changes.extents.push_back(*extent);
    } else {
      delta.removed_ids.push_back(extent_id);
    }
  }
  return delta;
}

Task<> ManifestPublisher::send_manifests(uint32_t column_index) {
  Runtime& runtime = store_.environment.runtime;
  ColumnProgress& column = columns_[column_index];
  for (Duration retry_interval = kRetryIntervalMin;;) {
    co_await runtime.yield();
    co_await wait_until_updated(column);
    const GenerationStamp stamp = column.manifest.stamp;
    const std::optional<ManifestDelta> delta = build_delta(column);
    // The other members free no further space until this attempt has ended.
    const auto update = [&](DiskId disk_id) -> Task<Result<void>> {
      std::optional<Result<void>> updated;
      Condition finished;
      TaskScope request;
      request.spawn(store_result(update_member(column_index, disk_id, delta), updated, finished));
      while (!updated &&
             (column.manifest.stamp == stamp ||
              is_member_awaited(store_.columns, column_index, disk_id, runtime.get_time()))) {
        co_await runtime.wait_for(finished, kMemberPollInterval);
      }
      co_return updated.value_or(make_error(
          ErrorCode::Timeout, "disk {} has not stored the manifest", format_id(disk_id)));
    };
    const Result<void> result = co_await store_.columns.run_on_write_set(column_index, update);
    if (result && column.base_stamp < stamp) {
      column.base_stamp = stamp;
      std::erase_if(column.change_stamps, [&](const auto& entry) { return entry.second <= stamp; });
    }
    if (column.manifest.stamp != stamp) {
      continue;
    }
    column.awaiting_first_attempt = false;
    attempt_finished_.notify_all();
    if (result) {
      break;
    }
    co_await runtime.wait_for(column.manifest_replaced, retry_interval);
    retry_interval = increase_backoff(retry_interval, kRetryIntervalMin, kRetryIntervalMax);
  }
  column.sender_running = false;
}

template <typename Request>
Task<Result<typename Request::Reply>> ManifestPublisher::call_member(uint32_t column_index,
                                                                     DiskId disk_id,
                                                                     Request request) {
  return run_with_timeout(
      store_.environment.runtime, kRequestTimeout,
      store_.columns.call_member(column_index, disk_id, std::move(request), BufferChain()));
}

Task<Result<void>> ManifestPublisher::update_member(uint32_t column_index, DiskId disk_id,
                                                    const std::optional<ManifestDelta>& delta) {
  if (delta) {
    const PutManifestDeltaRequest request{.delta = *delta};
    const Result<ManifestUpdateReply> reply = co_await call_member(column_index, disk_id, request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->is_stored) {
      co_return Result<void>{};
    }
  }
  co_await wait_until_updated(columns_[column_index]);
  PutManifestRequest request{.manifest = columns_[column_index].manifest.to_manifest()};
  if (request.manifest.extents.size() > store_.environment.options.manifest_page_row_count) {
    co_return co_await send_pages(column_index, disk_id, request.manifest);
  }
  auto call = call_member(column_index, disk_id, std::move(request));
  const Result<ReplicaReply> reply = co_await call;
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>{};
}

Task<Result<void>> ManifestPublisher::send_pages(uint32_t column_index, DiskId disk_id,
                                                 const Manifest& manifest) {
  const uint32_t page_row_count = store_.environment.options.manifest_page_row_count;
  PutManifestPageRequest request{.total_row_count = static_cast<uint32_t>(manifest.extents.size())};
  for (; request.first_row < request.total_row_count; request.first_row += page_row_count) {
    request.page = slice_manifest(manifest, request.first_row, page_row_count);
    const Result<ManifestUpdateReply> reply = co_await call_member(column_index, disk_id, request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->is_stored) {
      co_return Result<void>{};
    }
  }
  co_return make_error(ErrorCode::Conflict, "disk {} did not store a manifest of {} rows",
                       format_id(disk_id), request.total_row_count);
}

}  // namespace firn
