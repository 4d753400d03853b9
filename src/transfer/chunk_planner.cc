#include "transfer/chunk_planner.h"

namespace firn {

Task<Result<Chunk>> ChunkPlanner::plan_chunk() {
  Chunk chunk{.offset = planned_offset_};
  uint64_t free_bytes = data_bytes_max_;
  while (free_bytes != 0 && chunk.ranges.size() < kChunkRangeCountMax && !has_ended()) {
    if (listed_ranges_.empty() && planned_offset_ == listed_offset_) {
      const auto listing = co_await list_ranges_(listed_offset_);
      FIRN_CO_RETURN_IF_ERROR(listing);
      listed_ranges_.assign(listing->ranges.begin(), listing->ranges.end());
      listed_offset_ = listing->end_offset;
    }
    if (listed_ranges_.empty()) {
      planned_offset_ = listed_offset_;
      continue;
    }
    ChangedRange& next = listed_ranges_.front();
    const uint64_t size = next.allocated ? std::min(next.size, free_bytes) : next.size;
    chunk.ranges.push_back({next.offset, size, next.allocated});
    free_bytes -= next.allocated ? size : 0;
    next.offset += size;
    next.size -= size;
    planned_offset_ = next.offset;
    if (next.size == 0) {
      listed_ranges_.pop_front();
    }
  }
  // The volume may have grown during an export, but nothing can have written there.
  chunk.end_offset = std::min(planned_offset_, end_offset_);
  co_return chunk;
}

}  // namespace firn
