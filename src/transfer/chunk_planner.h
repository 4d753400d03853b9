// Divides the listed ranges of an image into chunks.
#pragma once

#include <deque>

#include "runtime/task.h"
#include "transfer/chunk.h"

namespace firn {

class ChunkPlanner {
 public:
  // Answers like ListVolumeRangesRequest.
  using RangeLister = std::function<Task<Result<ListVolumeRangesRequest::Reply>>(uint64_t offset)>;

  // Covers the bytes [offset, end_offset).
  ChunkPlanner(RangeLister list_ranges, uint64_t offset, uint64_t end_offset,
               uint64_t data_bytes_max = kChunkDataBytesMax)
      : list_ranges_(std::move(list_ranges)),
        end_offset_(end_offset),
        data_bytes_max_(data_bytes_max),
        planned_offset_(offset),
        listed_offset_(offset) {}

  bool has_ended() const { return planned_offset_ >= end_offset_; }
  // Returns the next chunk without its data. One call at a time, and none after an error.
  Task<Result<Chunk>> plan_chunk();

 private:
  RangeLister list_ranges_;
  uint64_t end_offset_;
  uint64_t data_bytes_max_;
  std::deque<ChangedRange> listed_ranges_;  // Those in [planned_offset_, listed_offset_).
  uint64_t planned_offset_;
  uint64_t listed_offset_;
};

}  // namespace firn
