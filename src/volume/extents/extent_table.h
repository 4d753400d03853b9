// The extents of a volume, with the reference counts that decide when each may be deleted.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "format/block.h"
#include "format/map_page.h"
#include "format/root.h"

namespace firn {

// Earlier releases refuse a directory with a larger Extent::retained_bytes, but also stored such.
inline constexpr uint32_t kRetainedBytesMax = kExtentBlocksMax * kBlockBytes;

struct Extent {
  ExtentId id;
  uint64_t nonce = 0;
  uint64_t entry_end_index = 0;   // One past the highest log entry of this generation sent to it.
  uint64_t release_sequence = 0;  // The table's release count when it last became unused or dead.
  uint32_t column_index = 0;      // Past the volume's own columns for an inherited extent.
  uint32_t appended_blocks = 0;
  uint32_t stored_blocks = 0;  // Synced on the whole write set.
  uint32_t live_bytes = 0;     // Fragments, clean map pages and the directory.
  uint32_t pin_count = 0;      // Reads and appends whose result is still to be used.
  // Nonzero while a snapshot or a clone may refer to the extent. An estimate of the bytes that they
  // and the current map refer to. Only a reference scan of all snapshots clears it.
  uint32_t retained_bytes = 0;
  uint32_t retention_epoch = 0;  // When a reference was last added.
  // If the extent was an open log extent at a snapshot, the offset at which later data starts.
  uint32_t unshared_offset = UINT32_MAX;
  ExtentKind kind = ExtentKind::Log;
  bool exists = false;
  bool open = false;
  // False while copying the extent would only reproduce it, or after it proved unreadable. Only
  // ExtentTable sets it.
  bool cleanable = true;

  // Whether the current map has no use for it.
  bool is_unused() const { return exists && !open && live_bytes == 0 && pin_count == 0; }
  bool is_dead() const { return is_unused() && retained_bytes == 0; }
};

// From which extents the current map must not be remapped. A snapshot would keep the old location,
// so the data would exist twice and count as changed.
enum class ImmovableExtents : uint8_t {
  None,  // During recovery, which moves only data that is newer than every snapshot.
  Retained,
  All,  // While a new snapshot's extents are being retained.
};

class ExtentTable {
 public:
  // Keeps an extent from being deleted. The table must outlive it.
  class Pin {
   public:
    Pin() = default;
    Pin(ExtentTable& table, uint32_t index);
    Pin(Pin&& other) noexcept
        : table_(std::exchange(other.table_, nullptr)), index_(other.index_) {}
    Pin& operator=(Pin&& other) noexcept {
      std::swap(table_, other.table_);
      std::swap(index_, other.index_);
      return *this;
    }
    ~Pin();

   private:
    ExtentTable* table_ = nullptr;
    uint32_t index_ = 0;
  };

  // Totals over the volume's own retained extents.
  struct RetainedSpace {
    int64_t occupied_bytes = 0;
    int64_t referenced_bytes = 0;
    int64_t charged_bytes = 0;  // Unlike `referenced_bytes`, omits later data in open extents.
  };

  // Totals over the closed extents of one column that the cleaner may select now.
  struct CandidateSpace {
    int64_t live_bytes = 0;
    int64_t garbage_bytes = 0;
  };

  struct RemovedExtent {
    ExtentId id;
    uint32_t column_index = 0;
  };
  // Changes of the volume's own extents that manifests show.
  struct ManifestChanges {
    // Of extents that were added or extended. An index may have been freed or reused since.
    std::vector<uint32_t> changed_indexes;
    std::vector<RemovedExtent> removed_extents;
  };

  ExtentTable(uint32_t column_count, uint32_t extent_blocks)
      : column_count_(column_count),
        extent_blocks_(extent_blocks),
        unit_blocks_(extent_blocks),
        column_garbage_bytes_(column_count),
        column_allocated_bytes_(column_count),
        column_live_bytes_(column_count),
        candidate_spaces_(column_count) {}

  // Includes unused indexes, whose `exists` is false.
  const std::vector<Extent>& get_extents() const { return extents_; }
  const Extent& get(uint32_t index) const { return extents_[index]; }
  bool contains(uint32_t index) const { return index < extents_.size() && extents_[index].exists; }
  bool contains(Location location, uint64_t size) const;
  // An inherited extent belongs to an ancestor. This volume only reads it.
  bool is_inherited(const Extent& extent) const { return extent.column_index >= column_count_; }
  // Whether the cleaner may empty it.
  bool is_movable(const Extent& extent) const {
    return extent.retained_bytes == 0 && !is_inherited(extent);
  }
  // Whether the cleaner may select it now. A pin may stand for data that is about to become live.
  bool is_cleaning_candidate(const Extent& extent) const {
    return !extent.is_dead() && extent.pin_count == 0 && extent.cleanable && is_movable(extent);
  }
  StoredRange get_range(Location location, uint64_t size) const;

  // An open extent that is not for the log starts exempt from cleaning.
  uint32_t add(Extent extent);
  // For loading a checkpoint: `index` must exceed all indexes used so far.
  void add_at(uint32_t index, Extent extent);
  void remove(uint32_t index);

  void add_live_bytes(uint32_t index, uint64_t size);
  void remove_live_bytes(uint32_t index, uint64_t size, bool ends_exemption = true);
  // Likewise for the data of a fragment, which may also count as retained. `size` is negative for
  // a removal.
  void change_mapped_bytes(Location location, int64_t size);
  // The exemption ends when the extent gains garbage.
  void exempt_from_cleaning(uint32_t index);
  // For garbage that was never counted as live.
  void record_garbage(uint32_t index);
  void add_appended_blocks(uint32_t index, uint32_t block_count);
  void extend_entry_end_index(uint32_t index, uint64_t entry_end_index);
  void extend_stored_blocks(uint32_t index, uint32_t block_count);
  void close(uint32_t index);
  // Closes an extent before it is full, so that cleaning it can free the rest of its slot.
  void abandon(uint32_t index);

  // These two retain the extent in the current epoch. The caller knows that it is not dead.
  void add_retained_bytes(uint32_t index, uint32_t size);
  void retain_live_bytes(uint32_t index);
  // For a reference scan. A `size` of 0 releases the extent.
  void set_retained_bytes(uint32_t index, uint32_t size);
  uint32_t advance_retention_epoch() { return ++retention_epoch_; }
  void set_immovable_extents(ImmovableExtents extents) { immovable_extents_ = extents; }
  bool may_remap_from(uint32_t index) const {
    return immovable_extents_ == ImmovableExtents::None ||
           (immovable_extents_ == ImmovableExtents::Retained && get(index).retained_bytes == 0);
  }

  uint32_t get_extent_blocks() const { return extent_blocks_; }
  uint64_t get_slot_bytes() const { return uint64_t{extent_blocks_} * kBlockBytes; }
  // The largest unit in which a disk of the volume allocates space. At most a slot.
  uint64_t get_unit_bytes() const { return uint64_t{unit_blocks_} * kBlockBytes; }
  void set_unit_bytes(uint64_t unit_bytes);
  // The space that an extent of `block_count` blocks takes on a disk.
  uint64_t get_allocated_bytes(uint32_t block_count) const {
    return round_up(block_count, unit_blocks_) * kBlockBytes;
  }
  // Half an extent, which leaves room for a record's header. A multiple of kSectorBytes.
  uint32_t get_record_payload_limit() const {
    return extent_blocks_ / 2 * kBlockDataBytes / kSectorBytes * kSectorBytes;
  }
  // A closed extent counts in whole units, because no one else can use the remainder.
  uint64_t get_occupied_bytes(const Extent& extent) const {
    return extent.open ? uint64_t{extent.appended_blocks} * kBlockBytes
                       : get_allocated_bytes(std::max(extent.appended_blocks, 1U));
  }
  uint64_t get_occupied_bytes() const { return occupied_bytes_; }
  // The part of the occupied bytes that a checkpoint can free.
  uint64_t get_dead_bytes() const { return dead_bytes_; }
  // The part of the occupied bytes that is neither dead nor retained.
  uint64_t get_cleanable_bytes() const {
    return occupied_bytes_ - dead_bytes_ - retained_space_.occupied_bytes;
  }
  const RetainedSpace& get_retained_space() const { return retained_space_; }
  // The occupied bytes of all extents that were ever released.
  uint64_t get_released_bytes() const { return released_bytes_; }
  // Live data, without map pages, in inherited extents, and in those that are inherited or
  // retained.
  uint64_t get_inherited_live_bytes() const { return inherited_live_bytes_; }
  uint64_t get_immovable_live_bytes() const { return immovable_live_bytes_; }
  // Lets a later scan tell which extents were dead at the time of this call.
  uint64_t get_release_count() const { return release_count_; }
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  // The data in the volume's own extents that its map, a snapshot or a clone base refers to.
  uint64_t get_used_bytes() const { return used_bytes_; }
  // By column: the occupied bytes that the cleaner, the sweeper or a checkpoint can free.
  const std::vector<uint64_t>& get_column_garbage_bytes() const { return column_garbage_bytes_; }
  const std::vector<uint64_t>& get_column_allocated_bytes() const {
    return column_allocated_bytes_;
  }
  // By column: the bytes that are referred to, and the written blocks of closed extents that
  // cleaning would only reproduce.
  const std::vector<uint64_t>& get_column_live_bytes() const { return column_live_bytes_; }
  const CandidateSpace& get_candidate_space(uint32_t column_index) const {
    return candidate_spaces_[column_index];
  }
  uint64_t get_extent_count() const { return extents_.size() - free_indexes_.size(); }
  // Returns the changes since the previous call.
  ManifestChanges take_manifest_changes();

 private:
  // The only way to change an extent, so that the totals stay exact.
  template <typename Function>
  void modify(uint32_t index, Function function) {
    Extent& extent = extents_[index];
    const bool was_unused = extent.is_unused();
    const bool was_dead = extent.is_dead();
    account(extent, -1);
    function(extent);
    extent.retained_bytes = std::min(extent.retained_bytes, kRetainedBytesMax);
    if ((!was_unused && extent.is_unused()) || (!was_dead && extent.is_dead())) {
      extent.release_sequence = ++release_count_;
    }
    account(extent, 1);
  }

  void account(const Extent& extent, int64_t sign) {
    if (!is_movable(extent)) {
      account_immovable(extent, sign);
    }
    if (extent.exists && !is_inherited(extent)) {
      const int64_t occupied_bytes = sign * static_cast<int64_t>(get_occupied_bytes(extent));
      occupied_bytes_ += occupied_bytes;
      dead_bytes_ += extent.is_dead() ? occupied_bytes : 0;
      stored_bytes_ += sign * extent.stored_blocks * kBlockBytes;
      if (extent.kind != ExtentKind::Map) {
        used_bytes_ += sign * std::max(extent.live_bytes,
                                       std::min<uint32_t>(extent.retained_bytes,
                                                          extent.stored_blocks * kBlockDataBytes));
      }
      const bool may_have_garbage = extent.open || extent.cleanable || extent.is_dead();
      const uint64_t live_bytes = may_have_garbage
                                      ? std::max(extent.live_bytes, extent.retained_bytes)
                                      : uint64_t{extent.appended_blocks} * kBlockBytes;
      column_allocated_bytes_[extent.column_index] +=
          sign * get_allocated_bytes(std::max(extent.appended_blocks, 1U));
      column_live_bytes_[extent.column_index] +=
          sign * std::min(live_bytes, get_occupied_bytes(extent));
      if (!extent.open && may_have_garbage) {
        const int64_t unreferenced_bytes = static_cast<int64_t>(get_occupied_bytes(extent)) -
                                           std::max(extent.live_bytes, extent.retained_bytes);
        column_garbage_bytes_[extent.column_index] +=
            sign * std::max<int64_t>(unreferenced_bytes, 0);
        if (is_cleaning_candidate(extent)) {
          candidate_spaces_[extent.column_index].live_bytes += sign * extent.live_bytes;
          candidate_spaces_[extent.column_index].garbage_bytes += sign * unreferenced_bytes;
        }
      }
    }
  }

  void account_immovable(const Extent& extent, int64_t sign);
  void record_manifest_change(uint32_t index);

  uint32_t column_count_;
  uint32_t extent_blocks_;
  uint32_t unit_blocks_;
  std::vector<uint64_t> column_garbage_bytes_;
  std::vector<uint64_t> column_allocated_bytes_;
  std::vector<uint64_t> column_live_bytes_;
  std::vector<CandidateSpace> candidate_spaces_;  // By column.
  std::vector<Extent> extents_;
  std::vector<uint32_t> free_indexes_;
  ManifestChanges manifest_changes_;
  std::vector<bool> is_change_recorded_;  // By index.
  int64_t occupied_bytes_ = 0;
  int64_t dead_bytes_ = 0;
  int64_t stored_bytes_ = 0;
  int64_t used_bytes_ = 0;
  uint64_t release_count_ = 0;
  RetainedSpace retained_space_;
  uint64_t released_bytes_ = 0;
  int64_t inherited_live_bytes_ = 0;
  int64_t immovable_live_bytes_ = 0;
  uint32_t retention_epoch_ = 0;
  ImmovableExtents immovable_extents_ = ImmovableExtents::None;
};

}  // namespace firn
