// The free chunks of one disk. journal/chunks.md has the reasons for its policy.
//
// A slot is an aligned group of as many chunks as one extent can have. An extent starts in an empty
// slot while there is one, so that it can grow contiguously, and the rest of that slot stays free.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <vector>

#include "format/chunk.h"
#include "runtime/clock.h"
#include "storage/block_set.h"

namespace firn::storage {

// Bit i stands for chunk i of an extent or of a slot.
using ChunkMask = uint32_t;

constexpr ChunkMask make_chunk_mask(uint32_t first_index, uint32_t count) {
  return static_cast<ChunkMask>(((uint64_t{1} << count) - 1) << first_index);
}

// Consecutive chunks of a disk.
struct ChunkRange {
  uint32_t address = 0;
  uint32_t count = 0;
  bool operator==(const ChunkRange&) const = default;
};

// A chunk is unassigned, preallocated to an extent, used by it, or withheld for a discard. Besides,
// it is backed from its first use until it is discarded.
class ChunkAllocator {
 public:
  ChunkAllocator(const Clock& clock, uint32_t slot_count, uint32_t extent_blocks);

  uint32_t get_chunk_blocks() const { return chunk_blocks_; }
  uint32_t get_chunks_per_slot() const { return chunks_per_slot_; }
  uint32_t get_chunk_count() const { return slots_.size() * chunks_per_slot_; }
  // The chunks of an extent that contain `blocks`.
  ChunkMask get_covering_mask(BlockRange blocks) const;
  ChunkMask get_covering_mask(const BlockSet& blocks) const;
  uint32_t get_unassigned_count() const { return unassigned_count_; }
  uint32_t get_preallocated_count() const { return preallocated_count_; }
  uint32_t get_withheld_count() const { return withheld_range_.count; }
  // All chunks that are not used.
  uint32_t get_free_count() const {
    return unassigned_count_ + preallocated_count_ + withheld_range_.count;
  }

  // These three are for opening the disk, and accept arbitrary input. They fail for chunks that the
  // disk does not have, and claim_range() also unless all are unassigned. It preallocates them.
  bool claim_range(ChunkRange range);
  bool restore_backing(ChunkRange range, bool is_backed);
  bool restore_backed_masks(std::span<const ChunkMask> masks);
  // Ends the opening.
  void index_slots();
  // By slot, without trailing zeros.
  std::vector<ChunkMask> list_backed_masks() const;

  // Preallocates 1 to `count_max` chunks for the chunks of an extent from `chunk_index` on, at
  // `preferred_address` if possible. Requires an unassigned chunk.
  ChunkRange preallocate_range(std::optional<uint32_t> preferred_address, uint32_t chunk_index,
                               uint32_t count_max);
  void use_range(ChunkRange preallocated_range);
  void release_range(ChunkRange range, bool is_used);

  // Withholds at most `count_max` chunks, of which the backed ones have been unassigned since
  // `time` or earlier, and counts them as discarded. Returns an empty range if there are none.
  ChunkRange withhold_for_discard(TimePoint time, uint32_t count_max);
  // Makes the withheld chunks unassigned. They must not be written until their discard has ended.
  void release_withheld_range();

 private:
  struct Slot {
    ChunkMask unassigned_mask = 0;
    ChunkMask backed_mask = 0;
    TimePoint release_time;  // Of the latest backed chunk.
  };

  bool contains_range(ChunkRange range) const;
  bool is_unassigned(uint32_t address) const;
  bool is_backed(uint32_t address) const;
  // Calls `visit(slot_index, mask)` for the part of `range` in each slot.
  template <typename Visitor>
  void visit_slots(ChunkRange range, Visitor visit) const;
  // Calls `modify(slot, mask)` likewise, and keeps the indexes and `unassigned_count_` current.
  template <typename Modifier>
  void modify_slots(ChunkRange range, Modifier modify);
  void index_slot(uint32_t slot_index);
  uint32_t get_rank(const Slot& slot) const;
  uint32_t select_address(uint32_t chunk_index) const;

  const Clock& clock_;
  uint32_t chunk_blocks_;
  uint32_t chunks_per_slot_;
  std::vector<Slot> slots_;
  absl::btree_set<std::pair<uint32_t, uint32_t>> slots_by_rank_;  // With an unassigned chunk.
  // The slots with an unassigned, backed chunk.
  absl::btree_set<std::pair<TimePoint, uint32_t>> slots_by_release_time_;
  uint32_t unassigned_count_;
  uint32_t preallocated_count_ = 0;
  ChunkRange withheld_range_;
};

}  // namespace firn::storage
