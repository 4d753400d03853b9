// Handles the blocks that a BlockFetcher has not obtained.
#pragma once

#include "storage/block_fetcher.h"

namespace firn::storage {

// Fails with ErrorCode::Unavailable if a source that may have one of the blocks has not answered.
Result<void> check_sources_answered(const std::vector<MissingBlocks>& extents);
// Adds the blocks of `missing` below `required_block_count` to the damaged blocks of `column`.
void record_damage(DiskId disk_id, Column& column, const MissingBlocks& missing,
                   uint32_t required_block_count);
// Records `lost` as damage, and counts its blocks that all `listings` have as stored. They may
// have been saved, so recovery must find them corrupt here, and not absent.
Result<void> add_corrupt_blocks(Disk& disk, Column& column, MissingBlocks lost,
                                std::span<const PeerListing> listings, SpaceUse use);

}  // namespace firn::storage
