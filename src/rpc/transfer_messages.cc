#include "rpc/transfer_messages.h"

namespace firn {

Result<uint64_t> validate_chunk_ranges(std::span<const ChangedRange> ranges, uint64_t offset,
                                       uint64_t end_offset) {
  uint64_t data_bytes = 0;
  for (const ChangedRange& range : ranges) {
    if (range.offset < offset || range.offset >= end_offset || range.size == 0 ||
        range.size > end_offset - range.offset || (range.offset | range.size) % kSectorBytes != 0) {
      return make_error(ErrorCode::InvalidArgument,
                        "range with offset={} size={} is not a run of sectors within [{}, {})",
                        range.offset, range.size, offset, end_offset);
    }
    offset = range.offset + range.size;
    data_bytes += range.allocated ? range.size : 0;
  }
  if (data_bytes > kChunkDataBytesMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "data_bytes={} of a chunk exceeds the limit of {}", data_bytes,
                      kChunkDataBytesMax);
  }
  return data_bytes;
}

}  // namespace firn
