// The unit in which imports and exports move data.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "rpc/transfer_messages.h"

namespace firn {

// What a sequence of chunks holds. Snapshot ids are 0 for none.
struct ImageDescription {
  uint64_t size_bytes = 0;
  SnapshotId snapshot_id = 0;
  SnapshotId base_snapshot_id = 0;  // Nonzero for an incremental image.
  // For messages only.
  std::string volume_name;
  std::string snapshot_name;
  std::string base_snapshot_name;
  FIRN_FIELDS(size_bytes, snapshot_id, base_snapshot_id, volume_name, snapshot_name,
              base_snapshot_name)
};

// The bytes [offset, end_offset) of an image. Each chunk starts where the previous one ended. What
// `ranges` leave out is unchanged in an incremental image, and otherwise zero.
struct Chunk {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  std::vector<ChangedRange> ranges;  // They satisfy validate_chunk_ranges().
  uint32_t data_checksum = 0;
  Buffer data;  // Of the allocated ranges, concatenated.
};

inline constexpr uint64_t kZeroBlockBytes = 4 * kKiB;

// Lists the blocks of `chunk.data`, which starts at `offset`, that are not zero, and keeps only
// them.
void remove_zero_blocks(Chunk& chunk, uint64_t offset);
// Returns the ranges of `chunk` together with zeroed ranges for what they leave out.
std::vector<ChangedRange> fill_gaps(const Chunk& chunk);

// Returns the checksum of the ranges and data of an image's chunks, up to `chunk`. Start with 0.
uint32_t extend_image_checksum(uint32_t checksum, const Chunk& chunk);

// Fills its argument and returns the size filled, which is smaller only at the end of the input.
using ReadFunction = std::function<Result<size_t>(std::span<uint8_t>)>;
// Returns the next chunk. Not called again after an error or after the end of the image.
using ChunkSource = std::function<Result<Chunk>()>;
// Receives the chunks of an image in order.
using ChunkSink = std::function<Result<void>(const Chunk&)>;

}  // namespace firn
