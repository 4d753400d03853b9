// Finds the stored bytes that the maps of a volume refer to, each of them once.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "volume/snapshot/snapshot_history.h"
#include "volume/snapshot/snapshot_moves.h"

namespace firn {

// The union of the versions of one page. A stored sector belongs to one sector of the volume for
// good, so the unions of different pages are disjoint.
class PageReferences {
 public:
  // Sectors are compared by their locations after `moves`, if that is not null.
  explicit PageReferences(const MoveTable* moves = nullptr) : moves_(moves) {}

  // Adds the next version, which is `changes` on top of the previous one or of an empty page.
  // Returns its parts that no earlier version had.
  std::vector<Fragment> add_version(std::span<const Fragment> changes, bool is_delta);
  // Of the latest version.
  uint32_t get_mapped_sector_count() const { return mapped_sector_count_; }
  // The time that add_version() takes per change.
  static constexpr Duration kFragmentCost = 35ns;

 private:
  void add_unseen_parts(Fragment fragment, std::vector<Fragment>& output);

  const MoveTable* moves_;
  size_t version_count_ = 0;
  std::vector<Fragment> first_;
  std::vector<Fragment> latest_;  // Without `moves_` applied.
  uint32_t mapped_sector_count_ = 0;
  // Of the later versions, whose data a rollback may bring back. By extent index and end offset.
  std::map<std::pair<uint32_t, uint32_t>, Fragment> seen_;
};

struct ExtentReferences {
  // What snapshots and the current map refer to, and a sweep would copy.
  uint32_t byte_count = 0;
  uint32_t range_count = 0;
  // The map pages that refer to the extent or are stored in it, and their consecutive runs.
  uint32_t page_count = 0;
  uint32_t page_run_count = 0;
  uint32_t end_page_index = 0;  // After the last of them.
  bool by_snapshot = false;     // Or by a clone base.
  bool by_clone_base = false;
};

// Lists a record that several `blobs` share once.
Task<std::vector<ChunkLocation>> list_blob_records(std::span<const StoredBlob> blobs,
                                                   WorkQueue& work);

// Reads the directories of `snapshots` into the empty `history`.
Task<Result<void>> load_snapshot_maps(MapHistory& history, std::vector<SnapshotEntry> snapshots);

// Receives the mapped parts of one page. `is_current` means that no snapshot has them.
using ReferenceVisitor =
    std::function<Task<>(uint32_t page_index, std::span<const Fragment> parts, bool is_current)>;
Task<Result<void>> visit_references(ReadAccess store, MapHistory& history, bool include_current_map,
                                    WorkQueue& work, ReferenceVisitor visit,
                                    UnreadablePages* unreadable_pages = nullptr);

// Returns, by extent index, what `catalog` and the current map refer to: data, pages and
// directories. The caller keeps the extents of `catalog` from being deleted. Without
// `unreadable_pages` such a page is an error. With it, the result omits what those pages refer to.
Task<Result<std::vector<ExtentReferences>>> count_references(
    ReadAccess store, SnapshotCatalog catalog, WorkQueue& work,
    UnreadablePages* unreadable_pages = nullptr);

// Returns an id above those of all own extents that the page `chunks` can refer to.
ExtentId find_reference_horizon(const ExtentTable& extents, std::span<const ChunkLocation> chunks);

}  // namespace firn
