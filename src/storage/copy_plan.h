// Decides which blocks a replica must fetch. Performs no I/O.
#pragma once

#include <span>
#include <vector>

#include "storage/block_fetcher.h"

namespace firn::storage {

// Returns what `column` lacks of the union of `listings`, except what its manifest makes
// unnecessary. The sources of an extent are the members that listed it.
std::vector<MissingBlocks> plan_copy(const Column& column, std::span<const PeerListing> listings);

// Adds the blocks that the manifest of `column` requires and that it lacks, and with
// `includes_damaged_blocks` also those that it has recorded as damaged.
void add_required_blocks(const Column& column, std::vector<MissingBlocks>& plan,
                         bool includes_damaged_blocks);

// Returns the blocks of the extent that two of `listings` contain, or the only one.
BlockSet find_commonly_listed_blocks(std::span<const PeerListing> listings, ExtentId extent_id);

}  // namespace firn::storage
