#include "volume/snapshot/snapshot_device.h"

#include <algorithm>

namespace firn {
namespace {

Task<Result<std::unique_ptr<SnapshotDevice>>> create_device(VolumeEnvironment environment,
                                                            std::unique_ptr<SnapshotReader> reader,
                                                            SnapshotInfo snapshot,
                                                            std::optional<SnapshotInfo> base) {
  const SnapshotSelection selection{snapshot.id, base ? base->id : 0};
  const Result<void> selected =
      co_await run_with_timeout(environment.runtime, environment.options.recovery_timeout,
                                reader->select_snapshots(selection));
  FIRN_CO_RETURN_IF_ERROR(selected);
  co_return std::make_unique<SnapshotDevice>(environment, std::move(reader), std::move(snapshot),
                                             std::move(base));
}

}  // namespace

SnapshotDevice::SnapshotDevice(VolumeEnvironment environment,
                               std::unique_ptr<SnapshotReader> reader, SnapshotInfo snapshot,
                               std::optional<SnapshotInfo> base)
    : reader_(std::move(reader)),
      snapshot_(std::move(snapshot)),
      base_(std::move(base)),
      map_account_(*environment.options.memory_budget),
      overhead_queue_(environment.scheduler) {}

Task<Result<std::unique_ptr<SnapshotDevice>>> SnapshotDevice::open(VolumeEnvironment environment,
                                                                   VolumeRecord record,
                                                                   std::string name,
                                                                   std::string base_name) {
  auto reader = std::make_unique<SnapshotReader>(environment, std::move(record));
  const Result<void> opened = co_await reader->open();
  FIRN_CO_RETURN_IF_ERROR(opened);
  const Result<SnapshotInfo> snapshot = reader->find_snapshot(name);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  std::optional<SnapshotInfo> base;
  if (!base_name.empty()) {
    const Result<SnapshotInfo> found = reader->find_snapshot(base_name);
    FIRN_CO_RETURN_IF_ERROR(found);
    base = *found;
  }
  co_return co_await create_device(environment, std::move(reader), *snapshot, base);
}

Task<Result<std::unique_ptr<SnapshotDevice>>> SnapshotDevice::open(VolumeEnvironment environment,
                                                                   VolumeRecord record,
                                                                   SnapshotSelection selection) {
  auto reader = std::make_unique<SnapshotReader>(environment, record);
  const Result<void> opened = co_await reader->open();
  FIRN_CO_RETURN_IF_ERROR(opened);
  const std::vector<SnapshotInfo> snapshots = reader->list_snapshots();
  const auto snapshot = std::ranges::find(snapshots, selection.snapshot_id, &SnapshotInfo::id);
  const auto base = std::ranges::find(snapshots, selection.base_id, &SnapshotInfo::id);
  if (snapshot == snapshots.end() || (selection.base_id != 0 && base == snapshots.end())) {
    co_return make_error(ErrorCode::NotFound, "a snapshot of volume '{}' was deleted", record.name);
  }
  const std::optional base_info = base == snapshots.end() ? std::nullopt : std::optional(*base);
  co_return co_await create_device(environment, std::move(reader), *snapshot, base_info);
}

void SnapshotDevice::update_map_allowance(ReadAccess store, uint64_t offset, uint64_t size) {
  if (!store.map.access_range(offset / kSectorBytes, size / kSectorBytes)) {
    const BlockMap::MemoryUsage usage = store.map.get_memory_usage();
    store.map.set_memory_limit(map_account_.update(usage.used_bytes, 2 * usage.full_bytes));
  }
}

Task<Result<Buffer>> SnapshotDevice::read_in_order(uint64_t offset, uint64_t size,
                                                   ConnectionId /*connection_id*/,
                                                   ScatterList output) {
  Result<Buffer> content;
  const SnapshotReader::Operation read_view = [&](SnapshotView& view) -> Task<Result<void>> {
    update_map_allowance(view.store, offset, size);
    content = co_await view.reader.read(offset, size, nullptr, output);
    FIRN_CO_RETURN_IF_ERROR(content);
    co_return Result<void>{};
  };
  const Result<void> result = co_await reader_->run_operation(read_view);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return content;
}

Task<Result<std::vector<AllocationRun>>> SnapshotDevice::get_allocation(uint64_t offset,
                                                                        uint64_t size,
                                                                        size_t run_count_max) {
  Result<std::vector<AllocationRun>> runs;
  const SnapshotReader::Operation query_view = [&](SnapshotView& view) -> Task<Result<void>> {
    update_map_allowance(view.store, offset, kSectorBytes);
    runs = co_await view.reader.get_allocation(offset, size, run_count_max);
    FIRN_CO_RETURN_IF_ERROR(runs);
    co_return Result<void>{};
  };
  const Result<void> result = co_await reader_->run_operation(query_view);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return runs;
}

// Stops after the slice in which the first run ends.
Task<Result<std::vector<AllocationRun>>> SnapshotDevice::get_dirty_runs(uint64_t offset,
                                                                        uint64_t size) {
  constexpr uint64_t kSliceBytesMax = 64 * kMiB;
  std::vector<AllocationRun> runs;
  uint64_t position = offset;
  const auto extend_runs = [&](uint64_t end_offset, bool is_dirty) {
    if (end_offset > position) {
      if (runs.empty() || runs.back().allocated != is_dirty) {
        runs.push_back({0, is_dirty});
      }
      runs.back().size += end_offset - position;
      position = end_offset;
    }
  };
  while (position < offset + size && runs.size() <= 1) {
    const uint64_t end_offset = std::min(offset + size, position + kSliceBytesMax);
    const auto ranges = co_await list_changed_ranges(position, end_offset - position);
    FIRN_CO_RETURN_IF_ERROR(ranges);
    for (const ChangedRange& range : *ranges) {
      extend_runs(range.offset, false);
      extend_runs(range.offset + range.size, true);
    }
    extend_runs(end_offset, false);
  }
  co_return runs;
}

Task<Result<void>> SnapshotDevice::write(uint64_t /*offset*/, WritePayload /*payload*/,
                                         bool /*flush*/, ConnectionId /*connection_id*/) {
  return refuse_write();
}

Task<Result<void>> SnapshotDevice::write_zeroes(uint64_t /*offset*/, uint64_t /*size*/,
                                                bool /*flush*/, ConnectionId /*connection_id*/) {
  return refuse_write();
}

Task<Result<void>> SnapshotDevice::flush(ConnectionId /*connection_id*/) {
  co_return Result<void>{};
}

Task<Result<void>> SnapshotDevice::refuse_write() const {
  co_return make_error(ErrorCode::InvalidArgument, "snapshot {} is read-only", snapshot_.name);
}

}  // namespace firn
