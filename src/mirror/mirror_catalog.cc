#include "mirror/mirror_catalog.h"

#include <algorithm>

namespace firn {

Task<Result<MirrorCatalog>> MirrorCatalog::load(MirrorContext& context,
                                                std::vector<VolumeRecord> volumes) {
  const VolumeEnvironment environment = co_await context.get_volume_environment();
  MirrorCatalog catalog;
  catalog.snapshots.resize(volumes.size());
  const auto load_volume = [&](size_t index) -> Task<Result<void>> {
    SnapshotReader reader(environment, volumes[index]);
    const Result<void> opened = co_await reader.open();
    FIRN_CO_RETURN_IF_ERROR(opened);
    catalog.snapshots[index] = reader.list_snapshots();
    co_return Result<void>();
  };
  const Result<void> loaded = co_await run_for_volumes(volumes, load_volume);
  FIRN_CO_RETURN_IF_ERROR(loaded);
  co_return catalog;
}

const SnapshotInfo* MirrorCatalog::find_snapshot(size_t volume_index, std::string_view name) const {
  const auto snapshot = std::ranges::find(snapshots[volume_index], name, &SnapshotInfo::name);
  return snapshot == snapshots[volume_index].end() ? nullptr : &*snapshot;
}

bool MirrorCatalog::is_complete(std::string_view name) const {
  return std::ranges::all_of(snapshots, [&](const std::vector<SnapshotInfo>& list) {
    return std::ranges::count(list, name, &SnapshotInfo::name) != 0;
  });
}

std::vector<std::string> MirrorCatalog::list_complete_names() const {
  std::vector<std::string> names;
  for (const SnapshotInfo& snapshot : snapshots.front()) {
    if (get_mirror_snapshot_sequence(snapshot.name) != 0 && is_complete(snapshot.name)) {
      names.push_back(snapshot.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

std::string MirrorCatalog::get_newest_complete_name() const {
  const std::vector<std::string> names = list_complete_names();
  return names.empty() ? "" : names.back();
}

std::string MirrorCatalog::get_newest_name() const {
  std::string name;
  for (const std::vector<SnapshotInfo>& list : snapshots) {
    for (const SnapshotInfo& snapshot : list) {
      if (is_mirror_snapshot_name(snapshot.name)) {
        name = std::max(name, snapshot.name);
      }
    }
  }
  return name;
}

Task<Result<void>> MirrorCatalog::delete_snapshots(
    std::function<bool(const std::string&)> is_selected, Deleter deleter) {
  const auto delete_of_volume = [&](size_t index) {
    return delete_volume_snapshots(index, is_selected, deleter);
  };
  co_return co_await run_in_parallel(snapshots.size(), kMirrorVolumeCountMax, delete_of_volume);
}

Task<Result<void>> MirrorCatalog::delete_volume_snapshots(
    size_t volume_index, std::function<bool(const std::string&)> is_selected, Deleter deleter) {
  std::vector<SnapshotInfo>& list = snapshots[volume_index];
  for (auto snapshot = list.begin(); snapshot != list.end();) {
    if (!is_selected(snapshot->name)) {
      ++snapshot;
      continue;
    }
    const SnapshotChange change{SnapshotAction::Delete, snapshot->id, snapshot->name};
    const Result<void> deleted = co_await deleter(volume_index, change);
    FIRN_CO_RETURN_IF_ERROR(deleted);
    snapshot = list.erase(snapshot);
  }
  co_return Result<void>();
}

}  // namespace firn
