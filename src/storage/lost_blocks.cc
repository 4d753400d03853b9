#include "storage/lost_blocks.h"

#include <spdlog/spdlog.h>

#include "storage/copy_plan.h"

namespace firn::storage {

Result<void> check_sources_answered(const std::vector<MissingBlocks>& extents) {
  for (const MissingBlocks& missing : extents) {
    if (missing.source_error) {
      return make_error(ErrorCode::Unavailable, "cannot fetch {} blocks of extent {}: {}",
                        missing.blocks.get_block_count(), format_extent_id(missing.identity.id),
                        missing.source_error->message);
    }
  }
  return {};
}

void remove_unused_blocks(const Column& column, std::vector<MissingBlocks>& extents) {
  for (MissingBlocks& missing : extents) {
    BlockSet blocks = column.select_required_blocks(missing.identity.id, missing.blocks);
    blocks.add(column.select_unrequired_blocks(missing.identity.id, missing.blocks));
    missing.blocks = std::move(blocks);
  }
  std::erase_if(extents, [](const MissingBlocks& missing) { return missing.blocks.empty(); });
}

Result<void> check_read_errors(const Column& column, const std::vector<MissingBlocks>& extents,
                               std::span<const PeerListing> listings,
                               const std::function<bool(DiskId)>& may_be_removed) {
  for (const MissingBlocks& missing : extents) {
    const ExtentId extent_id = missing.identity.id;
    for (auto [disk_id, unreadable_blocks] : missing.unreadable_blocks) {
      unreadable_blocks.intersect(missing.blocks);
      BlockSet awaited_blocks = column.select_unrequired_blocks(extent_id, unreadable_blocks);
      awaited_blocks.intersect(find_commonly_listed_blocks(listings, extent_id));
      if (may_be_removed(disk_id)) {
        awaited_blocks.add(column.select_required_blocks(extent_id, unreadable_blocks));
      }
      if (!awaited_blocks.empty()) {
        return make_error(ErrorCode::Io,
                          "disk {} cannot read {} blocks of extent {} of column {}, and may have "
                          "their only valid copy",
                          format_id(disk_id), awaited_blocks.get_block_count(),
                          format_extent_id(extent_id), format_column_id(column.id));
      }
    }
  }
  return {};
}

void record_damage(DiskId disk_id, Column& column, const MissingBlocks& missing,
                   uint32_t required_block_count) {
  BlockSet blocks = missing.blocks;
  blocks.remove({required_block_count, kExtentBlocksMax});
  if (!blocks.empty()) {
    column.damaged_blocks[missing.identity.id].add(blocks);
    spdlog::error("disk {}: no member of column {} has a valid copy of {} blocks of extent {}",
                  format_id(disk_id), format_column_id(column.id), blocks.get_block_count(),
                  format_extent_id(missing.identity.id));
  }
}

Result<void> add_corrupt_blocks(Disk& disk, Column& column, MissingBlocks lost,
                                std::span<const PeerListing> listings, SpaceUse use) {
  const ManifestExtent* required = column.find_manifest_extent(lost.identity.id);
  record_damage(disk.get_id(), column, lost, required == nullptr ? 0 : required->block_count);
  lost.blocks.intersect(find_commonly_listed_blocks(listings, lost.identity.id));
  if (!lost.blocks.empty()) {
    const auto extent = disk.allocate_extent_space(column, lost.identity, lost.blocks, use);
    FIRN_RETURN_IF_ERROR(extent);
    disk.add_stored_blocks(**extent, lost.blocks);
  }
  return {};
}

}  // namespace firn::storage
