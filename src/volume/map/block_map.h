// Maps sectors to the locations of their durable data, and keeps the extents' live counts.
//
// A page is its stored image plus the changes since. Lookups need it resident (see MapPager), but
// changes do not. The counts include the data that a change to a non-resident page has replaced,
// until that page is loaded. They lack a recovered page until its first load, so the extents of the
// recovered checkpoint stay pinned until every page has been loaded once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/dynamic_bitset.hpp>
#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "format/directory.h"
#include "volume/extents/extent_table.h"
#include "volume/map/fragment_list.h"

namespace firn {

struct MappedRange {
  uint64_t sector = 0;
  uint32_t sector_count = 0;
  Location location;

  // Removes and returns the first `count_max` sectors, or all if there are fewer.
  MappedRange take_prefix(uint32_t count_max) {
    const MappedRange prefix{sector, std::min(sector_count, count_max), location};
    *this = {sector + prefix.sector_count, sector_count - prefix.sector_count,
             location.skip_sectors(prefix.sector_count)};
    return prefix;
  }
};

using PageSet = boost::dynamic_bitset<>;  // By page index.
// The chunks whose changes, applied in order to an empty page, give a stored page.
using PageImage = absl::InlinedVector<ChunkLocation, 1>;

// What the running checkpoint stores for one page.
struct PageUpdate {
  std::vector<Fragment> changes;
  bool replaces_image = false;  // Otherwise the changes follow the image.
  bool rewrite_due = false;     // Loading the page makes this update replace the image.
};

struct DeferredRemap {
  MappedRange range;
  Location copy_location;
  ExtentTable::Pin source_pin;
  ExtentTable::Pin copy_pin;
};

struct MapPage {
  FragmentList fragments;         // Empty unless resident.
  std::vector<Fragment> changes;  // Those that follow `image` and `update`, in order.
  bool resident = true;
  bool referenced = false;  // Spares the page from the next eviction.
  bool loading = false;
  bool counted = true;  // Whether the recovered image is part of the live counts.
  bool rewrite_requested = false;
  uint32_t pin_count = 0;
  uint32_t fragment_count = 0;  // While not resident, an estimate.
  // How many of the latest changes, stored or not, were made without knowing what they replace.
  uint32_t nonresident_change_count = 0;
  uint32_t image_change_count = 0;
  uint32_t delta_count = 0;  // How often the image has been extended.
  PageImage image;
  std::unique_ptr<PageUpdate> update;
  std::vector<Fragment> changes_stored_during_load;
  std::vector<DeferredRemap> remaps;
};

class BlockMap {
 public:
  struct MemoryUsage {
    uint64_t used_bytes = 0;
    uint64_t full_bytes = 0;  // With every page resident.
  };

  BlockMap(ExtentTable& extents, uint64_t volume_bytes);

  // Adds unmapped sectors. `volume_bytes` is at least the current size.
  void grow(uint64_t volume_bytes);

  // A change mostly waits for memory. Call this kPrefetchDistance changes ahead of one at `sector`.
  static constexpr size_t kPrefetchDistance = 4;
  void prefetch_sector(uint64_t sector) const {
    if (const MapPage* page = pages_[sector / kPageSectors].get()) {
      page->fragments.prefetch_sector(sector % kPageSectors);
    }
  }
  // Points the range at consecutive bytes from `location`, or unmaps it.
  void assign(uint64_t sector, uint64_t sector_count, std::optional<Location> location);
  // Applies a logged piece whose payload, if it has one, is at `location`.
  void apply_piece(const OperationPiece& piece, Location location) {
    assign(piece.sector, piece.sector_count,
           piece.kind == OperationKind::Write ? std::optional(location) : std::nullopt);
  }
  // Points the sectors of `range` that still have their location in `range` at the copy. `range`
  // lies within one page. If that is not resident, the remap takes effect when it is loaded. It has
  // no effect if the source is immovable then.
  void remap(const MappedRange& range, Location copy_location);

  // Returns whether the range can be visited now, and counts as a use of its pages.
  bool access_range(uint64_t sector, uint64_t sector_count);
  // Calls `visit(MappedRange)` for the mapped parts of the range in ascending order. The pages must
  // be resident, and `visit` must not modify the map.
  template <typename Visitor>
  void visit_range(uint64_t sector, uint64_t sector_count, Visitor visit) const {
    visit_page_ranges(sector, sector_count, [&](uint32_t page_index, uint32_t start, uint32_t end) {
      const MapPage* page = find_page(page_index);
      if (page == nullptr) {
        return;
      }
      FIRN_CHECK(page->resident);
      page->fragments.visit_range(start, end, [&](Fragment fragment) {
        visit(get_mapped_range(page_index, fragment.clip(start, end)));
      });
    });
  }

  // Calls `visit(page_index, start, end)` for the part of the range in each page.
  template <typename Visitor>
  static void visit_page_ranges(uint64_t sector, uint64_t sector_count, Visitor visit) {
    for (const uint64_t end_sector = sector + sector_count; sector < end_sector;) {
      const uint32_t start = sector % kPageSectors;
      const uint32_t end = std::min<uint64_t>(kPageSectors, start + (end_sector - sector));
      visit(static_cast<uint32_t>(sector / kPageSectors), start, end);
      sector += end - start;
    }
  }

  static MappedRange get_mapped_range(uint32_t page_index, Fragment fragment) {
    return {(uint64_t{page_index} * kPageSectors) + fragment.get_start(),
            fragment.get_sector_count(), fragment.get_location()};
  }

  // Exact if get_unsettled_pages() is empty.
  uint64_t get_live_bytes() const {
    return uncounted_page_count_ > 0 ? std::max(live_bytes_, recovered_live_bytes_) : live_bytes_;
  }
  uint32_t get_page_count() const { return pages_.size(); }
  uint64_t get_chunk_count() const { return chunk_count_; }
  // Returns null for a page that was never written.
  const MapPage* find_page(uint32_t page_index) const { return pages_[page_index].get(); }

  // Checkpoints (block_map_checkpoint.cc).

  // Adopts the pages of a stored directory, without loading them. The map must be empty, and the
  // extent table must hold the directory's extents.
  Result<void> load_directory(const Directory& directory);
  // Makes the next checkpoint replace the page's image, which releases its chunks.
  void request_rewrite(uint32_t page_index);
  // While set, checkpoints store only the changes of pages, unless a rewrite was requested.
  void set_rewrites_deferred(bool deferred) { rewrites_deferred_ = deferred; }
  bool has_rewrite_requests() const { return has_rewrite_requests_; }
  // An estimate of what the next checkpoint stores for the dirty pages.
  uint64_t get_dirty_bytes() const { return dirty_bytes_; }
  // The size of the changes since the last take_dirty_pages(). Only a checkpoint frees them.
  uint64_t get_change_bytes() const { return change_bytes_; }
  // Starts a checkpoint of the map as it is now, and returns the pages that the caller must store.
  PageSet take_dirty_pages();
  // Returns what to store for a page from take_dirty_pages(). The caller encodes it before its next
  // suspension after `is_final` is true.
  const PageUpdate& get_page_update(uint32_t page_index, bool is_final);
  void finish_page_update(uint32_t page_index, const PageImage& chunks);

  // Residency (block_map_residency.cc).

  // The pages whose load changes the live counts.
  const PageSet& get_unsettled_pages() const { return unsettled_pages_; }
  bool has_uncounted_pages() const { return uncounted_page_count_ > 0; }
  // The size of the ranges changed in non-resident pages since the previous reset.
  uint64_t get_nonresident_change_bytes() const { return nonresident_change_bytes_; }
  void reset_nonresident_change_bytes() { nonresident_change_bytes_ = 0; }
  // A pinned page is not evicted. These require a page that was written.
  void pin_page(uint32_t page_index) { ++pages_[page_index]->pin_count; }
  void unpin_page(uint32_t page_index);
  // Returns the image whose changes the caller passes to finish_load().
  PageImage begin_load(uint32_t page_index);
  // Makes the page resident, unless `changes` is an error or is invalid for this volume.
  Result<void> finish_load(uint32_t page_index, Result<std::vector<Fragment>> changes);
  // Evicts pages now and later to stay within `limit_bytes`, as far as they are not in use.
  void set_memory_limit(uint64_t limit_bytes);
  MemoryUsage get_memory_usage() const;

 private:
  MapPage& get_or_create_page(uint32_t page_index);
  void add_change(uint32_t page_index, Fragment change);
  void add_live_bytes(Fragment fragment);
  void remove_live_bytes(Fragment fragment);

  bool is_rewrite_due(uint32_t page_index) const;
  void mark_dirty(uint32_t page_index);
  // Saves the page's state for the running checkpoint, if that still needs it.
  void freeze_page(uint32_t page_index);
  void set_update_changes(PageUpdate& update, std::vector<Fragment> changes);
  void extend_image(MapPage& page, ChunkLocation chunk);

  Result<void> validate_fragments(uint32_t page_index, std::span<const Fragment> fragments) const;
  void install_page(uint32_t page_index, std::vector<Fragment> fragments);
  void evict_pages();

  ExtentTable& extents_;
  uint64_t sector_count_ = 0;
  std::vector<std::unique_ptr<MapPage>> pages_;
  uint64_t live_bytes_ = 0;

  uint64_t chunk_count_ = 0;
  PageSet dirty_pages_;
  PageSet unfrozen_pages_;
  uint64_t dirty_bytes_ = 0;
  uint64_t change_bytes_ = 0;
  bool has_rewrite_requests_ = false;
  bool rewrites_deferred_ = false;

  PageSet unsettled_pages_;
  uint32_t uncounted_page_count_ = 0;
  uint64_t recovered_live_bytes_ = 0;
  std::vector<ExtentTable::Pin> uncounted_extents_;
  uint64_t nonresident_change_bytes_ = 0;
  std::deque<uint32_t> resident_pages_;  // In eviction order.
  uint64_t memory_limit_bytes_ = std::numeric_limits<uint64_t>::max();
  uint64_t resident_bytes_ = 0;   // Of resident fragments.
  uint64_t evicted_bytes_ = 0;    // Of the other pages' fragments, estimated.
  uint64_t permanent_bytes_ = 0;  // Of pages, changes, updates and deferred remaps.
};

}  // namespace firn
