// Several stored maps of one volume, arranged by page, so that a scan reads each chunk once.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "format/directory.h"
#include "volume/store/store_access.h"

namespace firn {

// Returns the ascending changes, with holes, that turn `before` into `after`.
std::vector<Fragment> compare_fragments(std::span<const Fragment> before,
                                        std::span<const Fragment> after);

// The page versions that a scan has skipped because of ErrorCode::DataLoss.
struct UnreadablePages {
  Result<void> first_error;
  std::vector<ChunkLocation> chunks;
};

class MapHistory {
 public:
  // The image of a page in all maps from `first_map_index` up to the next version.
  struct Version {
    uint32_t first_map_index = 0;
    PageImage image;
  };
  // Consecutive pages, whose directory rows are equal in all maps of a group.
  struct Section {
    uint32_t first_page_index = 0;
    uint32_t end_page_index = 0;
    size_t row_count_max = 0;                 // Of any map.
    std::vector<uint32_t> first_map_indexes;  // Of each group, ascending from 0.
  };
  struct ScanOptions {
    uint32_t first_page_index = 0;
    uint32_t end_page_index = std::numeric_limits<uint32_t>::max();
    bool skip_unchanged_pages = false;
    // Also visits the pages of the volume's current map, and keeps them resident for the visit.
    bool include_current_map = false;
    // If set, an unreadable version is added to it and visited without changes.
    UnreadablePages* unreadable_pages = nullptr;
  };
  // Receives the fragments of each version, and may modify them.
  using PageVisitor =
      std::function<Task<>(uint32_t page_index, std::span<std::vector<Fragment>> versions)>;
  // What a version stores: changes in their order, on top of the previous version or of nothing.
  struct StoredVersion {
    std::vector<Fragment> changes;
    bool is_delta = false;
  };
  using StoredPageVisitor =
      std::function<Task<Result<void>>(uint32_t page_index, std::span<StoredVersion> versions)>;

  // Holds the versions of one range of pages, which for more than two maps fits its share of the
  // memory budget of `store`. A scan reads all directories again for each further range, so only
  // one may run at a time then.
  MapHistory(ReadAccess store, WorkQueue& work)
      : store_(store), work_(work), account_(*store.environment.options.memory_budget) {}

  // Reads the first range of stored directories. Call it once. The caller keeps their extents from
  // being deleted.
  Task<Result<void>> add_maps(std::vector<StoredBlob> blobs);
  Task<Result<void>> load_range(uint32_t first_page_index);
  uint32_t get_first_page_index() const { return first_page_index_; }
  uint32_t get_end_page_index() const { return end_page_index_; }
  bool is_last_range() const { return end_page_index_ == kPageCountMax; }
  // After a failure of add_maps(), the index of the map that caused it.
  size_t get_map_count() const { return live_bytes_.size(); }
  // Empty if no map has the page. Otherwise the first version is that of map 0. The page must lie
  // in the loaded range, as that of a visitor does.
  std::span<Version> get_versions(uint32_t page_index);
  uint64_t get_live_bytes(uint32_t map_index) const { return live_bytes_[map_index]; }
  // Returns the next section of the loaded range, whose rows fill about one record.
  Task<Section> find_section(uint32_t first_page_index) const;
  Task<std::vector<DirectoryChunk>> list_chunks(uint32_t map_index, const Section& section) const;

  // Visits the pages in ascending order. Fails if one is unreadable or invalid.
  Task<Result<void>> scan_pages(ScanOptions options, PageVisitor visit);
  // Like scan_pages(), in time proportional to the stored bytes and not to the number of versions.
  // The visitor passes the fragments that it uses to validate_fragments().
  Task<Result<void>> scan_stored_pages(ScanOptions options, StoredPageVisitor visit);
  Result<void> validate_fragments(uint32_t page_index, std::span<const Fragment> fragments);

 private:
  static constexpr uint32_t kPageCountMax = kVolumeBytesMax / kSectorBytes / kPageSectors;

  Task<Result<void>> add_map(const Directory& directory);
  // Drops the last pages until the others fit the share of the budget.
  void shrink_range();
  Task<Result<void>> scan_range(ScanOptions options, const StoredPageVisitor& visit);
  Task<Result<void>> scan_batch(std::vector<uint32_t> page_indexes, ScanOptions options,
                                const StoredPageVisitor& visit);

  ReadAccess store_;
  WorkQueue& work_;
  std::vector<StoredBlob> blobs_;
  uint32_t first_page_index_ = 0;
  uint32_t end_page_index_ = kPageCountMax;
  std::deque<std::vector<Version>> pages_;   // From `first_page_index_` on.
  std::vector<uint32_t> last_page_indexes_;  // Those of the last map, ascending.
  std::vector<uint64_t> live_bytes_;         // By map.
  // By extent index. Far smaller than the extent table, in which each lookup is a cache miss.
  std::vector<uint32_t> validated_end_offsets_;
  uint64_t version_bytes_ = 0;
  MemoryBudget::Account account_;
};

}  // namespace firn
