// Handles the blocks that a BlockFetcher has not obtained.
#pragma once

#include "storage/block_fetcher.h"

namespace firn::storage {

// Fails with ErrorCode::Unavailable if a source that may have one of the blocks has not answered.
Result<void> check_sources_answered(const std::vector<MissingBlocks>& extents);
// Leaves in `extents` the blocks that may hold saved data.
void remove_unused_blocks(const Column& column, std::vector<MissingBlocks>& extents);
// A read error does not show that a block is damaged, or that it was written. Fails with
// ErrorCode::Io if a source could not read a block that only `listings` suggest to be saved, or if
// a source for which `may_be_removed` is true could not read one that the manifest requires.
Result<void> check_read_errors(const Column& column, const std::vector<MissingBlocks>& extents,
                               std::span<const PeerListing> listings,
                               const std::function<bool(DiskId)>& may_be_removed);
// Adds the blocks of `missing` below `required_block_count` to the damaged blocks of `column`.
void record_damage(DiskId disk_id, Column& column, const MissingBlocks& missing,
                   uint32_t required_block_count);
// Records `lost` as damage, and counts its commonly listed blocks as stored. They may have been
// saved, so recovery must find them corrupt here, and not absent. `listings` follow the last fetch,
// whose reads may have shown that unverified blocks were never written.
Result<void> add_corrupt_blocks(Disk& disk, Column& column, MissingBlocks lost,
                                std::span<const PeerListing> listings, SpaceUse use);

}  // namespace firn::storage
