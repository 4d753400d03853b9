#include "storage/chunk_map.h"

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "simulation/sim/world.h"

namespace firn::storage {
namespace {

constexpr uint32_t kChunkBlocks = get_chunk_blocks(2048);

TEST(ChunkTest, SizeDividesEveryExtentSize) {
  EXPECT_EQ(kChunkBlocks, 64);
  for (uint32_t extent_blocks = 1; extent_blocks <= 2048; ++extent_blocks) {
    EXPECT_EQ(extent_blocks % get_chunk_blocks(extent_blocks), 0);
    EXPECT_LE(extent_blocks / get_chunk_blocks(extent_blocks), kChunksPerExtentMax);
  }
}

class ChunkMapTest : public testing::Test {
 protected:
  static constexpr uint32_t kSlotCount = 8;

  ChunkMapTest() { allocator_.index_slots(); }

  static std::optional<uint64_t> find_data_block(const ChunkMap& map, uint32_t block_index) {
    return map.list_block_runs({block_index, block_index + 1})[0].first_data_block;
  }

  sim::World world_;
  sim::Process& clock_ = world_.add_process("host");
  ChunkAllocator allocator_{clock_, kSlotCount, 2048};
  std::list<ChunkMap> maps_;
};

TEST_F(ChunkMapTest, ExtentsThatGrowInTurnStayContiguous) {
  for (uint32_t count = 0; count < kSlotCount; ++count) {
    maps_.emplace_back(allocator_);
  }
  for (uint32_t index = 0; index < kChunksPerExtentMax; ++index) {
    for (ChunkMap& map : maps_) {
      map.use_chunks(make_chunk_mask(index, 1));
    }
  }
  EXPECT_EQ(allocator_.get_free_count(), 0);
  for (const ChunkMap& map : maps_) {
    EXPECT_EQ(map.list_block_runs({0, 2048}).size(), 1);
  }
}

TEST_F(ChunkMapTest, DiscardSpansSmallExtentsAndEndsAtAUsedOrRecentChunk) {
  for (uint32_t count = 0; count < kSlotCount; ++count) {
    maps_.emplace_back(allocator_).use_chunks(1);
  }
  maps_.erase(maps_.begin(), std::next(maps_.begin(), 3));
  const TimePoint release_time = clock_.get_time();
  world_.run_for(1s);
  maps_.pop_front();
  EXPECT_EQ(allocator_.withhold_for_discard(release_time, 1000), (ChunkRange{0, 65}));
  EXPECT_EQ(allocator_.get_free_count(), allocator_.get_chunk_count() - 4);
  allocator_.release_withheld_range();
  EXPECT_EQ(allocator_.withhold_for_discard(release_time, 1000).count, 0);
  EXPECT_EQ(allocator_.withhold_for_discard(clock_.get_time(), 1000), (ChunkRange{96, 1}));
}

TEST_F(ChunkMapTest, RandomOperationsNeverShareMoveOrLoseAChunk) {
  std::map<std::pair<const ChunkMap*, uint32_t>, uint64_t> expected_blocks;
  for (uint32_t count = 0; count < 20; ++count) {
    maps_.emplace_back(allocator_);
  }
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    ChunkMap& changed = *std::next(maps_.begin(), world_.draw_integer(0, maps_.size() - 1));
    const uint32_t first_index = world_.draw_integer(0, kChunksPerExtentMax - 1);
    const ChunkMask mask =
        make_chunk_mask(first_index, world_.draw_integer(1, kChunksPerExtentMax - first_index));
    const uint32_t added_count = std::popcount(mask & ~changed.get_mapped_mask());
    if (added_count > allocator_.get_unassigned_count() || world_.draw_boolean(0.2)) {
      changed.release_chunks(mask);
    } else if (world_.draw_boolean(0.3)) {
      changed.preallocate_chunks(mask);
    } else {
      changed.use_chunks(mask);
    }
    const ChunkRange withheld = allocator_.withhold_for_discard(clock_.get_time(), step % 40 + 1);

    ChunkAllocator reopened(clock_, kSlotCount, 2048);
    std::list<ChunkMap> reopened_maps;
    ASSERT_TRUE(reopened.claim_range(withheld));
    uint32_t used_count = 0;
    for (const ChunkMap& map : maps_) {
      ASSERT_TRUE(reopened_maps.emplace_back(reopened).claim_layout(map.get_layout()));
      used_count += map.get_used_count();
      for (const BlockRun& run : map.list_block_runs({5, 2048})) {
        const uint32_t last_block = run.blocks.end - 1;
        ASSERT_EQ(find_data_block(map, run.blocks.begin), run.first_data_block);
        ASSERT_EQ(find_data_block(map, last_block).value_or(last_block - run.blocks.begin),
                  run.first_data_block.value_or(0) + last_block - run.blocks.begin);
      }
      for (uint32_t index = 0; index < kChunksPerExtentMax; ++index) {
        const std::optional<uint64_t> block = find_data_block(map, index * kChunkBlocks);
        ASSERT_EQ(block.has_value(), (map.get_used_mask() >> index & 1) != 0);
        if (block) {
          ASSERT_EQ(expected_blocks.try_emplace({&map, index}, *block).first->second, *block);
        } else {
          expected_blocks.erase({&map, index});
        }
      }
    }
    EXPECT_EQ(allocator_.get_unassigned_count(), reopened.get_unassigned_count());
    EXPECT_EQ(allocator_.get_free_count(), allocator_.get_chunk_count() - used_count);
    allocator_.release_withheld_range();
  }
}

}  // namespace
}  // namespace firn::storage
