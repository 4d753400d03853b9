#include "controller/extent_sizes.h"

#include <optional>
#include <set>

#include "base/saturating.h"

namespace firn {

bool can_fill_disk(uint32_t extent_blocks, const PlacementDisk& disk) {
  constexpr uint64_t kExtentsPerSlotMax = 2;  // See Superblock::get_extent_count_max().
  return disk.extent_blocks >= extent_blocks &&
         disk.extent_blocks <= kExtentsPerSlotMax * extent_blocks;
}

std::vector<PlacementDisk> select_disks_of_similar_extents(std::span<const PlacementDisk> disks,
                                                           size_t disk_count_min) {
  std::set<uint32_t> extent_sizes;
  for (const PlacementDisk& disk : disks) {
    extent_sizes.insert(disk.extent_blocks);
  }
  std::vector<PlacementDisk> best(disks.begin(), disks.end());
  std::optional<uint64_t> best_free_bytes;
  for (const uint32_t extent_blocks : extent_sizes) {
    std::vector<PlacementDisk> subset;
    std::set<uint32_t> domains;
    uint64_t free_bytes = 0;
    for (const PlacementDisk& disk : disks) {
      if (can_fill_disk(extent_blocks, disk)) {
        subset.push_back(disk);
        domains.insert(disk.domain);
        free_bytes += subtract_saturating(disk.capacity_bytes, disk.live_bytes);
      }
    }
    if (domains.size() >= kReplicaCount && subset.size() >= disk_count_min &&
        (!best_free_bytes || free_bytes > *best_free_bytes)) {
      best = std::move(subset);
      best_free_bytes = free_bytes;
    }
  }
  return best;
}

}  // namespace firn
