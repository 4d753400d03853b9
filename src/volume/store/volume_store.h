// The durable side of a volume in one generation: columns, extents and the block map.
#pragma once

#include "volume/snapshot/sweep_progress.h"
#include "volume/store/store_access.h"

namespace firn {

// Empty until recovery fills it. Must outlive every task that uses it. Only its owners, and what
// loads or stores it as a whole, refer to it. Other components take a part (store_access.h).
struct VolumeStore {
  VolumeStore(VolumeEnvironment volume_environment, const VolumeRecord& record,
              ColumnRole role = ColumnRole::Writer)
      : work_group(volume_environment.scheduler),
        environment(add_work_group(volume_environment)),
        name(record.name),
        id(record.id),
        size_bytes(record.size_bytes),
        is_retired(record.is_retired()),
        initial_column_count(record.initial_column_count != 0 ? record.initial_column_count
                                                              : record.columns.size()),
        columns(environment, record, role),
        extents(columns.size(), record.extent_blocks),
        map(extents, size_bytes),
        writer(environment, columns, extents, record.layout_seed),
        reader(environment, columns),
        ancestors(environment, reader, columns.size()),
        pager(environment.runtime, extents, reader, map) {
    if (record.is_importing()) {
      import = {record.import->base_snapshot_id, record.import->snapshot_id};
    }
  }

  RootSettings get_root_settings() const {
    return {size_bytes, import, !catalog.clone_bases.empty(), is_retired};
  }

  VolumeEnvironment add_work_group(VolumeEnvironment shared_environment) {
    shared_environment.work_group = &work_group;
    return shared_environment;
  }

  WorkGroup work_group;
  VolumeEnvironment environment;
  std::string name;
  VolumeId id;
  uint64_t size_bytes;
  bool is_retired;
  std::optional<IncompleteImport> import;  // As of the claim of the generation.
  uint32_t initial_column_count;
  ColumnSet columns;
  ExtentTable extents;
  BlockMap map;
  RecordWriter writer;
  ExtentReader reader;
  CloneAncestors ancestors;
  MapPager pager;
  SnapshotCatalog catalog;  // The next checkpoint stores it.
  SweepState sweep_state;
  // Grows while recovery lists or rewrites a long log tail, but not for repeated requests.
  uint64_t recovery_progress = 0;
};

}  // namespace firn
