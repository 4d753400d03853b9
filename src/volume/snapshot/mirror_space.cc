#include "volume/snapshot/mirror_space.h"

#include <algorithm>

#include "metadata/mirror_records.h"
#include "volume/store/volume_store.h"

namespace firn {
namespace {

bool is_mirror_snapshot(const SnapshotEntry& snapshot) {
  return is_mirror_snapshot_name(snapshot.name);
}

std::vector<SnapshotId> list_user_snapshot_ids(const SnapshotCatalog& catalog) {
  std::vector<SnapshotId> ids;
  for (const SnapshotEntry& snapshot : catalog.snapshots) {
    if (!is_mirror_snapshot(snapshot)) {
      ids.push_back(snapshot.id);
    }
  }
  std::ranges::transform(catalog.clone_bases, std::back_inserter(ids), &CloneBase::snapshot_id);
  return ids;
}

}  // namespace

uint64_t get_mirror_snapshot_bytes(const VolumeStore& store) {
  if (std::ranges::none_of(store.catalog.snapshots, is_mirror_snapshot)) {
    return 0;
  }
  const uint64_t charged_bytes = store.extents.get_retained_space().charged_bytes;
  const std::vector<SnapshotId> ids = list_user_snapshot_ids(store.catalog);
  if (ids.empty()) {
    return charged_bytes;
  }
  const SweepState& state = store.sweep_state;
  return ids == state.user_snapshot_ids
             ? charged_bytes - std::min(charged_bytes, state.user_snapshot_bytes)
             : 0;
}

Task<Result<void>> measure_user_snapshots(VolumeStore& store, SnapshotCatalog catalog,
                                          WorkQueue& work) {
  std::vector<SnapshotId> ids = list_user_snapshot_ids(catalog);
  if (std::erase_if(catalog.snapshots, is_mirror_snapshot) == 0 || ids.empty() ||
      ids == store.sweep_state.user_snapshot_ids) {
    co_return Result<void>();
  }
  const auto references = co_await count_references(store, catalog, work);
  FIRN_CO_RETURN_IF_ERROR(references);
  uint64_t bytes = 0;
  for (uint32_t index = 0; index < references->size(); ++index) {
    const ExtentReferences& counted = (*references)[index];
    if (const Extent& extent = store.extents.get(index);
        counted.by_snapshot && !store.extents.is_inherited(extent)) {
      bytes +=
          counted.by_clone_base ? extent.appended_blocks * kBlockDataBytes : counted.byte_count;
    }
  }
  store.sweep_state.user_snapshot_ids = std::move(ids);
  store.sweep_state.user_snapshot_bytes = bytes;
  co_return Result<void>();
}

}  // namespace firn
