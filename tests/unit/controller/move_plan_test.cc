#include "controller/move_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/random.h"
#include "base/units.h"
#include "controller/placement.h"

namespace firn {
namespace {

class MovePlanTest : public testing::Test {
 protected:
  // Each server is a failure domain, unless `rack_count` is nonzero.
  void add_servers(size_t count, size_t disks_per_server, uint64_t capacity_bytes,
                   uint32_t rack_count = 0) {
    input_.held_members.clear();
    for (size_t index = 0; index < count; ++index, ++server_count_) {
      for (size_t disk = 0; disk < disks_per_server; ++disk) {
        input_.disks.push_back({random_.generate(),
                                rack_count == 0 ? server_count_ : server_count_ % rack_count,
                                server_count_, capacity_bytes, 0, 2048});
      }
    }
  }

  // Takes the volumes' columns from the copyset layers in turn. Their sizes differ up to 16 times.
  void add_volumes(size_t count, size_t column_count, uint64_t mean_column_bytes) {
    std::vector<Copyset> copysets;
    for (uint32_t layer = 0; layer < kCopysetLayerCount; ++layer) {
      std::ranges::copy(compute_copyset_layer(input_.disks, layer).disjoint,
                        std::back_inserter(copysets));
    }
    for (size_t next = 0; count > 0; --count) {
      const VolumeId volume_id = input_.columns.size() + 1;
      const uint64_t bytes = mean_column_bytes * (2 + random_.generate_below(31)) / 17;
      for (uint32_t index = 0; index < column_count; ++index) {
        const Copyset& copyset = copysets[next++ % copysets.size()];
        input_.columns.push_back(
            {{volume_id, index}, {copyset[0]->id, copyset[1]->id, copyset[2]->id}, bytes, 2048});
      }
    }
  }

  // Applies plans until one is empty. Returns the moved bytes.
  uint64_t apply_plans() {
    constexpr int kPlanCountMax = 100;
    uint64_t moved_bytes = 0;
    for (int plan_count = 0; plan_count < kPlanCountMax; ++plan_count) {
      const MovePlan plan = plan_moves(input_);
      if (plan.moves.empty()) {
        expect_distinct_domains();
        return moved_bytes;
      }
      for (const ColumnMove& move : plan.moves) {
        DiskTriple& disk_ids =
            std::ranges::lower_bound(input_.columns, move.column_id, {}, &MovableColumn::id)
                ->disk_ids;
        EXPECT_EQ(std::ranges::count(disk_ids, move.source_id), 1);
        std::ranges::replace(disk_ids, move.source_id, move.target_id);
        moved_bytes += move.used_bytes;
        if (!input_.draining_ids.contains(move.source_id)) {
          input_.held_members.insert({move.column_id, move.target_id});
        }
      }
    }
    ADD_FAILURE() << "the plans do not end";
    return moved_bytes;
  }

  void expect_distinct_domains() const {
    std::map<DiskId, uint32_t> domains;
    for (const PlacementDisk& disk : input_.disks) {
      domains[disk.id] = disk.domain;
    }
    for (const MovableColumn& column : input_.columns) {
      const DiskTriple& ids = column.disk_ids;
      ASSERT_EQ((std::set{domains[ids[0]], domains[ids[1]], domains[ids[2]]}).size(), 3);
    }
  }

  std::map<DiskId, uint64_t> get_used_bytes() const {
    std::map<DiskId, uint64_t> used_bytes;
    for (const MovableColumn& column : input_.columns) {
      for (const DiskId disk_id : column.disk_ids) {
        used_bytes[disk_id] += column.used_bytes;
      }
    }
    return used_bytes;
  }

  // As a fraction of the mean fill.
  double get_deviation_max() const {
    std::map<DiskId, uint64_t> used_bytes = get_used_bytes();
    std::vector<double> fills;
    double total_bytes = 0;
    double capacity_bytes = 0;
    for (const PlacementDisk& disk : input_.disks) {
      if (!input_.draining_ids.contains(disk.id)) {
        const auto bytes = static_cast<double>(used_bytes[disk.id]);
        fills.push_back(bytes / static_cast<double>(disk.capacity_bytes));
        total_bytes += bytes;
        capacity_bytes += static_cast<double>(disk.capacity_bytes);
      }
    }
    const double mean_fill = total_bytes / capacity_bytes;
    return std::max(std::ranges::max(fills) / mean_fill - 1,
                    1 - std::ranges::min(fills) / mean_fill);
  }

  size_t count_triples() const {
    std::set<DiskTriple> triples;
    for (MovableColumn column : input_.columns) {
      std::ranges::sort(column.disk_ids);
      triples.insert(column.disk_ids);
    }
    return triples.size();
  }

  // The properties appear in the output of --gtest_output=json.
  void expect_balance(const std::string& step) {
    const uint64_t moved_bytes = apply_plans();
    RecordProperty(step, fmt::format("disks={} moved_tib={:.1f} deviation={:.3f} triples={}",
                                     input_.disks.size(), static_cast<double>(moved_bytes) / kTiB,
                                     get_deviation_max(), count_triples()));
    EXPECT_LE(get_deviation_max(), kRebalanceStartDeviation) << step;
    EXPECT_LE(count_triples(), get_copyset_count_max(input_.disks.size())) << step;
  }

  SeededRandom random_{1};
  uint32_t server_count_ = 0;
  MovePlanInput input_;
};

// N1380.
TEST_F(MovePlanTest, SearchAmongManyDistinctTriplesIsBounded) {
  add_servers(60, 10, 2200 * kMiB, 3);
  for (VolumeId volume_id = 1; volume_id <= 30'000; ++volume_id) {
    MovableColumn column{{volume_id, 0}, {}, (1 + random_.generate_below(8)) * 100 * kKiB, 2048};
    for (size_t rack = 0; rack < kReplicaCount; ++rack) {
      const size_t server = (3 * random_.generate_below(20)) + rack;
      column.disk_ids.at(rack) = input_.disks[(10 * server) + random_.generate_below(10)].id;
    }
    input_.columns.push_back(column);
  }
  const MovePlan plan = plan_moves(input_);
  EXPECT_FALSE(plan.moves.empty());
  EXPECT_LT(plan.examined_triple_count, 500'000);
}

// N1139.
TEST_F(MovePlanTest, RebalancingMovesNoColumnThatIsTooSmallToMatter) {
  add_servers(50, 10, 2200 * kMiB, 10);
  add_volumes(58, 43, 32 * kKiB);
  add_volumes(6, 43, 4 * kMiB);
  const MovePlan plan = plan_moves(input_);
  EXPECT_FALSE(plan.moves.empty());
  EXPECT_EQ(std::ranges::count_if(
                plan.moves, [](const ColumnMove& move) { return move.used_bytes < 32 * kKiB; }),
            0);
}

TEST_F(MovePlanTest, RebalancingMovesNoColumnForTheUnwrittenEndsOfItsExtents) {
  add_servers(50, 10, 2200 * kMiB, 10);
  add_volumes(58, 43, 32 * kKiB);
  for (MovableColumn& column : input_.columns) {
    column.open_bytes = 512 * kKiB;
    column.used_bytes += column.open_bytes;
  }
  add_volumes(6, 43, 16 * kMiB);
  const MovePlan plan = plan_moves(input_);
  EXPECT_FALSE(plan.moves.empty());
  EXPECT_EQ(std::ranges::count_if(plan.moves,
                                  [](const ColumnMove& move) { return move.used_bytes < kMiB; }),
            0);
}

TEST_F(MovePlanTest, NewDisksOfAFleetTakeLoadWithinTheCopysetLimit) {
  add_servers(200, 10, 4 * kTiB, 10);
  add_volumes(3000, 43, 11 * kGiB);
  expect_balance("initial");
  add_servers(1, 10, 4 * kTiB, 10);
  expect_balance("one_server");
  add_servers(20, 10, 16 * kTiB, 10);
  expect_balance("larger_disks");
}

TEST_F(MovePlanTest, RepeatedGrowthAndRetirementKeepTheCopysetLimit) {
  add_servers(20, 10, 4 * kTiB);
  add_volumes(300, 43, 11 * kGiB);
  for (size_t step = 0; step < 30; ++step) {
    add_servers(1, 10, (step % 3 + 1) * 2 * kTiB);
    for (size_t index = 0; step % 2 == 1 && index < 10; ++index) {
      input_.draining_ids.insert(input_.disks[index].id);
    }
    expect_balance(fmt::format("step{}", step));
    for (const DiskId disk_id : input_.draining_ids) {
      ASSERT_EQ(get_used_bytes()[disk_id], 0);
    }
    std::erase_if(input_.disks,
                  [&](const auto& disk) { return input_.draining_ids.erase(disk.id); });
  }
}

TEST_F(MovePlanTest, MovesLittleMoreThanTheNewDisksReceive) {
  add_servers(12, 4, kTiB);
  add_volumes(200, 16, 2 * kGiB);
  apply_plans();
  add_servers(2, 4, kTiB);
  const uint64_t moved_bytes = apply_plans();
  uint64_t received_bytes = 0;
  for (const PlacementDisk& disk : std::span(input_.disks).last(8)) {
    received_bytes += get_used_bytes()[disk.id];
  }
  EXPECT_LE(get_deviation_max(), kRebalanceStartDeviation);
  EXPECT_LE(moved_bytes, received_bytes * 11 / 10);
}

TEST_F(MovePlanTest, FluctuatingColumnsDoNotMoveBackAndForth) {
  add_servers(4, 1, kTiB);
  add_volumes(1, 4, 100 * kGiB);
  add_servers(1, 1, kTiB);
  EXPECT_GT(apply_plans(), 0);
  input_.held_members.clear();
  const uint64_t column_bytes = input_.columns[0].used_bytes;
  for (int round = 0; round < 200; ++round) {
    for (MovableColumn& column : input_.columns) {
      column.used_bytes = column_bytes * (93 + random_.generate_below(15)) / 100;
    }
    ASSERT_EQ(apply_plans(), 0) << round;
  }
}

TEST_F(MovePlanTest, ArbitrarySizeChangesMoveEachMemberAtMostOnce) {
  add_servers(4, 2, kTiB);
  add_volumes(1, 8, 100 * kGiB);
  std::map<ColumnId, size_t> move_counts;
  for (int round = 0; round < 200; ++round) {
    for (MovableColumn& column : input_.columns) {
      column.used_bytes = (1 + random_.generate_below(100)) * kGiB;
    }
    for (const ColumnMove& move : plan_moves(input_).moves) {
      ASSERT_LE(++move_counts[move.column_id], kReplicaCount) << round;
    }
    apply_plans();
  }
  EXPECT_FALSE(move_counts.empty());
}

TEST_F(MovePlanTest, DrainOntoANewDiskAddsNoCopyset) {
  add_servers(30, 2, 4 * kTiB);
  add_volumes(300, 20, 6 * kGiB);
  apply_plans();
  const size_t triple_count = count_triples();
  PlacementDisk successor = input_.disks[0];
  const uint64_t used_bytes = get_used_bytes()[successor.id];
  input_.draining_ids.insert(successor.id++);
  input_.disks.push_back(successor);
  EXPECT_EQ(apply_plans(), used_bytes);
  EXPECT_EQ(get_used_bytes()[successor.id], used_bytes);
  EXPECT_LE(count_triples(), triple_count);
}

TEST_F(MovePlanTest, ReportsADrainWithoutADomainOrWithoutRoom) {
  add_servers(3, 1, kTiB);
  add_volumes(1, 1, 200 * kGiB);
  input_.draining_ids = {input_.disks[0].id};
  EXPECT_EQ(plan_moves(input_).blocked_disk_ids, input_.draining_ids);
  add_servers(1, 1, input_.columns[0].used_bytes);
  EXPECT_EQ(plan_moves(input_).blocked_disk_ids, input_.draining_ids);
  add_servers(1, 1, kTiB);
  EXPECT_EQ(plan_moves(input_).moves.at(0).target_id, input_.disks.back().id);
}

TEST_F(MovePlanTest, KeepsAColumnOffALargeServer) {
  add_servers(4, 1, kTiB);
  add_volumes(1, 8, 20 * kGiB);
  add_servers(1, 1, 100 * kTiB);
  EXPECT_GT(apply_plans(), 0);
  EXPECT_TRUE(std::ranges::any_of(input_.columns, [&](const MovableColumn& column) {
    return std::ranges::count(column.disk_ids, input_.disks.back().id) == 0;
  }));
}

TEST(NeedsRebalancingTest, ComparesFillAndIgnoresNearlyEmptyClusters) {
  const auto check = [](uint64_t small_used_bytes, uint64_t large_used_bytes) {
    const std::vector<PlacementDisk> disks{
        {.capacity_bytes = 1000, .load_bytes = small_used_bytes},
        {.capacity_bytes = 9000, .load_bytes = large_used_bytes}};
    return needs_rebalancing(disks);
  };
  EXPECT_FALSE(check(530, 4500));
  EXPECT_TRUE(check(560, 4500));
  EXPECT_TRUE(check(0, 4500));
  EXPECT_FALSE(check(0, 9));
}

}  // namespace
}  // namespace firn
