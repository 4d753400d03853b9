// Chooses the disks of new columns and of replacement members. Pure and deterministic.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "controller/copysets.h"

namespace firn {

inline constexpr uint32_t kDefaultStripeWidth = 128;
// Up to this many disks, a volume has overlapping columns. Above it, columns are copysets.
inline constexpr size_t kSmallClusterDiskCountMax = 24;

// Returns the columns of a volume of `size_bytes` on the least loaded of `disks`.
//
// A small cluster gives `stripe_width` columns on exactly `stripe_width` disks. A larger one gives
// `stripe_width` / 3 columns, rounded up, which share disks only if no others are left. If
// `stripe_width` exceeds 3, a column is added for each server that all columns would depend on.
//
// Calls with the same `disks`, of which only the loads may change, can share an initially empty
// `layer_cache`. It saves most of the time.
Result<std::vector<Copyset>> place_columns(std::span<const PlacementDisk> disks,
                                           uint32_t stripe_width, uint64_t size_bytes,
                                           uint64_t seed,
                                           std::vector<CopysetLayer>* layer_cache = nullptr);

// Returns the columns that widen a volume with `columns` to `stripe_width` disks, under the same
// rules, or nothing if `disks` span too few failure domains. The result is empty if moves and
// repairs have already spread enough columns. A member that is among `disks` must point into it.
std::optional<std::vector<Copyset>> place_added_columns(std::span<const PlacementDisk> disks,
                                                        std::vector<Copyset> columns,
                                                        uint32_t stripe_width, uint64_t size_bytes,
                                                        uint64_t seed);

// Returns the first membership of a column, in which all members are active.
ColumnMembership make_membership(const Copyset& copyset);

struct ReplacementConstraints {
  std::vector<DiskId> partner_ids;  // The members that stay.
  std::vector<uint32_t> excluded_domains;
  std::vector<DiskId> excluded_ids;
  uint32_t extent_blocks_min = 0;
  size_t candidate_count = 4;
  std::function<bool(const PlacementDisk&)> is_accepted = [](const PlacementDisk&) { return true; };
};

// Returns the index of one of `candidate_count` disks that depend only on the partners, so that
// repairs add a bounded number of distinct triples. If all are well filled, it is the one with the
// least live data. Otherwise it is the one of the others with the fewest columns to receive, and
// then the least loaded. Returns nothing if no disk qualifies.
std::optional<size_t> choose_replacement(std::span<const PlacementDisk> disks,
                                         const ReplacementConstraints& constraints);

}  // namespace firn
