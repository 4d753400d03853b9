// The durable side of a volume in one generation: columns, extents and the block map.
#pragma once

#include "volume/block_map.h"
#include "volume/column_set.h"
#include "volume/extent_reader.h"
#include "volume/extent_table.h"
#include "volume/map_pager.h"
#include "volume/record_writer.h"

namespace firn {

// Empty until recovery fills it. Must outlive every task that uses it.
struct VolumeStore {
  VolumeStore(VolumeEnvironment volume_environment, const VolumeRecord& record)
      : environment(volume_environment),
        name(record.name),
        id(record.id),
        size_bytes(record.size_bytes),
        columns(environment, record),
        extents(columns.size(), record.extent_blocks),
        map(extents, size_bytes),
        writer(environment, columns, extents, record.layout_seed),
        reader(environment, columns),
        pager(environment.runtime, extents, reader, map) {}

  VolumeEnvironment environment;
  std::string name;
  VolumeId id;
  uint64_t size_bytes;
  ColumnSet columns;
  ExtentTable extents;
  BlockMap map;
  RecordWriter writer;
  ExtentReader reader;
  MapPager pager;
  // In bytes. Keeps a scan from filling the queues that writes and small reads share with it.
  Semaphore large_read_permits{3 * kMiB};
};

}  // namespace firn
