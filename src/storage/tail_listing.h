// Lists the records of a column's log extents for recovery.
#pragma once

#include "storage/disk.h"

namespace firn::storage {

// Accepts arbitrary input. `blocks` starts at block 0 of the extent and covers `stored_blocks`.
// Lists the whole records within `stored_blocks`, and reports an invalid one of them as corruption.
ListedExtent list_extent_records(ExtentId extent_id, uint64_t nonce, ByteSpan blocks,
                                 const BlockSet& stored_blocks);

// Returns one page of the listing that ListTailRequest describes, without a status. Holds one of
// `read_permits` for each extent that it has in memory.
Task<ListTailRequest::Reply> list_tail_page(const Clock& clock, Disk& disk, const Column& column,
                                            ExtentId first_extent_id, Semaphore& read_permits);

}  // namespace firn::storage
