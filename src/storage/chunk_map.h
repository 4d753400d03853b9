// The chunks of one extent.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>

#include "storage/chunk_allocator.h"

namespace firn::storage {

// Maps chunk indexes of an extent to addresses. A run is consecutive in both.
struct ChunkLayout {
  ChunkMask mapped_mask = 0;
  ChunkMask run_start_mask = 0;
  std::vector<uint32_t> run_addresses;
  FIRN_FIELDS(mapped_mask, run_start_mask, run_addresses)
};

// Accepts arbitrary input. Returns nothing unless `layout` is well-formed.
std::optional<std::vector<ChunkRange>> list_chunk_ranges(const ChunkLayout& layout,
                                                         uint32_t chunks_per_slot);

// Blocks of an extent that one I/O can transfer.
struct BlockRun {
  BlockRange blocks;
  std::optional<uint64_t> first_data_block;  // Counted from chunk 0. Empty for unused chunks.
};
using BlockRuns = absl::InlinedVector<BlockRun, 2>;

// Owns its chunks and releases them when destroyed. The allocator must outlive it.
class ChunkMap {
 public:
  explicit ChunkMap(ChunkAllocator& allocator) : allocator_(allocator) {}
  ChunkMap(const ChunkMap&) = delete;
  ChunkMap& operator=(const ChunkMap&) = delete;
  ~ChunkMap() { release_chunks(layout_.mapped_mask); }

  // While opening the disk: uses the chunks of `layout`. Fails unless it is well-formed and they
  // are unassigned.
  bool claim_layout(const ChunkLayout& layout);

  const ChunkLayout& get_layout() const { return layout_; }
  ChunkMask get_mapped_mask() const { return layout_.mapped_mask; }
  ChunkMask get_used_mask() const { return used_mask_; }
  ChunkMask get_preallocated_mask() const { return layout_.mapped_mask & ~used_mask_; }
  uint32_t get_used_count() const { return std::popcount(used_mask_); }
  // Splits `blocks`, in order.
  BlockRuns list_block_runs(BlockRange blocks) const;

  // Requires an unassigned chunk for each unmapped one of `mask`.
  void preallocate_chunks(ChunkMask mask);
  // Likewise.
  void use_chunks(ChunkMask mask);
  void release_chunks(ChunkMask mask);

 private:
  ChunkAllocator& allocator_;
  ChunkLayout layout_;
  ChunkMask used_mask_ = 0;
};

}  // namespace firn::storage
