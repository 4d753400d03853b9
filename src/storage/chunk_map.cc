#include "storage/chunk_map.h"

#include <array>

namespace firn::storage {
namespace {

using ChunkAddresses = std::array<uint32_t, kChunksPerExtentMax>;

// Returns the longest part of a run that starts at `index` and lies within `mask`, which contains
// `index` and only mapped chunks.
ChunkRange get_range_at(const ChunkLayout& layout, uint32_t index, ChunkMask mask) {
  const ChunkMask earlier_starts = layout.run_start_mask & make_chunk_mask(0, index + 1);
  const uint32_t start_index = std::bit_width(earlier_starts) - 1;
  const ChunkMask later_starts = layout.run_start_mask & ~earlier_starts;
  return {layout.run_addresses[std::popcount(earlier_starts) - 1] + index - start_index,
          static_cast<uint32_t>(std::countr_one((mask & ~later_starts) >> index))};
}

// Calls `visit(first_index, range)` for the mapped chunks of `mask`.
template <typename Visitor>
void visit_ranges(const ChunkLayout& layout, ChunkMask mask, Visitor visit) {
  for (mask &= layout.mapped_mask; mask != 0;) {
    const uint32_t index = std::countr_zero(mask);
    const ChunkRange range = get_range_at(layout, index, mask);
    visit(index, range);
    mask &= ~make_chunk_mask(index, range.count);
  }
}

void set_addresses(uint32_t first_index, ChunkRange range, ChunkAddresses& addresses) {
  for (uint32_t offset = 0; offset < range.count; ++offset) {
    addresses[first_index + offset] = range.address + offset;
  }
}

ChunkAddresses list_addresses(const ChunkLayout& layout) {
  ChunkAddresses addresses{};
  visit_ranges(layout, layout.mapped_mask,
               [&](uint32_t index, ChunkRange range) { set_addresses(index, range, addresses); });
  return addresses;
}

ChunkLayout make_layout(ChunkMask mapped_mask, const ChunkAddresses& addresses) {
  ChunkLayout layout{.mapped_mask = mapped_mask};
  for (ChunkMask mask = mapped_mask; mask != 0; mask &= mask - 1) {
    const uint32_t index = std::countr_zero(mask);
    if ((mapped_mask << 1 >> index & 1) == 0 || addresses[index] != addresses[index - 1] + 1) {
      layout.run_start_mask |= make_chunk_mask(index, 1);
      layout.run_addresses.push_back(addresses[index]);
    }
  }
  return layout;
}

}  // namespace

std::optional<std::vector<ChunkRange>> list_chunk_ranges(const ChunkLayout& layout,
                                                         uint32_t chunks_per_slot) {
  const ChunkMask mapped_mask = layout.mapped_mask;
  const ChunkMask required_starts = mapped_mask & ~(mapped_mask << 1);
  if ((mapped_mask & ~make_chunk_mask(0, chunks_per_slot)) != 0 ||
      (layout.run_start_mask & ~mapped_mask) != 0 ||
      (required_starts & ~layout.run_start_mask) != 0 ||
      std::ssize(layout.run_addresses) != std::popcount(layout.run_start_mask)) {
    return std::nullopt;
  }
  std::vector<ChunkRange> ranges;
  visit_ranges(layout, mapped_mask, [&](uint32_t, ChunkRange range) { ranges.push_back(range); });
  return ranges;
}

bool ChunkMap::claim_layout(const ChunkLayout& layout) {
  if (!list_chunk_ranges(layout, allocator_.get_chunks_per_slot())) {
    return false;
  }
  ChunkMask claimed_mask = 0;
  visit_ranges(layout, layout.mapped_mask, [&](uint32_t index, ChunkRange range) {
    claimed_mask |= allocator_.claim_range(range) ? make_chunk_mask(index, range.count) : 0;
  });
  layout_ = make_layout(claimed_mask, list_addresses(layout));
  use_chunks(claimed_mask);
  return claimed_mask == layout.mapped_mask;
}

BlockRuns ChunkMap::list_block_runs(BlockRange blocks) const {
  const uint32_t chunk_blocks = allocator_.get_chunk_blocks();
  BlockRuns runs;
  uint32_t next_block = blocks.begin;
  const auto add_run = [&](uint32_t end_block, std::optional<uint64_t> first_data_block) {
    end_block = std::min(end_block, blocks.end);
    if (next_block < end_block) {
      runs.push_back({{std::exchange(next_block, end_block), end_block}, first_data_block});
    }
  };
  visit_ranges(layout_, used_mask_ & allocator_.get_covering_mask(blocks),
               [&](uint32_t index, ChunkRange range) {
                 add_run(index * chunk_blocks, std::nullopt);
                 add_run((index + range.count) * chunk_blocks,
                         (uint64_t{range.address} * chunk_blocks) + (next_block % chunk_blocks));
               });
  add_run(blocks.end, std::nullopt);
  return runs;
}

void ChunkMap::preallocate_chunks(ChunkMask mask) {
  ChunkMask mapped_mask = layout_.mapped_mask;
  if ((mask & ~mapped_mask) == 0) {
    return;
  }
  ChunkAddresses addresses = list_addresses(layout_);
  while ((mask &= ~mapped_mask) != 0) {
    const uint32_t index = std::countr_zero(mask);
    std::optional<uint32_t> preferred_address;
    if (const ChunkMask earlier_mask = mapped_mask & make_chunk_mask(0, index); earlier_mask != 0) {
      const uint32_t previous_index = std::bit_width(earlier_mask) - 1;
      preferred_address = addresses[previous_index] + index - previous_index;
    }
    const ChunkRange range =
        allocator_.preallocate_range(preferred_address, index, std::countr_one(mask >> index));
    set_addresses(index, range, addresses);
    mapped_mask |= make_chunk_mask(index, range.count);
  }
  layout_ = make_layout(mapped_mask, addresses);
}

void ChunkMap::use_chunks(ChunkMask mask) {
  preallocate_chunks(mask);
  visit_ranges(layout_, mask & ~used_mask_,
               [&](uint32_t, ChunkRange range) { allocator_.use_range(range); });
  used_mask_ |= mask;
}

void ChunkMap::release_chunks(ChunkMask mask) {
  if ((mask & layout_.mapped_mask) == 0) {
    return;
  }
  for (const bool is_used : {false, true}) {
    visit_ranges(layout_, mask & (is_used ? used_mask_ : ~used_mask_),
                 [&](uint32_t, ChunkRange range) { allocator_.release_range(range, is_used); });
  }
  layout_ = make_layout(layout_.mapped_mask & ~mask, list_addresses(layout_));
  used_mask_ &= ~mask;
}

}  // namespace firn::storage
