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
  lost.blocks.intersect(find_blocks_in_all_listings(listings, lost.identity.id));
  if (!lost.blocks.empty()) {
    const auto extent = disk.allocate_extent_space(column, lost.identity, lost.blocks, use);
    FIRN_RETURN_IF_ERROR(extent);
    disk.add_stored_blocks(**extent, lost.blocks);
  }
  return {};
}

}  // namespace firn::storage
