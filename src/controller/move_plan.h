// Chooses which column members move to which disks, to separate members that share a failure
// domain, to empty draining disks and to level the fill of the others. Pure and deterministic.
// journal/rebalancing.md has the reasoning.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "controller/copysets.h"

namespace firn {

// Rebalancing starts when a disk's fill differs from the mean by this fraction of the mean, and
// ends when no disk's does by the second.
inline constexpr double kRebalanceStartDeviation = 0.08;
inline constexpr double kRebalanceEndDeviation = 0.04;
// The mean counts as at least this fill, so a nearly empty cluster moves nothing.
inline constexpr double kMeanFillMin = 0.025;
// No move fills a disk beyond this fraction.
inline constexpr double kTargetFillMax = 0.9;
inline constexpr size_t kPlannedMoveCountMax = 8192;
// A member that rebalancing has added is held for this many rebalancing intervals, or until the
// cluster gains a disk. A column therefore moves at most three times in that period.
inline constexpr int kHoldIntervalCount = 24 * 60;

using DiskTriple = std::array<DiskId, kReplicaCount>;

struct MovableColumn {
  ColumnId id;
  DiskTriple disk_ids{};
  uint64_t used_bytes = 0;  // On one member, without garbage.
  uint32_t extent_blocks = 0;
  bool is_pinned = false;   // It counts towards fill and copysets, but does not move.
  uint64_t open_bytes = 0;  // The unwritten part of `used_bytes`.

  uint64_t get_live_bytes() const { return used_bytes - open_bytes; }
};

struct MovePlanInput {
  std::vector<PlacementDisk> disks;    // Those that may gain or lose columns. Load is ignored.
  std::set<DiskId> draining_ids;       // A subset of `disks`.
  std::vector<MovableColumn> columns;  // In id order.
  bool rebalances = true;
  std::set<std::pair<ColumnId, DiskId>> held_members;  // Rebalancing does not move these.
  // The most live bytes of a target, if its reserve or file system lowers kTargetFillMax.
  std::map<DiskId, uint64_t> live_bytes_limits;
  std::map<DiskId, uint32_t> column_count_limits;  // A disk without an entry has no limit.
  // The servers that are in every column of a volume. One column leaves each of them.
  std::map<VolumeId, std::set<uint32_t>> server_dependencies;
};

enum class MoveReason : uint8_t { Separation, Drain, Rebalancing };

struct ColumnMove {
  ColumnId column_id;
  DiskId source_id = 0;
  DiskId target_id = 0;
  uint64_t used_bytes = 0;
  MoveReason reason = MoveReason::Rebalancing;
};

struct MovePlan {
  std::vector<ColumnMove> moves;      // In the order of MoveReason. At most one per column.
  std::set<DiskId> blocked_disk_ids;  // Draining disks with a column that no disk can take.
  size_t examined_triple_count = 0;   // The work of the search for rebalancing moves.
};

// Each rebalancing move lowers the sum of capacity times squared fill, so repeated plans end while
// the sizes are constant; `held_members` ends them otherwise. It
// raises the number of distinct disk triples only up to get_copyset_count_max().
MovePlan plan_moves(const MovePlanInput& input);

// `load_bytes` of `disks` are their live bytes.
bool needs_rebalancing(std::span<const PlacementDisk> disks);

// Twice the number of triples from which new volumes draw their columns.
size_t get_copyset_count_max(size_t disk_count);

}  // namespace firn
