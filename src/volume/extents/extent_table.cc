#include "volume/extents/extent_table.h"

#include <algorithm>

namespace firn {

ExtentTable::Pin::Pin(ExtentTable& table, uint32_t index) : table_(&table), index_(index) {
  table.modify(index, [](Extent& extent) { ++extent.pin_count; });
}

ExtentTable::Pin::~Pin() {
  if (table_ != nullptr) {
    table_->modify(index_, [](Extent& extent) { --extent.pin_count; });
  }
}

bool ExtentTable::contains(Location location, uint64_t size) const {
  return contains(location.extent_index) &&
         get_record_block_count(location.offset + size) <=
             (is_inherited(get(location.extent_index)) ? kExtentBlocksMax : extent_blocks_);
}

StoredRange ExtentTable::get_range(Location location, uint64_t size) const {
  const Extent& extent = get(location.extent_index);
  FIRN_CHECK(extent.exists);
  return {
      extent.id,  extent.nonce, extent.column_index, location.offset, static_cast<uint32_t>(size),
      extent.kind};
}

uint32_t ExtentTable::add(Extent extent) {
  if (free_indexes_.empty()) {
    FIRN_CHECK(extents_.size() < kExtentCountMax);
    free_indexes_.push_back(extents_.size());
    extents_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  extent.exists = true;
  extent.cleanable = !extent.open || extent.kind == ExtentKind::Log;
  modify(index, [&](Extent& slot) { slot = extent; });
  record_manifest_change(index);
  return index;
}

void ExtentTable::add_at(uint32_t index, Extent extent) {
  while (extents_.size() <= index) {
    free_indexes_.push_back(extents_.size());
    extents_.emplace_back();
  }
  FIRN_CHECK(add(extent) == index);
}

void ExtentTable::remove(uint32_t index) {
  FIRN_CHECK(get(index).is_dead());
  if (!is_inherited(get(index))) {
    manifest_changes_.removed_extents.push_back({get(index).id, get(index).column_index});
  }
  modify(index, [](Extent& extent) { extent = {}; });
  free_indexes_.push_back(index);
}

void ExtentTable::set_unit_bytes(uint64_t unit_bytes) {
  const uint32_t unit_blocks = std::clamp<uint64_t>(unit_bytes / kBlockBytes, 1, extent_blocks_);
  if (unit_blocks == unit_blocks_) {
    return;
  }
  for (const Extent& extent : extents_) {
    account(extent, -1);
  }
  unit_blocks_ = unit_blocks;
  for (const Extent& extent : extents_) {
    account(extent, 1);
  }
}

void ExtentTable::add_live_bytes(uint32_t index, uint64_t size) {
  modify(index, [size](Extent& extent) { extent.live_bytes += size; });
}

void ExtentTable::remove_live_bytes(uint32_t index, uint64_t size, bool ends_exemption) {
  modify(index, [size, ends_exemption](Extent& extent) {
    FIRN_CHECK(extent.live_bytes >= size);
    extent.live_bytes -= size;
    extent.cleanable |= ends_exemption;
  });
}

void ExtentTable::exempt_from_cleaning(uint32_t index) {
  modify(index, [](Extent& extent) { extent.cleanable = false; });
}

void ExtentTable::record_garbage(uint32_t index) {
  modify(index, [](Extent& extent) { extent.cleanable = true; });
}

void ExtentTable::add_appended_blocks(uint32_t index, uint32_t block_count) {
  modify(index, [block_count](Extent& extent) { extent.appended_blocks += block_count; });
}

void ExtentTable::extend_entry_end_index(uint32_t index, uint64_t entry_end_index) {
  modify(index, [entry_end_index](Extent& extent) {
    extent.entry_end_index = std::max(extent.entry_end_index, entry_end_index);
  });
}

void ExtentTable::change_mapped_bytes(Location location, int64_t size) {
  if (size > 0) {
    add_live_bytes(location.extent_index, size);
  } else {
    remove_live_bytes(location.extent_index, -size);
  }
  if (const Extent& current = get(location.extent_index);
      location.offset >= current.unshared_offset && current.retained_bytes > 0) {
    // Only a reference scan may release the extent.
    modify(location.extent_index, [size](Extent& extent) {
      extent.retained_bytes = std::max<int64_t>(extent.retained_bytes + size, 1);
    });
  }
}

void ExtentTable::extend_stored_blocks(uint32_t index, uint32_t block_count) {
  record_manifest_change(index);
  modify(index, [block_count](Extent& extent) {
    extent.stored_blocks = std::max(extent.stored_blocks, block_count);
    extent.appended_blocks = std::max(extent.appended_blocks, block_count);
  });
}

void ExtentTable::close(uint32_t index) {
  modify(index, [](Extent& extent) { extent.open = false; });
}

void ExtentTable::abandon(uint32_t index) {
  close(index);
  record_garbage(index);
}

void ExtentTable::add_retained_bytes(uint32_t index, uint32_t size) {
  modify(index, [&](Extent& extent) {
    extent.retained_bytes += size;
    extent.retention_epoch = retention_epoch_;
  });
}

void ExtentTable::retain_live_bytes(uint32_t index) {
  const Extent& extent = get(index);
  add_retained_bytes(
      index, std::max({extent.live_bytes, extent.retained_bytes, 1U}) - extent.retained_bytes);
  extents_[index].unshared_offset = extent.open && extent.kind == ExtentKind::Log
                                        ? extent.appended_blocks * kBlockDataBytes
                                        : UINT32_MAX;
}

void ExtentTable::set_retained_bytes(uint32_t index, uint32_t size) {
  // Only a sweep may append to it, so it could otherwise keep its slot until the detach.
  if (size == 0 && get(index).kind == ExtentKind::Cold && get(index).live_bytes == 0) {
    close(index);
  }
  released_bytes_ += size == 0 && !is_inherited(get(index)) ? get_occupied_bytes(get(index)) : 0;
  modify(index, [size](Extent& extent) {
    extent.cleanable |= size < extent.retained_bytes;
    extent.retained_bytes = size;
  });
}

void ExtentTable::account_immovable(const Extent& extent, int64_t sign) {
  const int64_t live_bytes = extent.kind == ExtentKind::Map ? 0 : sign * extent.live_bytes;
  immovable_live_bytes_ += live_bytes;
  if (is_inherited(extent)) {
    inherited_live_bytes_ += live_bytes;
    return;
  }
  const auto occupied_bytes = static_cast<int64_t>(get_occupied_bytes(extent));
  retained_space_.occupied_bytes += sign * occupied_bytes;
  const int64_t retained_bytes = std::min<int64_t>(extent.retained_bytes, occupied_bytes);
  // A clone base retains whole slots, also their unwritten ends.
  retained_space_.charged_bytes +=
      sign * std::min(retained_bytes, int64_t{extent.appended_blocks} * int64_t{kBlockDataBytes});
  // The garbage of an open extent cannot be freed yet.
  retained_space_.referenced_bytes += sign * (extent.open ? occupied_bytes : retained_bytes);
}

void ExtentTable::record_manifest_change(uint32_t index) {
  is_change_recorded_.resize(extents_.size());
  if (!is_change_recorded_[index] && !is_inherited(get(index))) {
    is_change_recorded_[index] = true;
    manifest_changes_.changed_indexes.push_back(index);
  }
}

ExtentTable::ManifestChanges ExtentTable::take_manifest_changes() {
  is_change_recorded_.assign(extents_.size(), false);
  return std::exchange(manifest_changes_, {});
}

}  // namespace firn
