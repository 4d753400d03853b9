// Rebuilds the columns of a disk from its journal records.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "storage/column.h"

namespace firn::storage {

using ColumnMap = std::map<ColumnId, std::shared_ptr<Column>>;

// Accepts arbitrary input and performs no I/O. Claims the chunks of the extents from `chunks`, and
// restores which are backed.
Result<ColumnMap> replay_journal(std::span<const Buffer> batches, uint32_t extent_blocks,
                                 ChunkAllocator& chunks);

}  // namespace firn::storage
