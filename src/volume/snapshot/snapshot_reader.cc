#include "volume/snapshot/snapshot_reader.h"

#include <algorithm>

#include "base/backoff.h"
#include "rpc/transient_error.h"
#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/recovery/recovery.h"
#include "volume/recovery/replicated_root.h"
#include "volume/snapshot/snapshot_manager.h"
#include "volume/snapshot/snapshot_references.h"

namespace firn {
namespace {

// A read of a deleted extent waits while one member is unreachable, so a slow operation also makes
// the reader look for a newer root.
constexpr Duration kRefreshDelayMin = 1s;
constexpr Duration kRefreshDelayMax = 16s;
constexpr Duration kViewPollInterval = 100ms;

// Whether `newer` keeps every extent that the snapshots of `older` refer to.
bool keeps_snapshots(const SnapshotCatalog& newer, const SnapshotCatalog& older) {
  const auto is_kept = [&](const SnapshotEntry& snapshot) {
    const auto entry = std::ranges::find(newer.snapshots, snapshot.id, &SnapshotEntry::id);
    return entry != newer.snapshots.end() && entry->directory.top == snapshot.directory.top;
  };
  return std::ranges::all_of(older.snapshots, is_kept);
}

uint64_t count_own_bytes(const VolumeStore& store, std::span<const Fragment> fragments) {
  const ExtentTable& extents = store.extents;
  const bool is_clone = !store.catalog.ancestors.empty();
  uint64_t sector_count = 0;
  for (const Fragment fragment : fragments) {
    const bool is_inherited =
        is_clone && extents.is_inherited(extents.get(fragment.get_location().extent_index));
    sector_count += is_inherited ? 0 : fragment.get_sector_count();
  }
  return sector_count * kSectorBytes;
}

Task<Result<ListSnapshotsRequest::Reply>> measure_snapshots(SnapshotView& view) {
  MapHistory history(view.store, view.work);
  const Result<void> loaded = co_await load_snapshot_maps(history, view.store.catalog.snapshots);
  FIRN_CO_RETURN_IF_ERROR(loaded);
  std::vector<SnapshotUsage> usages(view.store.catalog.snapshots.size());
  // `referenced_bytes` first holds the difference from the previous snapshot, modulo 2^64.
  const MapHistory::StoredPageVisitor measure_page =
      [&](uint32_t page_index,
          std::span<MapHistory::StoredVersion> versions) -> Task<Result<void>> {
    PageReferences references(&view.moves);
    uint64_t previous_bytes = 0;
    for (size_t index = 0; index < versions.size(); ++index) {
      const MapHistory::StoredVersion& version = versions[index];
      const std::vector<Fragment> parts = references.add_version(version.changes, version.is_delta);
      FIRN_CO_RETURN_IF_ERROR(history.validate_fragments(page_index, parts));
      SnapshotUsage& usage = usages[history.get_versions(page_index)[index].first_map_index];
      const uint64_t size = uint64_t{references.get_mapped_sector_count()} * kSectorBytes;
      usage.referenced_bytes += size - std::exchange(previous_bytes, size);
      usage.used_bytes += count_own_bytes(view.store, parts);
      if (view.work.add_cost(std::ssize(version.changes) * PageReferences::kFragmentCost)) {
        co_await view.work.wait_for_slice();
      }
    }
    co_return Result<void>{};
  };
  const MapHistory::ScanOptions options;
  const Result<void> scanned = co_await history.scan_stored_pages(options, measure_page);
  FIRN_CO_RETURN_IF_ERROR(scanned);
  for (size_t index = 1; index < usages.size(); ++index) {
    usages[index].referenced_bytes += usages[index - 1].referenced_bytes;
  }
  ListSnapshotsRequest::Reply reply{{}, std::move(usages)};
  co_return reply;
}

std::vector<SnapshotInfo> describe_snapshots(const SnapshotCatalog& catalog) {
  std::vector<SnapshotInfo> snapshots;
  snapshots.reserve(catalog.snapshots.size());
  for (const SnapshotEntry& snapshot : catalog.snapshots) {
    snapshots.push_back(describe_snapshot(catalog, snapshot));
  }
  return snapshots;
}

}  // namespace

void append_changed_range(std::vector<ChangedRange>& ranges, ChangedRange range) {
  if (!ranges.empty() && ranges.back().allocated == range.allocated &&
      ranges.back().offset + ranges.back().size == range.offset) {
    ranges.back().size += range.size;
  } else {
    ranges.push_back(range);
  }
}

SnapshotView::SnapshotView(VolumeEnvironment environment, const VolumeRecord& record)
    : store(environment, record, ColumnRole::Follower),
      work(*store.environment.work_group, WorkClass::Background) {}

Result<const SnapshotEntry*> SnapshotView::find_snapshot(SnapshotId id) const {
  const auto entry = std::ranges::find(store.catalog.snapshots, id, &SnapshotEntry::id);
  if (entry == store.catalog.snapshots.end()) {
    return make_error(ErrorCode::NotFound, "snapshot {} of volume '{}' was deleted", format_id(id),
                      store.name);
  }
  return &*entry;
}

Task<Result<void>> SnapshotReader::open() {
  const Duration timeout = 2 * environment_.options.recovery_timeout;
  const auto view = co_await run_with_timeout(environment_.runtime, timeout, load_view());
  if (has_error_code(view, ErrorCode::Timeout)) {
    co_return make_error(ErrorCode::Unavailable,
                         "cannot read the snapshots of volume {}: {}; `firn status` lists the "
                         "disks that do not respond",
                         record_.name, view.error().message);
  }
  FIRN_CO_RETURN_IF_ERROR(view);
  view_ = *view;
  co_return Result<void>{};
}

// The directory of a root is deleted soon after the next one is committed.
Task<Result<std::shared_ptr<SnapshotView>>> SnapshotReader::load_view() {
  std::optional<GenerationStamp> failed_stamp;
  Result<void> loaded;
  for (Duration timeout = kRefreshDelayMin;;) {
    const auto view = std::make_shared<SnapshotView>(environment_, record_);
    if (view_) {
      view->store.ancestors.copy_records(view_->store.ancestors);
    }
    Result<Root> root;
    const auto find_root = [&]() -> Task<Result<void>> {
      const HistoryPolicy policy = view_ ? HistoryPolicy::Assume : HistoryPolicy::Confirm;
      root = co_await fence_columns(view->store, RecoveryMode::Follow, policy);
      if (root && root_policy_ == RootPolicy::Replicated) {
        root = co_await find_replicated_root(view->store, *root);
      }
      co_return root ? Result<void>() : forward_error(root);
    };
    const Result<void> found = co_await run_recovery_step(view->store, find_root());
    if (!view->store.columns.check_health()) {
      co_return make_error(ErrorCode::NotFound, "volume '{}' was deleted", record_.name);
    }
    // A newer writer may have stored its root on columns that `record_` lacks.
    Result<void> record_check;
    if (view->store.columns.get_generation() > record_.generation) {
      const auto record =
          co_await get_volume_by_id(environment_.metadata, record_.name, record_.id);
      // The selected snapshot has the same content under every root that can still be read.
      if (!record && (!view_ || !is_transient(record.error()))) {
        co_return forward_error(record);
      }
      record_check = record ? Result<void>() : forward_error(record);
      if (record && record->get_usable_column_count() >= view->store.columns.size()) {
        record_ = *record;
      }
      if (record_.get_usable_column_count() > view->store.columns.size()) {
        continue;
      }
    }
    FIRN_CO_RETURN_IF_ERROR(found);
    if (root->tail_extent_counters.size() > view->store.columns.size()) {
      FIRN_CO_RETURN_IF_ERROR(record_check);
    }
    if (root->stamp == failed_stamp) {
      co_return forward_error(loaded);
    }
    loaded = co_await run_with_timeout(environment_.runtime, timeout, load_root(*view, *root));
    // A view that changes nothing must be the latest, because it lets a failed read end.
    if (loaded && (record_check || !keeps_snapshots(view->store.catalog, view_->store.catalog))) {
      co_return view;
    }
    if (!has_error_code(loaded, ErrorCode::Timeout)) {
      FIRN_CO_RETURN_IF_ERROR(record_check);
    }
    if (loaded.error().code == ErrorCode::NotFound) {
      co_return forward_error(loaded);
    }
    if (loaded.error().code == ErrorCode::Timeout) {
      timeout = increase_backoff(timeout, 0ns, kRefreshDelayMax);
    } else {
      failed_stamp = root->stamp;
    }
  }
}

Task<Result<void>> SnapshotReader::load_root(SnapshotView& view, const Root& root) {
  const Result<Directory> directory = co_await load_tables(view.store, root);
  FIRN_CO_RETURN_IF_ERROR(directory);
  Result<MoveTable> moves = co_await MoveTable::load(view.store);
  FIRN_CO_RETURN_IF_ERROR(moves);
  view.moves = std::move(*moves);
  co_return co_await load_selection(view);
}

Task<Result<void>> SnapshotReader::load_selection(SnapshotView& view) {
  if (selection_.snapshot_id == 0) {
    co_return Result<void>{};
  }
  const auto snapshot = view.find_snapshot(selection_.snapshot_id);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  const auto directory = co_await read_stored<Directory>(view.store, (*snapshot)->directory);
  FIRN_CO_RETURN_IF_ERROR(directory);
  // A deleted base fails only the comparison.
  if (const auto base = view.find_snapshot(selection_.base_id)) {
    const std::vector<SnapshotEntry> entries{**base, **snapshot};
    const Result<void> loaded =
        co_await load_snapshot_maps(view.comparison.emplace(view.store, view.work), entries);
    FIRN_CO_RETURN_IF_ERROR(loaded);
  }
  if ((*snapshot)->size_bytes > kVolumeBytesMax) {
    co_return make_error(ErrorCode::Corrupt, "snapshot {} has size_bytes={}", (*snapshot)->name,
                         (*snapshot)->size_bytes);
  }
  // The volume may have grown since its record was read.
  view.store.map.grow(std::max(view.store.size_bytes, (*snapshot)->size_bytes));
  view.is_selected = true;
  co_return view.store.map.load_directory(*directory);
}

std::vector<SnapshotInfo> SnapshotReader::list_snapshots() const {
  return describe_snapshots(view_->store.catalog);
}

Result<SnapshotInfo> SnapshotReader::find_snapshot(const std::string& name) const {
  const SnapshotCatalog& catalog = view_->store.catalog;
  const auto entry = std::ranges::find(catalog.snapshots, name, &SnapshotEntry::name);
  if (entry == catalog.snapshots.end()) {
    return make_missing_snapshot_error(record_.name, name);
  }
  return describe_snapshot(catalog, *entry);
}

Task<Result<void>> SnapshotReader::select_snapshots(SnapshotSelection selection) {
  selection_ = selection;
  const Operation load = [this](SnapshotView& view) -> Task<Result<void>> {
    if (view.is_selected) {
      co_return Result<void>{};
    }
    co_return co_await load_selection(view);
  };
  return run_operation(load);
}

Task<Result<void>> SnapshotReader::run_operation(Operation operation) {
  Runtime& runtime = environment_.runtime;
  while (true) {
    const std::shared_ptr<SnapshotView> view = view_;
    std::optional<Result<void>> result;
    Condition finished;
    TaskScope scope;
    scope.spawn(store_result(operation(*view), result, finished));
    Duration delay = kRefreshDelayMin;
    for (TimePoint refresh_time = runtime.get_time() + delay; !result && view == view_;) {
      co_await runtime.wait_for(finished, kViewPollInterval);
      if (!result && runtime.get_time() >= refresh_time) {
        if (has_error_code(refresh_result_, ErrorCode::NotFound)) {
          co_return refresh_result_;
        }
        start_refresh();
        delay = increase_backoff(delay, kRefreshDelayMin, kRefreshDelayMax);
        refresh_time = runtime.get_time() + delay;
      }
    }
    if (result && *result) {
      co_return *result;
    }
    // Only a refresh that starts after the failure proves that the view was current.
    for (const uint64_t count = started_refresh_count_;
         view == view_ && finished_refresh_count_ <= count;) {
      start_refresh();
      if (!refresh_.empty()) {
        co_await refresh_finished_.wait();
      }
    }
    if (view != view_) {
      continue;
    }
    if (refresh_result_) {
      co_return *result;
    }
    const ErrorCode code = refresh_result_.error().code;
    if (code != ErrorCode::Unavailable && code != ErrorCode::Timeout) {
      co_return refresh_result_;
    }
    co_await runtime.sleep_for(kRefreshDelayMin);
  }
}

void SnapshotReader::start_refresh() {
  if (refresh_.empty()) {
    refresh_.spawn(refresh_view());
  }
}

Task<> SnapshotReader::refresh_view() {
  ++started_refresh_count_;
  // The view learns the current memberships from the disks, or else from the metadata store.
  const Result<std::shared_ptr<SnapshotView>> view = co_await load_view();
  refresh_result_ = view ? Result<void>() : forward_error(view);
  if (view && !keeps_snapshots((*view)->store.catalog, view_->store.catalog)) {
    view_ = *view;
  }
  ++finished_refresh_count_;
  refresh_finished_.notify_all();
}

Task<Result<ListSnapshotsRequest::Reply>> SnapshotReader::measure_usage() {
  ListSnapshotsRequest::Reply reply;
  const Operation measure = [&](SnapshotView& view) -> Task<Result<void>> {
    auto measurement = co_await measure_snapshots(view);
    FIRN_CO_RETURN_IF_ERROR(measurement);
    reply = std::move(*measurement);
    reply.snapshots = describe_snapshots(view.store.catalog);
    co_return Result<void>{};
  };
  const Result<void> measured = co_await run_operation(measure);
  FIRN_CO_RETURN_IF_ERROR(measured);
  co_return reply;
}

Task<Result<std::vector<ChangedRange>>> SnapshotReader::list_changed_ranges(uint64_t offset,
                                                                            uint64_t size) {
  constexpr uint64_t kPageBytes = uint64_t{kPageSectors} * kSectorBytes;
  std::vector<ChangedRange> ranges;
  const Operation compare = [&](SnapshotView& view) -> Task<Result<void>> {
    FIRN_CO_RETURN_IF_ERROR(view.find_snapshot(selection_.base_id));
    ranges.clear();
    const MapHistory::PageVisitor compare_page =
        [&](uint32_t page_index, std::span<std::vector<Fragment>> versions) -> Task<> {
      // One of the snapshots may date from after the sweep that copied these sectors.
      view.moves.translate(versions[0]);
      view.moves.translate(versions[1]);
      const uint64_t page_offset = page_index * kPageBytes;
      for (const Fragment change : compare_fragments(versions[0], versions[1])) {
        const uint64_t start = std::max(offset, page_offset + (change.get_start() * kSectorBytes));
        const uint64_t end =
            std::min(offset + size, page_offset + (change.get_end() * kSectorBytes));
        if (start < end) {
          append_changed_range(ranges, {start, end - start, !change.is_hole()});
        }
      }
      co_return;
    };
    const MapHistory::ScanOptions options{
        .first_page_index = static_cast<uint32_t>(offset / kPageBytes),
        .end_page_index = static_cast<uint32_t>(divide_rounding_up(offset + size, kPageBytes)),
        .skip_unchanged_pages = true};
    co_return co_await view.comparison->scan_pages(options, compare_page);
  };
  const Result<void> compared = co_await run_operation(compare);
  FIRN_CO_RETURN_IF_ERROR(compared);
  co_return ranges;
}

}  // namespace firn
