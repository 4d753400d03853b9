#include "storage/chunk_allocator.h"

#include <bit>

namespace firn::storage {

ChunkAllocator::ChunkAllocator(const Clock& clock, uint32_t slot_count, uint32_t extent_blocks)
    : clock_(clock),
      chunk_blocks_(firn::get_chunk_blocks(extent_blocks)),
      chunks_per_slot_(extent_blocks / chunk_blocks_),
      slots_(slot_count, {make_chunk_mask(0, chunks_per_slot_), 0, clock.get_time()}),
      unassigned_count_(get_chunk_count()) {}

ChunkMask ChunkAllocator::get_covering_mask(BlockRange blocks) const {
  if (blocks.begin >= blocks.end) {
    return 0;
  }
  const uint32_t first_index = blocks.begin / chunk_blocks_;
  return make_chunk_mask(first_index, ((blocks.end - 1) / chunk_blocks_) + 1 - first_index);
}

ChunkMask ChunkAllocator::get_covering_mask(const BlockSet& blocks) const {
  ChunkMask mask = 0;
  for (const BlockRange& range : blocks.get_ranges()) {
    mask |= get_covering_mask(range);
  }
  return mask;
}

template <typename Visitor>
void ChunkAllocator::visit_slots(ChunkRange range, Visitor visit) const {
  while (range.count > 0) {
    const uint32_t first_index = range.address % chunks_per_slot_;
    const uint32_t count = std::min(range.count, chunks_per_slot_ - first_index);
    visit(range.address / chunks_per_slot_, make_chunk_mask(first_index, count));
    range = {range.address + count, range.count - count};
  }
}

template <typename Modifier>
void ChunkAllocator::modify_slots(ChunkRange range, Modifier modify) {
  visit_slots(range, [&](uint32_t slot_index, ChunkMask mask) {
    Slot& slot = slots_[slot_index];
    slots_by_rank_.erase({get_rank(slot), slot_index});
    slots_by_release_time_.erase({slot.release_time, slot_index});
    unassigned_count_ -= std::popcount(slot.unassigned_mask);
    modify(slot, mask);
    unassigned_count_ += std::popcount(slot.unassigned_mask);
    index_slot(slot_index);
  });
}

void ChunkAllocator::index_slot(uint32_t slot_index) {
  const Slot& slot = slots_[slot_index];
  if (slot.unassigned_mask != 0) {
    slots_by_rank_.insert({get_rank(slot), slot_index});
  }
  if ((slot.unassigned_mask & slot.backed_mask) != 0) {
    slots_by_release_time_.insert({slot.release_time, slot_index});
  }
}

// Empty slots come first, and among them the most backed one, so that a sparse file stays small.
uint32_t ChunkAllocator::get_rank(const Slot& slot) const {
  const uint32_t assigned_count = chunks_per_slot_ - std::popcount(slot.unassigned_mask);
  return assigned_count == 0 ? chunks_per_slot_ - std::popcount(slot.backed_mask)
                             : chunks_per_slot_ + assigned_count;
}

bool ChunkAllocator::contains_range(ChunkRange range) const {
  return uint64_t{range.address} + range.count <= get_chunk_count();
}

bool ChunkAllocator::is_unassigned(uint32_t address) const {
  return contains_range({address, 1}) &&
         (slots_[address / chunks_per_slot_].unassigned_mask >> (address % chunks_per_slot_) & 1) !=
             0;
}

bool ChunkAllocator::is_backed(uint32_t address) const {
  return (slots_[address / chunks_per_slot_].backed_mask >> (address % chunks_per_slot_) & 1) != 0;
}

bool ChunkAllocator::claim_range(ChunkRange range) {
  for (uint32_t index = 0; index < range.count; ++index) {
    if (!is_unassigned(range.address + index)) {
      return false;
    }
  }
  visit_slots(range, [&](uint32_t slot_index, ChunkMask mask) {
    slots_[slot_index].unassigned_mask &= ~mask;
  });
  unassigned_count_ -= range.count;
  preallocated_count_ += range.count;
  return true;
}

bool ChunkAllocator::restore_backing(ChunkRange range, bool is_backed) {
  if (!contains_range(range)) {
    return false;
  }
  visit_slots(range, [&](uint32_t slot_index, ChunkMask mask) {
    ChunkMask& backed_mask = slots_[slot_index].backed_mask;
    backed_mask = is_backed ? backed_mask | mask : backed_mask & ~mask;
  });
  return true;
}

bool ChunkAllocator::restore_backed_masks(std::span<const ChunkMask> masks) {
  if (masks.size() > slots_.size()) {
    return false;
  }
  for (size_t index = 0; index < masks.size(); ++index) {
    slots_[index].backed_mask |= masks[index] & make_chunk_mask(0, chunks_per_slot_);
  }
  return true;
}

void ChunkAllocator::index_slots() {
  for (uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    index_slot(slot_index);
  }
}

std::vector<ChunkMask> ChunkAllocator::list_backed_masks() const {
  std::vector<ChunkMask> masks(slots_.size());
  std::ranges::transform(slots_, masks.begin(), &Slot::backed_mask);
  while (!masks.empty() && masks.back() == 0) {
    masks.pop_back();
  }
  return masks;
}

uint32_t ChunkAllocator::select_address(uint32_t chunk_index) const {
  const uint32_t slot_index = slots_by_rank_.begin()->second;
  ChunkMask mask = slots_[slot_index].unassigned_mask;
  if (mask == make_chunk_mask(0, chunks_per_slot_)) {
    return (slot_index * chunks_per_slot_) + chunk_index;
  }
  // Each step shortens all runs at their end, so the start of the longest one remains.
  while ((mask & mask >> 1) != 0) {
    mask &= mask >> 1;
  }
  return (slot_index * chunks_per_slot_) + std::countr_zero(mask);
}

ChunkRange ChunkAllocator::preallocate_range(std::optional<uint32_t> preferred_address,
                                             uint32_t chunk_index, uint32_t count_max) {
  FIRN_CHECK(unassigned_count_ > 0);
  ChunkRange range{preferred_address && is_unassigned(*preferred_address)
                       ? *preferred_address
                       : select_address(chunk_index),
                   1};
  while (range.count < count_max && is_unassigned(range.address + range.count)) {
    ++range.count;
  }
  modify_slots(range, [](Slot& slot, ChunkMask mask) { slot.unassigned_mask &= ~mask; });
  preallocated_count_ += range.count;
  return range;
}

// The indexes depend only on the backing of unassigned chunks.
void ChunkAllocator::use_range(ChunkRange preallocated_range) {
  restore_backing(preallocated_range, true);
  preallocated_count_ -= preallocated_range.count;
}

void ChunkAllocator::release_range(ChunkRange range, bool is_used) {
  preallocated_count_ -= is_used ? 0 : range.count;
  modify_slots(range, [&](Slot& slot, ChunkMask mask) {
    slot.unassigned_mask |= mask;
    if ((slot.backed_mask & mask) != 0) {
      slot.release_time = clock_.get_time();
    }
  });
}

ChunkRange ChunkAllocator::withhold_for_discard(TimePoint time, uint32_t count_max) {
  FIRN_CHECK(withheld_range_.count == 0);
  if (slots_by_release_time_.empty() || slots_by_release_time_.begin()->first > time) {
    return {};
  }
  const auto can_discard = [&](uint32_t address) {
    return is_unassigned(address) &&
           (!is_backed(address) || slots_[address / chunks_per_slot_].release_time <= time);
  };
  const uint32_t slot_index = slots_by_release_time_.begin()->second;
  const Slot& oldest = slots_[slot_index];
  uint32_t first = (slot_index * chunks_per_slot_) +
                   std::countr_zero(oldest.unassigned_mask & oldest.backed_mask);
  uint32_t last = first;
  // The range spans unbacked chunks only to reach further backed ones.
  for (uint32_t address = last + 1; address - first < count_max && can_discard(address);
       ++address) {
    last = is_backed(address) ? address : last;
  }
  for (uint32_t end = first; end > 0 && last + 1 - end < count_max && can_discard(end - 1); --end) {
    first = is_backed(end - 1) ? end - 1 : first;
  }
  withheld_range_ = {first, last - first + 1};
  modify_slots(withheld_range_, [](Slot& slot, ChunkMask mask) {
    slot.unassigned_mask &= ~mask;
    slot.backed_mask &= ~mask;
  });
  return withheld_range_;
}

void ChunkAllocator::release_withheld_range() {
  modify_slots(std::exchange(withheld_range_, {}),
               [](Slot& slot, ChunkMask mask) { slot.unassigned_mask |= mask; });
}

}  // namespace firn::storage
