// References to the parts of a VolumeStore that one kind of work needs. Each converts implicitly
// from anything that has those parts, so a component can pass on a subset of its own access, but
// cannot widen it. Passed by value. The parts must outlive it.
#pragma once

#include "volume/columns/column_set.h"
#include "volume/extents/clone_ancestors.h"
#include "volume/extents/extent_reader.h"
#include "volume/extents/extent_table.h"
#include "volume/extents/record_writer.h"
#include "volume/map/block_map.h"
#include "volume/map/map_pager.h"

namespace firn {

// For decisions about space. Changes nothing.
struct SpaceView {
  SpaceView(const auto& store)
      : environment(store.environment),
        columns(store.columns),
        extents(store.extents),
        map(store.map),
        writer(store.writer) {}

  // The mapped bytes in extents that the cleaner may empty.
  uint64_t get_movable_live_bytes() const {
    return map.get_live_bytes() -
           std::min(map.get_live_bytes(), extents.get_immovable_live_bytes());
  }
  // Empty while the live bytes of the extents are incomplete.
  std::optional<uint64_t> get_used_bytes() const {
    return map.has_uncounted_pages() ? std::nullopt : std::optional(extents.get_used_bytes());
  }
  // By column. Empty while the live bytes of the extents are incomplete.
  std::vector<uint64_t> list_column_garbage() const {
    return map.has_uncounted_pages()
               ? std::vector<uint64_t>()
               : writer.get_allocator().add_packable_bytes(extents.get_column_garbage_bytes());
  }

  VolumeEnvironment environment;
  const ColumnSet& columns;
  const ExtentTable& extents;
  const BlockMap& map;
  const RecordWriter& writer;
};

// For reading extents and scanning the map. Cannot append.
struct ReadAccess {
  ReadAccess(auto& store)
      : environment(store.environment),
        columns(store.columns),
        ancestors(store.ancestors),
        extents(store.extents),
        map(store.map),
        pager(store.pager),
        reader(store.reader) {}

  VolumeEnvironment environment;
  const ColumnSet& columns;
  const CloneAncestors& ancestors;
  ExtentTable& extents;
  BlockMap& map;
  MapPager& pager;
  ExtentReader& reader;
};

// For appending records and sending requests to columns. Knows no map.
struct AppendAccess {
  AppendAccess(auto& store)
      : environment(store.environment),
        columns(store.columns),
        extents(store.extents),
        writer(store.writer) {}

  VolumeEnvironment environment;
  ColumnSet& columns;
  ExtentTable& extents;
  RecordWriter& writer;
};

// For copying mapped data to new extents. Knows no snapshot catalog.
struct CopyAccess {
  CopyAccess(auto& store)
      : environment(store.environment),
        name(store.name),
        columns(store.columns),
        ancestors(store.ancestors),
        extents(store.extents),
        map(store.map),
        pager(store.pager),
        reader(store.reader),
        writer(store.writer) {}

  VolumeEnvironment environment;
  const std::string& name;
  ColumnSet& columns;
  const CloneAncestors& ancestors;
  ExtentTable& extents;
  BlockMap& map;
  MapPager& pager;
  ExtentReader& reader;
  RecordWriter& writer;
};

}  // namespace firn
