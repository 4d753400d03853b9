// Finds out which mapped data of retained extents no snapshot refers to. The extent table cannot
// tell: later writes and copies share extents with the data of snapshots.
#pragma once

#include <absl/container/btree_map.h>

#include "volume/snapshot/snapshot_history.h"

namespace firn {

// Holds what the snapshots and clone bases refer to in one range of map pages.
class SnapshotSharing {
 public:
  SnapshotSharing(ReadAccess store, const SnapshotCatalog& catalog)
      : store_(store),
        catalog_(catalog),
        work_(*store.environment.work_group, WorkClass::Background) {}

  // Whether the references in the pages of the range are loaded, and the catalog still has them.
  bool has_range(uint64_t sector, uint64_t sector_count) const;
  // Starts to load them in place of the others, unless a load is running or has just failed.
  void request_range(uint64_t sector, uint64_t sector_count);
  // Requires has_range() for `range`.
  uint64_t count_unshared_bytes(const MappedRange& range) const;

 private:
  struct References {
    std::vector<StoredBlob> directories;
    uint32_t first_page_index = 0;
    uint32_t end_page_index = 0;
    // The start offsets of disjoint ranges, by extent index and end offset.
    absl::btree_map<std::pair<uint32_t, uint32_t>, uint32_t> start_offsets;
  };

  bool is_catalog_unchanged() const;
  Task<> load_pages(uint32_t first_page_index, uint32_t end_page_index);

  ReadAccess store_;
  const SnapshotCatalog& catalog_;
  WorkQueue work_;
  References references_;
  TaskScope load_;
};

}  // namespace firn
